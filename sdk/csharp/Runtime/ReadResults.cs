using System;
using System.Collections.Generic;

namespace Edgeward
{
    /// <summary>A key as it is stored.</summary>
    public sealed class Item
    {
        internal Item(Bytes key, Bytes value, long version, DateTimeOffset? expiresAt)
        {
            Key = key;
            Value = value;
            Version = version;
            ExpiresAt = expiresAt;
        }

        /// <summary>The key.</summary>
        public Bytes Key { get; }

        /// <summary>Its value.</summary>
        public Bytes Value { get; }

        /// <summary>The partition's version when the key was last written.</summary>
        public long Version { get; }

        /// <summary>When the key expires, if it has a time to live.</summary>
        public DateTimeOffset? ExpiresAt { get; }
    }

    /// <summary>One key, and the state of the partition in which it was read.</summary>
    public sealed class Lookup
    {
        internal Lookup(long version, Item item, TimeSpan age)
        {
            Version = version;
            Item = item;
            Age = age;
        }

        /// <summary>The partition's version. Every write that changes a key raises it by one.</summary>
        public long Version { get; }

        /// <summary>Null if the key is absent.</summary>
        public Item Item { get; }

        /// <summary>
        /// It has every write that was acknowledged this long before the call, or earlier. That is zero but for a
        /// <see cref="NearbyReader"/>, and <see cref="TimeSpan.MaxValue"/> if only the version is known.
        /// </summary>
        public TimeSpan Age { get; }
    }

    /// <summary>One page of a scan. It may be short and still not be the last.</summary>
    public sealed class Page
    {
        internal Page(long version, IReadOnlyList<Item> items, KeyRange? rest, TimeSpan age)
        {
            Version = version;
            Items = items;
            Rest = rest;
            Age = age;
        }

        /// <summary>The partition's version. Pages with the same version are one snapshot.</summary>
        public long Version { get; }

        /// <summary>The keys, in the scan's order.</summary>
        public IReadOnlyList<Item> Items { get; }

        /// <summary>What is left of the range, to scan next. It is null after the last page.</summary>
        public KeyRange? Rest { get; }

        /// <summary>As in <see cref="Lookup.Age"/>.</summary>
        public TimeSpan Age { get; }
    }

    /// <summary>The keys with a prefix, as they were at one version.</summary>
    public sealed class Snapshot
    {
        internal Snapshot(long version, IReadOnlyDictionary<Bytes, Item> items, TimeSpan age)
        {
            Version = version;
            Items = items;
            Age = age;
        }

        /// <summary>The version to watch after.</summary>
        public long Version { get; }

        /// <summary>The items by key, in no particular order.</summary>
        public IReadOnlyDictionary<Bytes, Item> Items { get; }

        /// <summary>As in <see cref="Lookup.Age"/>.</summary>
        public TimeSpan Age { get; }
    }

    /// <summary>Where a partition is, as its leader sees it.</summary>
    public sealed class Location
    {
        internal Location(int leader, string site, string zone, long size, string pinnedTo)
        {
            Leader = leader;
            Site = site;
            Zone = zone;
            Size = size;
            PinnedTo = pinnedTo;
        }

        /// <summary>The number of the node that leads it.</summary>
        public int Leader { get; }

        /// <summary>The leader's site.</summary>
        public string Site { get; }

        /// <summary>The leader's zone.</summary>
        public string Zone { get; }

        /// <summary>The bytes that its keys and values take.</summary>
        public long Size { get; }

        /// <summary>The site that it is pinned to, or null.</summary>
        public string PinnedTo { get; }
    }
}
