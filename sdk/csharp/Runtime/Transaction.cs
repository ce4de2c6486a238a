using System;
using Edgeward.Wire;

namespace Edgeward
{
    /// <summary>How what is stored, on the left, must relate to what is given.</summary>
    public enum Compare
    {
        /// <summary>stored == given</summary>
        Equal = 0,

        /// <summary>stored != given</summary>
        NotEqual = 1,

        /// <summary>stored &lt; given</summary>
        Less = 2,

        /// <summary>stored &lt;= given</summary>
        LessOrEqual = 3,

        /// <summary>stored &gt; given</summary>
        Greater = 4,

        /// <summary>stored &gt;= given</summary>
        GreaterOrEqual = 5,
    }

    /// <summary>
    /// Builds an atomic change to one partition. If every condition holds before it, its actions are done in order, all or
    /// none. Each method adds to this transaction and returns it. A transaction can be run any number of times.
    /// </summary>
    public sealed class Transaction
    {
        /// <summary>Nodes refuse far fewer, but would end the whole stream for a message with many more.</summary>
        internal const int MaxSteps = 60000;

        /// <summary>The conditions and actions, as the fields of a <c>TransactRequest</c>.</summary>
        private readonly ProtoWriter _steps = new ProtoWriter();
        private int _count;

        /// <summary>Requires that the key is there.</summary>
        public Transaction IfExists(Bytes key) => End(BeginCondition(), ConditionMessage.Encode(_steps, key, exists: true));

        /// <summary>Requires that the key is not there.</summary>
        public Transaction IfAbsent(Bytes key) => End(BeginCondition(), ConditionMessage.Encode(_steps, key, exists: false));

        /// <summary>Compares the version that last wrote the key, which is zero if it is absent.</summary>
        public Transaction IfVersion(Bytes key, Compare compare, long version) =>
            End(BeginCondition(), ConditionMessage.Encode(_steps, key, (int)compare, version: version));

        /// <summary>Compares the value byte by byte. The condition fails if the key is absent.</summary>
        public Transaction IfValue(Bytes key, Compare compare, Bytes value) =>
            End(BeginCondition(), ConditionMessage.Encode(_steps, key, (int)compare, value: value));

        /// <summary>Compares the value as a decimal integer, which is zero if the key is absent.</summary>
        public Transaction IfInteger(Bytes key, Compare compare, long value) =>
            End(BeginCondition(), ConditionMessage.Encode(_steps, key, (int)compare, integer: value));

        /// <summary>Sets a key. With a time to live, the key is removed that long after the write.</summary>
        public Transaction Put(Bytes key, Bytes value, TimeSpan? timeToLive = null)
        {
            long? milliseconds = Durations.ToMilliseconds(timeToLive, nameof(timeToLive));
            return End(BeginAction(ActionMessage.KindCase.Put), ActionPutMessage.Encode(_steps, key, value, milliseconds));
        }

        /// <summary>Removes a key. Its result has <see cref="ActionResult.Existed"/>.</summary>
        public Transaction Delete(Bytes key) => End(BeginAction(ActionMessage.KindCase.Delete), ActionDeleteMessage.Encode(_steps, key));

        /// <summary>Adds to an integer that is kept as decimal text. Its result has <see cref="ActionResult.Integer"/>.</summary>
        public Transaction Add(Bytes key, long delta) => End(BeginAction(ActionMessage.KindCase.Add), ActionAddMessage.Encode(_steps, key, delta));

        /// <summary>Reads a key, as the earlier actions have left it. Its result has <see cref="ActionResult.Item"/>.</summary>
        public Transaction Get(Bytes key) => End(BeginAction(ActionMessage.KindCase.Get), ActionGetMessage.Encode(_steps, key));

        /// <summary>
        /// Raises an integer to a value, unless it is as high already. An absent key is set.
        /// Its result has <see cref="ActionResult.Integer"/> and <see cref="ActionResult.Raised"/>.
        /// </summary>
        public Transaction Max(Bytes key, long value) => End(BeginAction(ActionMessage.KindCase.Max), ActionMaxMessage.Encode(_steps, key, value));

        /// <summary>
        /// Removes the lowest keys of a range, and never more than 1,000.
        /// Its result has <see cref="ActionResult.DeletedCount"/> and <see cref="ActionResult.HasMore"/>.
        /// </summary>
        public Transaction DeleteRange(KeyRange range, int? limit = null)
        {
            if (limit <= 0) throw new ArgumentOutOfRangeException(nameof(limit));
            return End(BeginAction(ActionMessage.KindCase.DeleteRange), ActionDeleteRangeMessage.Encode(_steps, range.Start, range.End, range.KeyPrefix, limit));
        }

        /// <summary>Sets a timer in the partition. Workers get it once the delay has passed since the time in the request's ID.</summary>
        public Transaction Enqueue(string queue, Bytes payload, TimeSpan delay)
        {
            long milliseconds = Durations.ToMilliseconds((TimeSpan?)delay, nameof(delay)).Value;
            if (queue == null) throw new ArgumentNullException(nameof(queue));
            return End(BeginAction(ActionMessage.KindCase.Enqueue), ActionEnqueueMessage.Encode(_steps, queue, payload, milliseconds));
        }

        /// <summary>Requires that the timer with this key is still there, and removes it. So the rest happens once.</summary>
        public Transaction Acknowledge(Bytes key) => IfExists(key).Delete(key);

        internal int StepCount => _count;

        internal ProtoWriter WriteTo(ProtoWriter request) => request.Raw(_steps.Buffer, 0, _steps.Length);

        /// <summary>Writes the actions under another field number, for a request that takes no conditions.</summary>
        internal void WriteActionsTo(ProtoWriter request, int field)
        {
            for (var steps = new ProtoReader(_steps.Buffer, 0, _steps.Length); steps.MoveNext();)
            {
                if (steps.Field != TransactRequestMessage.ActionsField) throw new ArgumentException("A partition's first transaction cannot have conditions.");
                request.Blob(field, steps.Blob());
            }
        }

        private Marks BeginCondition() => new Marks { Outer = BeginStep(TransactRequestMessage.ConditionsField) };

        private Marks BeginAction(ActionMessage.KindCase kind) =>
            new Marks { Outer = BeginStep(TransactRequestMessage.ActionsField), Inner = _steps.Begin((int)kind) };

        private int BeginStep(int field)
        {
            if (_count == MaxSteps) throw new InvalidOperationException("The transaction has too many conditions and actions.");
            _count++;
            return _steps.Begin(field);
        }

        /// <summary>Closes a step. Arguments are evaluated in order, so its fields are written after it has begun.</summary>
        private Transaction End(Marks marks, ProtoWriter fields)
        {
            if (marks.Inner > 0) fields.End(marks.Inner);
            fields.End(marks.Outer);
            return this;
        }

        private struct Marks
        {
            public int Outer;
            public int Inner;
        }
    }
}
