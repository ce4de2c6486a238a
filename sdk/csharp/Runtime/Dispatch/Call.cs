using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;
using Edgeward.Wire;
using RequestType = Edgeward.Wire.CallMessage.RequestCase;

namespace Edgeward.Dispatch
{
    /// <summary>What a call waits for.</summary>
    internal enum Place
    {
        /// <summary>The time of its next attempt.</summary>
        Resting,

        /// <summary>Any usable node.</summary>
        Parked,

        /// <summary>Credit on one node's stream.</summary>
        Held,

        /// <summary>The answer to its latest attempt.</summary>
        Sent,

        Ended,
    }

    /// <summary>One call, from its start to its one result, and what its attempts allow it to claim.</summary>
    internal abstract class Call
    {
        /// <summary>A tag is the call's serial number, followed by this many bits of the attempt's number.</summary>
        public const int AttemptBits = 8;

        private const double PatienceMs = 1000;
        private const double MaxMarginMs = 2000;
        private const double MaxCutoffMs = 500;
        private const double FirstBackoffMs = 4;
        private const double MaxBackoffMs = 250;

        /// <summary>The pause of a patient call that has been told to wait long halves from this.</summary>
        private const double TurnMs = 64;

        /// <summary>A node needs longer to say that a call of this size is arriving than a stream does to stall.</summary>
        private const int LargeBytes = 4 << 10;

        private readonly RequestType _type;
        private readonly byte[] _request;
        private readonly WriteId _id;
        private readonly double _timeoutMs;
        private int _attempts;
        private int _attemptsInDoubt;
        private Failure _lastError;

        /// <summary>Whether a node has answered any attempt, and when the last began.</summary>
        private bool _wasAnswered;
        private double _sentAt;

        protected Call(RequestType type, Route route, byte[] request, WriteId id, double now, double timeoutMs)
        {
            _type = type;
            _request = request;
            _id = id;
            _timeoutMs = timeoutMs;
            Route = route;
            Deadline = now + timeoutMs;
            WaitingSince = now;
        }

        public Route Route { get; }

        public double Deadline { get; private set; }

        /// <summary>Whether it is part of a watch or a snapshot, and so waits out a slow link and a token's rate.</summary>
        public bool IsPatient { get; set; }

        /// <summary>Takes the replies that come before the last, on the event loop. It may be null.</summary>
        public Action<ReplyMessage> OnPush { get; set; }

        /// <summary>No attempt begins from then on, since it would mostly turn a clean failure into a doubt.</summary>
        public double Cutoff => Deadline - Math.Min(MaxCutoffMs, _timeoutMs / 10);

        public long Serial { get; set; }

        public Place Place { get; set; }

        /// <summary>The stream on which it is held or sent.</summary>
        public NodeStream Stream { get; set; }

        /// <summary>The node to pass over next time, if there is another.</summary>
        public Node Leaving { get; set; }

        /// <summary>How it gets to its leader, as of when it last chose a node: see <see cref="Destinations"/>.</summary>
        public int Way { get; set; }

        /// <summary>Since when it has been parked or held.</summary>
        public double WaitingSince { get; set; }

        /// <summary>Its entry in a <see cref="FairQueue"/>, while it is parked or held.</summary>
        public LinkedListNode<Call> QueueEntry { get; set; }

        /// <summary>Its position in the <see cref="TimerHeap"/>, or -1.</summary>
        public int TimerIndex { get; set; } = -1;

        public double DueAt { get; set; }

        /// <summary>Whether the budget has paid for a retry. A hedge is not one.</summary>
        public bool WasRetried { get; set; }

        public CancellationTokenRegistration Cancellation { get; set; }

        public int Size => _request.Length;

        public bool IsWatch => _type == RequestType.Watch;

        public bool WasUnavailable => _lastError?.Reason == ErrorReason.Unavailable;

        public bool HasError => _lastError != null;

        public int RetryReserve => _attempts <= 1 ? RetryBudget.FirstRetryReserve : RetryBudget.LaterRetryReserve;

        /// <summary>
        /// The longest pause before its next retry, on top of the wait that a node has asked for. A player's calls all wait for one
        /// rate, and the first to come back takes it. So among patient calls, that must be the one which has been refused most often.
        /// </summary>
        public double BackoffMs(double waitMs) =>
            IsPatient && waitMs >= MaxBackoffMs ? TurnMs / Math.Pow(2, _attempts) : Math.Min(FirstBackoffMs * Math.Pow(2, _attempts), MaxBackoffMs);

        /// <summary>On a slow link a stream also stalls as a large call or reply sets out, so copies are limited.</summary>
        public bool MayHedgeStall => _attempts <= 1 && Size < LargeBytes;

        private bool IsPlacement => _type == RequestType.CreatePartition || _type == RequestType.Move || _type == RequestType.Pin;

        private bool MayYetApply => _attemptsInDoubt > 0 && (_id != null || IsPlacement);

        private bool IsRepeat => _id?.IsGiven == true;

        private long Tag => (Serial << AttemptBits) + _attempts % (1 << AttemptBits);

        /// <summary>A placement is never hedged, since a second copy of a move could overtake somebody's later one.</summary>
        public bool MayHedge(double at) => !IsWatch && !IsPlacement && at < Cutoff;

        /// <summary>A patient call's time begins again if it is about to run out. Returns whether it did.</summary>
        public bool Renew(double now)
        {
            if (!IsPatient || now < Cutoff) return false;
            Deadline = now + _timeoutMs;
            return true;
        }

        /// <summary>A patient call's time does not run during a wait that a node has asked for.</summary>
        public void Excuse(double ms) => Deadline += IsPatient ? ms : 0;

        /// <summary>
        /// Whether a starved node that needs this long could answer in time. A new call always may try, and so may one
        /// that has been sent before, since a node owes it an answer already.
        /// </summary>
        public bool HasTimeLeft(double now, double neededMs) => _attempts > 0 || Deadline - now >= Math.Min(neededMs, _timeoutMs * 3 / 4);

        /// <summary>When to hedge an attempt that has reached its node by <paramref name="arrival"/>.</summary>
        public double OverdueAt(double arrival)
        {
            double at = arrival + PatienceMs * Math.Pow(2, _attempts - 1);
            return MayHedge(at) ? at : Deadline;
        }

        /// <summary>Adds a new attempt to a <c>CallBatch</c>.</summary>
        public void WriteAttempt(ProtoWriter batch, double now, int node, double roundTripMs)
        {
            // If waiting took most of its time, that is why the call fails, unless a node knows better.
            if (_lastError == null && now - WaitingSince > _timeoutMs / 2) _lastError = Failure.NoRoom(node);
            _attempts++;
            _attemptsInDoubt++;
            _sentAt = now;
            double left = Deadline - now;
            double margin = Math.Min(MaxMarginMs, left / 3) + 2 * roundTripMs;
            long allowedMs = (long)Math.Max(Math.Max(left - margin, left / 4), 1);
            int mark = batch.Begin(CallBatchMessage.CallsField);
            CallMessage.Encode(batch, Tag, (int)Math.Min(allowedMs, int.MaxValue)).Blob((int)_type, (Bytes)_request).End(mark);
        }

        /// <summary>
        /// Whether it must be retried even if the budget is empty, since no node has answered it. That waits a while, as a node that
        /// is only starved will answer, and free copies would starve it further.
        /// </summary>
        public bool IsForsaken(double now) => !_wasAnswered && now - _sentAt >= Math.Min(PatienceMs, (Cutoff - _sentAt) / 2);

        public bool IsAwaiting(long tag) => Place == Place.Sent && tag == Tag;

        /// <summary>Any one of its attempts has failed.</summary>
        public void OnError(Failure error)
        {
            _wasAnswered = true;
            if (error.Fate != Fate.Unknown) _attemptsInDoubt--;
            _lastError = error;
        }

        /// <summary>Throws, and leaves the call as it was, if the response is malformed.</summary>
        public abstract void Decode(ReplyMessage response);

        /// <summary>Ends with what <see cref="Decode"/> has read.</summary>
        public abstract void Succeed();

        /// <summary>Fails with the last error that a node gave, if there was one.</summary>
        public void Fail(Failure otherwise) => Abandon(_lastError ?? otherwise);

        /// <summary>Fails with this reason, and with the fate of all its attempts together.</summary>
        public void Abandon(Failure failure)
        {
            Fate fate = failure.Fate;
            string message = failure.Message;
            bool isInDoubt = MayYetApply || IsRepeat && !HoldsForEveryAttempt(failure.Reason);
            if (isInDoubt)
            {
                if (fate != Fate.Unknown) message += MayYetApply ? "; an attempt may yet apply" : "; an earlier call with this request ID may have applied";
                fate = Fate.Unknown;
            }
            else if (fate == Fate.Unknown && failure.Reason != ErrorReason.RequestIdExpired)
            {
                fate = Fate.Retry;
            }
            SetException(new EdgewardException(failure.Reason, fate, message, isInDoubt ? _id : null, failure.RetryAfterMs));
        }

        public void Cancel(CancellationToken token)
        {
            if (MayYetApply && _id != null || IsRepeat) SetException(new WriteCanceledException(_id, token));
            else SetCanceled(token);
        }

        protected abstract void SetException(Exception exception);

        protected abstract void SetCanceled(CancellationToken token);

        /// <summary>These are the ID's remembered result, or faults of the request itself.</summary>
        private static bool HoldsForEveryAttempt(ErrorReason reason) =>
            reason >= ErrorReason.UnsafeChange && reason <= ErrorReason.RequestIdReused;
    }

    /// <summary>A call that decodes its response straight into its task's result.</summary>
    internal sealed class Call<T> : Call
    {
        // The caller's code must never run on the event loop, where blocking would stall every other call.
        private readonly TaskCompletionSource<T> _completion = new TaskCompletionSource<T>(TaskCreationOptions.RunContinuationsAsynchronously);
        private readonly Func<ReplyMessage, T> _decode;
        private T _result;

        public Call(RequestType type, Route route, byte[] request, WriteId id, double now, double timeoutMs, Func<ReplyMessage, T> decode)
            : base(type, route, request, id, now, timeoutMs)
        {
            _decode = decode;
        }

        public Task<T> Task => _completion.Task;

        public override void Decode(ReplyMessage response) => _result = _decode(response);

        public override void Succeed() => _completion.TrySetResult(_result);

        protected override void SetException(Exception exception) => _completion.TrySetException(exception);

        protected override void SetCanceled(CancellationToken token) => _completion.TrySetCanceled(token);
    }
}
