using System;
using System.Collections.Generic;

namespace Edgeward
{
    /// <summary>What happened to a key.</summary>
    public enum EditKind
    {
        /// <summary>The key was set.</summary>
        Put = 0,

        /// <summary>The key was removed.</summary>
        Deleted = 1,

        /// <summary>Every key is gone.</summary>
        PartitionDeleted = 2,
    }

    /// <summary>A stretch of changes. One with none is a progress mark, which comes every few seconds.</summary>
    public sealed class Update
    {
        internal Update(long through, IReadOnlyList<Change> changes)
        {
            Through = through;
            Changes = changes;
        }

        /// <summary>The watcher has now seen everything up to this version.</summary>
        public long Through { get; }

        /// <summary>The changes, oldest first.</summary>
        public IReadOnlyList<Change> Changes { get; }

        /// <summary>Brings a copy of the watched keys up to date.</summary>
        public void ApplyTo(IDictionary<Bytes, Item> items)
        {
            foreach (Change change in Changes)
            {
                foreach (Edit edit in change.Edits)
                {
                    if (edit.Kind == EditKind.Put) items[edit.Key] = new Item(edit.Key, edit.Value, change.Version, edit.ExpiresAt);
                    else if (edit.Kind == EditKind.Deleted) items.Remove(edit.Key);
                    else items.Clear();
                }
            }
        }
    }

    /// <summary>Everything that one version changed among the watched keys.</summary>
    public sealed class Change
    {
        internal Change(long version, IReadOnlyList<Edit> edits)
        {
            Version = version;
            Edits = edits;
        }

        /// <summary>The partition's version after the change.</summary>
        public long Version { get; }

        /// <summary>The edits, in the order in which they happened.</summary>
        public IReadOnlyList<Edit> Edits { get; }
    }

    /// <summary>One part of a change.</summary>
    public sealed class Edit
    {
        internal Edit(EditKind kind, Bytes key, Bytes value, bool expired, DateTimeOffset? expiresAt)
        {
            Kind = kind;
            Key = key;
            Value = value;
            Expired = expired;
            ExpiresAt = expiresAt;
        }

        /// <summary>What happened.</summary>
        public EditKind Kind { get; }

        /// <summary>The key, which is empty if the partition was deleted.</summary>
        public Bytes Key { get; }

        /// <summary>For a put, the new value.</summary>
        public Bytes Value { get; }

        /// <summary>For a deletion, whether time caused it.</summary>
        public bool Expired { get; }

        /// <summary>For a put, when the key expires.</summary>
        public DateTimeOffset? ExpiresAt { get; }
    }
}
