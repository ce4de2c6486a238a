using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Edgeward
{
    /// <summary>The latest copy of one partition, or why it was refused.</summary>
    public sealed class Mirrored
    {
        internal Mirrored(Bytes partition, Snapshot snapshot, EdgewardException error)
        {
            Partition = partition;
            Snapshot = snapshot;
            Error = error;
        }

        /// <summary>The partition's name.</summary>
        public Bytes Partition { get; }

        /// <summary>The caller's to keep. It is null beside an error.</summary>
        public Snapshot Snapshot { get; }

        /// <summary>Unless this is null, the partition has left the set.</summary>
        public EdgewardException Error { get; }
    }

    /// <summary>Keeps copies of a changing set of partitions, such as the cells around a player. Any thread may use it.</summary>
    public sealed class Mirrors : IDisposable
    {
        /// <summary>A mirror ends once this many snapshots in a row could not keep up with the partition's changes.</summary>
        private const int MaxSnapshots = 3;

        private readonly Func<Bytes, Partition> _partitionOf;
        private readonly Bytes _prefix;
        private readonly Dictionary<Bytes, CancellationTokenSource> _members = new Dictionary<Bytes, CancellationTokenSource>();

        /// <summary>At most one for each member, the oldest first. The lock of the members guards it.</summary>
        private readonly List<Mirrored> _news = new List<Mirrored>();

        /// <summary>It counts at least the news.</summary>
        private readonly SemaphoreSlim _arrivals = new SemaphoreSlim(0);
        private bool _isDisposed;

        internal Mirrors(Func<Bytes, Partition> partitionOf, Bytes prefix)
        {
            _partitionOf = partitionOf;
            _prefix = prefix.Copy();
        }

        /// <summary>Replaces the set. A partition that stays in it is not read again.</summary>
        public void Set(IEnumerable<Bytes> partitions)
        {
            var wanted = new HashSet<Bytes>(partitions.Select(name => name.Copy()));
            lock (_members)
            {
                if (_isDisposed) wanted.Clear();
                foreach (Bytes name in _members.Keys.Except(wanted).ToList())
                {
                    _members[name].Cancel();
                    _members.Remove(name);
                }
                _news.RemoveAll(news => !wanted.Contains(news.Partition));
                foreach (Bytes name in wanted.Except(_members.Keys).ToList())
                {
                    CancellationToken leaving = (_members[name] = new CancellationTokenSource()).Token;
                    Task.Run(() => FollowAsync(name, leaving), leaving);
                }
            }
        }

        /// <summary>Waits until a partition's copy has come or changed. It returns null once this has been disposed.</summary>
        public async Task<Mirrored> NextAsync(CancellationToken cancellationToken = default)
        {
            while (true)
            {
                await _arrivals.WaitAsync(cancellationToken).ConfigureAwait(false);
                lock (_members)
                {
                    if (_isDisposed)
                    {
                        _arrivals.Release();
                        return null;
                    }
                    if (_news.Count == 0) continue;
                    Mirrored news = _news[0];
                    _news.RemoveAt(0);
                    if (news.Error != null) _members.Remove(news.Partition);
                    return news;
                }
            }
        }

        /// <summary>Empties the set for good.</summary>
        public void Dispose()
        {
            lock (_members) _isDisposed = true;
            Set(Array.Empty<Bytes>());
            _arrivals.Release();
        }

        private async Task FollowAsync(Bytes name, CancellationToken leaving)
        {
            Partition partition = _partitionOf(name);
            for (int tooSlow = 0; ;)
            {
                try
                {
                    Snapshot copy = await partition.SnapshotAsync(_prefix, cancellationToken: leaving).ConfigureAwait(false);
                    tooSlow = -1;
                    for (Watcher watcher = partition.Watch(_prefix, copy.Version); ;)
                    {
                        Tell(new Mirrored(name, copy, null), leaving);
                        Update update;
                        do update = await watcher.NextAsync(leaving).ConfigureAwait(false);
                        while (update.Changes.Count == 0);
                        Dictionary<Bytes, Item> items = copy.Items.ToDictionary(it => it.Key, it => it.Value);
                        update.ApplyTo(items);
                        copy = new Snapshot(update.Through, items, TimeSpan.Zero);
                    }
                }
                catch (EdgewardException failure) when (failure.Fate == Fate.Refused)
                {
                    if (failure.Reason == ErrorReason.ChangesGone && ++tooSlow < MaxSnapshots) continue;
                    Tell(new Mirrored(name, null, failure), leaving);
                    return;
                }
                catch (EdgewardException)
                {
                    await Task.Delay(Watcher.Pause, leaving).ConfigureAwait(false);
                }
            }
        }

        private void Tell(Mirrored news, CancellationToken leaving)
        {
            lock (_members)
            {
                if (leaving.IsCancellationRequested) return;
                int untaken = _news.FindIndex(it => it.Partition.Equals(news.Partition));
                if (untaken >= 0)
                {
                    _news[untaken] = news;
                    return;
                }
                _news.Add(news);
                _arrivals.Release();
            }
        }
    }
}
