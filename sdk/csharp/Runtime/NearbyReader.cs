using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;

namespace Edgeward
{
    /// <summary>
    /// Reads a partition from the nearest node, which answers at once if it has an answer that is good enough.
    /// Its reads are not linearizable.
    /// </summary>
    public sealed class NearbyReader
    {
        private readonly Partition _partition;
        private readonly Bounds _bounds;

        internal NearbyReader(Partition partition, Bounds bounds)
        {
            _partition = partition;
            _bounds = bounds;
        }

        /// <summary>Like <see cref="Partition.WithMaxAge"/>, in addition.</summary>
        public NearbyReader WithMaxAge(TimeSpan maxAge)
        {
            if (maxAge < TimeSpan.Zero) throw new ArgumentOutOfRangeException(nameof(maxAge), "A duration cannot be negative.");
            return new NearbyReader(_partition, new Bounds((int)Math.Min(maxAge.TotalMilliseconds, int.MaxValue), _bounds.AtLeast));
        }

        /// <summary>Like <see cref="Partition.WithAtLeast"/>, in addition.</summary>
        public NearbyReader WithAtLeast(long version)
        {
            if (version < 0) throw new ArgumentOutOfRangeException(nameof(version), "A version cannot be negative.");
            return new NearbyReader(_partition, new Bounds(_bounds.MaxAgeMs, version));
        }

        /// <summary>Like <see cref="Partition.GetAsync"/>.</summary>
        public async Task<Item> GetAsync(Bytes key, CancellationToken cancellationToken = default) =>
            (await LookUpAsync(key, cancellationToken).ConfigureAwait(false)).Item;

        /// <summary>Like <see cref="Partition.LookUpAsync"/>.</summary>
        public Task<Lookup> LookUpAsync(Bytes key, CancellationToken cancellationToken = default) =>
            _partition.LookUpWithinAsync(_bounds, key, cancellationToken);

        /// <summary>Like <see cref="Partition.ScanPageAsync"/>.</summary>
        public Task<Page> ScanPageAsync(KeyRange range, int limit = 100, bool reverse = false, CancellationToken cancellationToken = default) =>
            _partition.ScanPageWithinAsync(_bounds, range, limit, reverse, cancellationToken);

        /// <summary>Like <see cref="Partition.ScanAsync"/>. No page is older than the one before.</summary>
        public Task<IReadOnlyList<Item>> ScanAsync(
            KeyRange range, int limit = int.MaxValue, bool reverse = false, CancellationToken cancellationToken = default) =>
            _partition.ScanWithinAsync(_bounds, range, limit, reverse, cancellationToken);

        /// <summary>Like <see cref="Partition.CountAsync"/>.</summary>
        public Task<long> CountAsync(KeyRange range, CancellationToken cancellationToken = default) =>
            _partition.CountWithinAsync(_bounds, range, cancellationToken);

        /// <summary>
        /// Like <see cref="Partition.SnapshotAsync"/>. Only one of a single page comes from nearby, and a watch after that
        /// may fail with <see cref="ErrorReason.ChangesGone"/>.
        /// </summary>
        public Task<Snapshot> SnapshotAsync(Bytes prefix = default, CancellationToken cancellationToken = default) =>
            _partition.SnapshotWithinAsync(_bounds, prefix, cancellationToken);
    }

    /// <summary>How old an answer may be. With neither bound, a read is linearizable.</summary>
    internal readonly struct Bounds
    {
        public readonly int? MaxAgeMs;
        public readonly long? AtLeast;

        public Bounds(int? maxAgeMs, long? atLeast)
        {
            MaxAgeMs = maxAgeMs;
            AtLeast = atLeast;
        }

        public bool AreAny => MaxAgeMs.HasValue || AtLeast.HasValue;
    }
}
