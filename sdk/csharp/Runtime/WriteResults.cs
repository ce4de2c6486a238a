using System;
using System.Collections.Generic;

namespace Edgeward
{
    /// <summary>The kinds of action in a <see cref="Transaction"/>.</summary>
    public enum ActionKind
    {
        /// <summary>See <see cref="Transaction.Put"/>.</summary>
        Put = 1,

        /// <summary>See <see cref="Transaction.Delete"/>.</summary>
        Delete = 2,

        /// <summary>See <see cref="Transaction.Add"/>.</summary>
        Add = 3,

        /// <summary>See <see cref="Transaction.Get"/>.</summary>
        Get = 4,

        /// <summary>See <see cref="Transaction.Max"/>.</summary>
        Max = 5,

        /// <summary>See <see cref="Transaction.DeleteRange"/>.</summary>
        DeleteRange = 6,
    }

    /// <summary>What a transaction did. A condition that does not hold is not an error, so look at <see cref="Applied"/>.</summary>
    public sealed class WriteResult
    {
        internal WriteResult(long version, int? failedCondition, IReadOnlyList<ActionResult> results)
        {
            Version = version;
            FailedCondition = failedCondition;
            Results = results;
        }

        /// <summary>The partition's version just after the write.</summary>
        public long Version { get; }

        /// <summary>The index of the first condition that did not hold, or null if they all did.</summary>
        public int? FailedCondition { get; }

        /// <summary>One for each action, or none if a condition failed.</summary>
        public IReadOnlyList<ActionResult> Results { get; }

        /// <summary>False if a condition did not hold, in which case nothing was changed.</summary>
        public bool Applied => FailedCondition == null;
    }

    /// <summary>What one action gave. A property that its kind lacks throws <see cref="InvalidOperationException"/>.</summary>
    public struct ActionResult
    {
        private readonly long _number;
        private readonly bool _flag;
        private readonly Item _item;

        internal ActionResult(ActionKind kind, long number, bool flag, Item item)
        {
            Kind = kind;
            _number = number;
            _flag = flag;
            _item = item;
        }

        /// <summary>Which kind of action it was.</summary>
        public ActionKind Kind { get; }

        /// <summary>For a delete, whether the key was there.</summary>
        public bool Existed => Only(ActionKind.Delete, _flag);

        /// <summary>For an add or a max, what the key holds now.</summary>
        public long Integer => Kind == ActionKind.Max ? _number : Only(ActionKind.Add, _number);

        /// <summary>For a get, the item, or null if the key is absent.</summary>
        public Item Item => Only(ActionKind.Get, _item);

        /// <summary>For a max, whether the key was written.</summary>
        public bool Raised => Only(ActionKind.Max, _flag);

        /// <summary>For a range delete, how many keys it removed.</summary>
        public int DeletedCount => Only(ActionKind.DeleteRange, (int)_number);

        /// <summary>For a range delete, whether the range still has keys.</summary>
        public bool HasMore => Only(ActionKind.DeleteRange, _flag);

        private T Only<T>(ActionKind kind, T value) =>
            Kind == kind ? value : throw new InvalidOperationException($"This is the result of a {Kind}, and not of a {kind}.");
    }

    /// <summary>What became of an earlier write.</summary>
    public sealed class WriteOutcome
    {
        internal WriteOutcome(WriteResult result, EdgewardException rejection)
        {
            Result = result;
            Rejection = rejection;
        }

        /// <summary>What the write returned, or null if it was rejected.</summary>
        public WriteResult Result { get; }

        /// <summary>What the write threw, such as for an overflow, or null.</summary>
        public EdgewardException Rejection { get; }
    }

    /// <summary>A new partition whose name the cluster chose.</summary>
    public sealed class IssuedPartition
    {
        internal IssuedPartition(Partition partition, DateTimeOffset endsAt, WriteResult result)
        {
            Partition = partition;
            EndsAt = endsAt;
            Result = result;
        }

        /// <summary>The partition. Give its name to whoever else needs it.</summary>
        public Partition Partition { get; }

        /// <summary>When its lifetime is over.</summary>
        public DateTimeOffset EndsAt { get; }

        /// <summary>What its first transaction did.</summary>
        public WriteResult Result { get; }
    }
}
