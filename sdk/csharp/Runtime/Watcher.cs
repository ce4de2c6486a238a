using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Edgeward
{
    /// <summary>
    /// Gives a partition's changes in order, once, with transactions whole. Its only state is the version that it has
    /// reached, so moves and failures cannot confuse it, and there is nothing to dispose.
    /// </summary>
    public sealed class Watcher
    {
        internal static readonly TimeSpan Pause = TimeSpan.FromMilliseconds(200);

        /// <summary>The most replies of one step.</summary>
        private const int Credit = 1024;

        /// <summary>Longer than a node holds a step that has no changes.</summary>
        private static readonly TimeSpan StepTimeout = TimeSpan.FromSeconds(8);

        private readonly Partition _partition;
        private readonly Bytes _prefix;

        /// <summary>The replies of the step under way, and a count of them and of its end.</summary>
        private readonly ConcurrentQueue<Update> _pushed = new ConcurrentQueue<Update>();
        private readonly SemaphoreSlim _arrivals = new SemaphoreSlim(0);
        private Task<Update> _step;
        private long? _stepBegan;
        private int _isWaiting;

        internal Watcher(Partition partition, Bytes prefix, long? after)
        {
            _partition = partition.WithTimeout(StepTimeout);
            _prefix = prefix.ToArray();
            Position = after;
        }

        /// <summary>The version up to which it has given every change. It is null until it has begun.</summary>
        public long? Position { get; private set; }

        /// <summary>
        /// Waits for the next changes, or for a few seconds, through any passing failure. Without a position, it first returns
        /// a progress mark with the present version. A cancellation loses nothing, so it may be called again afterwards.
        /// </summary>
        /// <exception cref="EdgewardException">It was refused, such as with <see cref="ErrorReason.ChangesGone"/> after falling too far behind.</exception>
        /// <exception cref="InvalidOperationException">An earlier call has not ended.</exception>
        public async Task<Update> NextAsync(CancellationToken cancellationToken = default)
        {
            if (Interlocked.Exchange(ref _isWaiting, 1) == 1) throw new InvalidOperationException("A watcher takes one call at a time.");
            try
            {
                while (true)
                {
                    try
                    {
                        Update update = await NextReplyAsync(cancellationToken).ConfigureAwait(false);

                        // Each attempt at a step begins where the first did.
                        List<Change> changes = update.Changes.Where(change => !(change.Version <= Position)).ToList();
                        Position = Math.Max(Position ?? 0, update.Through);
                        if (changes.Count > 0 || update.Changes.Count == 0) return new Update(Position.Value, changes);
                    }
                    catch (EdgewardException failure) when (failure.Fate != Fate.Refused || _stepBegan != Position)
                    {
                        // A refusal may not hold for the position that it has reached since.
                        if (failure.Fate != Fate.Refused) await Task.Delay(Pause, cancellationToken).ConfigureAwait(false);
                    }
                }
            }
            finally
            {
                Volatile.Write(ref _isWaiting, 0);
            }
        }

        private async Task<Update> NextReplyAsync(CancellationToken cancellationToken)
        {
            cancellationToken.ThrowIfCancellationRequested();
            if (_step == null) BeginStep();
            await _arrivals.WaitAsync(cancellationToken).ConfigureAwait(false);
            if (_pushed.TryDequeue(out Update update)) return update;
            Task<Update> ended = _step;
            _step = null;
            return await ended.ConfigureAwait(false);
        }

        private void BeginStep()
        {
            _stepBegan = Position;
            _step = _partition.WatchStepAsync(_prefix, Position, Credit, update =>
            {
                _pushed.Enqueue(update);
                _arrivals.Release();
            });
            _step.ContinueWith(
                step =>
                {
                    // The watcher may never be asked again, and then nobody else would observe a failure.
                    GC.KeepAlive(step.Exception);
                    _arrivals.Release();
                },
                CancellationToken.None, TaskContinuationOptions.ExecuteSynchronously, TaskScheduler.Default);
        }
    }
}
