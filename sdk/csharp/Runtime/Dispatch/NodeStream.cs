using System;
using System.Collections.Generic;
using System.Linq;
using Edgeward.Wire;

namespace Edgeward.Dispatch
{
    /// <summary>How good a choice a node is, the best first. One that is cut off is used only for want of any other.</summary>
    internal enum Standing
    {
        Good,
        Slow,
        CutOff,
        Avoided,
        Unreachable,
    }

    /// <summary>One open stream: what its node has granted, the calls held back for it, and the attempts on it.</summary>
    internal sealed class NodeStream
    {
        /// <summary>A batch is ended near this size, so that the node can start on it while the rest arrives.</summary>
        private const int BatchBytes = 64 << 10;

        /// <summary>With this much unsent, further calls wait as they do for credit.</summary>
        private const int FullBytes = 256 << 10;

        /// <summary>The least time between two searches for calls that have been held for too long.</summary>
        private const double ShedGapMs = 20;

        /// <summary>A player doubts no node that has served a call within this time.</summary>
        private const double UnservedMs = 1000;

        /// <summary>For how long it then looks for another.</summary>
        private const double DoubtMs = 3000;

        /// <summary>For how long after a reply more may be on their way.</summary>
        private const double DeliveringMs = 2000;

        private readonly IConnection _connection;
        private readonly TimerHeap _timers;
        private readonly ProtoWriter _batch = new ProtoWriter();
        private readonly Destinations _held = new Destinations();

        /// <summary>The held calls that have too little time left for a starved node. They go first once it is well.</summary>
        private readonly FairQueue _deferred = new FairQueue();

        /// <summary>The calls whose latest attempt is here.</summary>
        private readonly HashSet<Call> _awaited = new HashSet<Call>();
        private int _awaitedWatches;
        private ReplyBatch _advice;
        private long _sent;
        private long _demand;
        private double _shedAt = double.NegativeInfinity;
        private double _servedAt = double.NegativeInfinity;
        private double? _doubtedUntil;

        public NodeStream(Node node, IConnection connection, Keepalive keepalive, TimerHeap timers)
        {
            Node = node;
            Keepalive = keepalive;
            _connection = connection;
            _timers = timers;
        }

        public Node Node { get; }

        public Keepalive Keepalive { get; }

        public Standing Standing =>
            Keepalive.Suspicion >= Suspicion.Silent ? Standing.Unreachable :
            _advice.Avoid ? Standing.Avoided :
            IsCutOff ? Standing.CutOff :
            _advice.Slow ? Standing.Slow :
            Standing.Good;

        /// <summary>Whether the node has said so, or a player doubts it.</summary>
        public bool IsCutOff => _advice.CutOff || _doubtedUntil.HasValue;

        /// <summary>Whether the node is answering, and has room.</summary>
        public bool IsClear => !IsStalled && HasRoom;

        public bool IsStalled => Keepalive.Suspicion != Suspicion.None;

        /// <summary>Whether the node has said that this client has more calls than it can serve.</summary>
        public bool IsInExcess => _advice.MaxWaitMs > 0;

        /// <summary>Whether a call that came now would be sent at once.</summary>
        public bool HasRoom => _held.HoldsNone && MaySend;

        public bool IsIdle => _awaited.Count == 0 && !HoldsCalls;

        private bool HoldsCalls => !_held.HoldsNone || !_deferred.IsEmpty;

        private bool MaySend => Limit == int.MaxValue;

        /// <summary>
        /// A call may be sent now if fewer than this many for its destination are awaited. Only calls that others have crowded
        /// out may pass the stream's limit.
        /// </summary>
        private int Limit =>
            Standing > Standing.CutOff || _connection.UnsentBytes >= FullBytes ? 0 :
            _sent < _advice.CallLimit ? int.MaxValue :
            Math.Min(_advice.DestinationLimit, (_awaited.Count - _awaitedWatches + 1) / 2);

        private Stake Stake =>
            _awaited.Count > _awaitedWatches || HoldsCalls ? Stake.Calls :
            _advice.Avoid || _advice.Slow ? Stake.Recovery :
            _awaitedWatches > 0 ? Stake.Watches :
            Stake.Nothing;

        public List<Call> ListAwaited() => _awaited.OrderBy(call => call.Serial).ToList();

        public List<Call> ListHeld() => _deferred.ToList().Concat(_held.Queues.SelectMany(queue => queue.ToList())).ToList();

        /// <summary>
        /// The held calls that may choose another node. A starved node keeps those that are too late for it. Its peers may
        /// share its trouble, and seem quick only because they are idle.
        /// </summary>
        public List<Call> ListMovable(double now) => ListHeld().FindAll(call => _advice.Avoid || IsInTimeFor(now, call));

        public void OnServed(double now) => _servedAt = now;

        /// <summary>Whether replies are arriving. A node answers every call in time, so one that is late is behind those.</summary>
        public bool IsDelivering(double now) => now - _servedAt < DeliveringMs;

        /// <summary>Whether it has served nothing lately, though it is neither busy nor late.</summary>
        public bool IsDoubtful(double now) => !IsInExcess && _advice.MinTimeMs == 0 && IsClear && !IsCutOff && now - _servedAt >= UnservedMs;

        public void Doubt(double now) => _doubtedUntil = now + DoubtMs;

        public void EndOldDoubt(double now)
        {
            if (now >= _doubtedUntil) _doubtedUntil = null;
        }

        public void Advise(ReplyBatch advice) => _advice = advice;

        public void OnHeard(double now, Heard heard)
        {
            Keepalive.OnHeard(now, heard, Stake);
            SendHeld(now);
        }

        public bool PingIfDue(double now)
        {
            if (!Keepalive.TakePing(now)) return false;
            CallBatchMessage.Encode(_batch, ping: true);
            return true;
        }

        public void CountNewCall() => _demand++;

        /// <summary>Sends an attempt at the call, or holds it back until the node has room.</summary>
        public void Offer(double now, Call call)
        {
            call.Stream = this;
            bool isInTime = IsInTimeFor(now, call);
            if (isInTime && _held.IsClear(call, Limit))
            {
                Send(now, call);
                return;
            }
            call.Place = Place.Held;
            if (isInTime) _held.Hold(call);
            else _deferred.Enqueue(call);
            _timers.Set(call, call.Cutoff);
            Keepalive.OnSent(now, 0, Stake.Calls);
        }

        public void SendHeld(double now)
        {
            // A client that is short of CPU may hear of room before it has run the timers that end these.
            List<Call> pastCutoff = null;
            while (HoldsCalls)
            {
                Call call = _advice.MinTimeMs == 0 && !_deferred.IsEmpty && MaySend ? _deferred.Dequeue() : _held.Release(Limit);
                if (call == null) break;
                if (now >= call.Cutoff) (pastCutoff = pastCutoff ?? new List<Call>()).Add(call);
                else if (IsInTimeFor(now, call)) Send(now, call);
                else _deferred.Enqueue(call);
            }
            pastCutoff?.ForEach(_deferred.Enqueue);
        }

        /// <summary>The calls that have been held back for longer than the node advises.</summary>
        public IReadOnlyList<Call> FindExcess(double now)
        {
            if (!IsInExcess || now < _shedAt) return Array.Empty<Call>();
            _shedAt = now + ShedGapMs;
            double time = now - _advice.MaxWaitMs;
            return _deferred.WaitingSinceBefore(time).Concat(_held.Queues.SelectMany(queue => queue.WaitingSinceBefore(time))).ToList();
        }

        /// <summary>The call is no longer held or awaited here.</summary>
        public void Forget(Call call)
        {
            if (call.Place == Place.Held)
            {
                if (_deferred.Contains(call)) _deferred.Remove(call);
                else _held.Remove(call);
            }
            else if (_awaited.Remove(call))
            {
                _held.CountAwaited(call, -1);
                if (call.IsWatch) _awaitedWatches--;
            }
        }

        /// <summary>Sends everything that one turn of the loop has gathered as one batch.</summary>
        public void Flush()
        {
            if (_batch.Length == 0) return;
            CallBatchMessage.Encode(_batch, demand: _demand);
            _connection.Send(_batch.Buffer, _batch.Length);
            _batch.Clear();
        }

        private bool IsInTimeFor(double now, Call call) => _advice.MinTimeMs == 0 || call.HasTimeLeft(now, _advice.MinTimeMs);

        private void Send(double now, Call call)
        {
            if (_batch.Length + call.Size > BatchBytes) Flush();
            call.Place = Place.Sent;
            call.WriteAttempt(_batch, now, Node.Id, Keepalive.RoundTripMs);
            _sent++;
            _awaited.Add(call);
            _held.CountAwaited(call, 1);
            if (call.IsWatch) _awaitedWatches++;
            Keepalive.OnSent(now, call.Size, Stake);
            _timers.Set(call, call.OverdueAt(now + Keepalive.UploadMs));
        }
    }
}
