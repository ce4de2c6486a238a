using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using Edgeward.Wire;

namespace Edgeward.Dispatch
{
    /// <summary>
    /// Decides where and when each call is sent, sent again, or given up, as docs/reference/sdk-behaviour.md specifies. It runs
    /// only on the event loop, and so has no locks. Every call has a timer that is due by its deadline.
    /// </summary>
    internal sealed class Dispatcher : ILinkOwner
    {
        /// <summary>Ticks are frequent while calls are under way, so that nothing needs a timer of its own.</summary>
        private const double BusyTickMs = 2;
        private const double IdleTickMs = 50;

        /// <summary>A tick later than this means that the client itself was held up, as by a garbage collection.</summary>
        private const double LatenessMs = 2;

        /// <summary>The longest that a call waits before it asks the budget again.</summary>
        private const double BudgetPauseMs = 100;

        /// <summary>The client's link counts as slow for this long after a message was seen to cross it slowly.</summary>
        private const double SlowLinkMs = 2000;

        /// <summary>The leaders are all forgotten when there are this many, which costs each partition one hop.</summary>
        private const int MaxLeaders = 1 << 18;

        private readonly IEventLoop _loop;
        private readonly Random _random;
        private readonly Action _onCallEnded;
        private readonly LinkSet _links;
        private readonly RetryBudget _budget = new RetryBudget();
        private readonly Dictionary<long, Call> _calls = new Dictionary<long, Call>();
        private readonly FairQueue _parked = new FairQueue();

        /// <summary>Each has the successor above the leader's 16 bits.</summary>
        private readonly Dictionary<Route, int> _leaders = new Dictionary<Route, int>();

        /// <summary>Why the last connection failed, for calls that never hear from a node.</summary>
        private Failure _connectionError = Failure.Retryable(ErrorReason.Unreachable, "no node is serving");
        private int _watches;
        private double _tickAt;
        private bool _wereTimersPutOff;

        /// <summary>All streams share the link, so until then another copy of a call would only slow it further.</summary>
        private double _linkSlowUntil = double.NegativeInfinity;

        public Dispatcher(IEventLoop loop, Random random, Action onCallEnded)
        {
            _loop = loop;
            _random = random;
            _onCallEnded = onCallEnded;
            _links = new LinkSet(node => new Link(node, loop, this, random), random);
            _tickAt = loop.Now;
        }

        public TimerHeap Timers { get; } = new TimerHeap();

        public byte[] Hello { get; private set; }

        public ClientStatistics Statistics { get; } = new ClientStatistics();

        public bool IsSettled => _links.IsSettled;

        /// <summary>The newest catalog version that a node has spoken of.</summary>
        public long CatalogVersion { get; private set; }

        /// <summary>The node that first spoke of <see cref="CatalogVersion"/>.</summary>
        public Node CatalogNode { get; private set; }

        /// <summary>One of the nearest nodes that are usable and not cut off, or null.</summary>
        public Node NearestNode => _links.BestStanding > Standing.Slow ? null : _links.Choose(_random.Next(), null, null, false)?.Node;

        public void Start(Call call)
        {
            // Its cancellation may have reached the loop first.
            if (call.Place == Place.Ended) return;
            call.Serial = ++Statistics.Calls;
            _calls.Add(call.Serial, call);
            double now = _loop.Now;
            if (call.IsWatch) _watches++;
            else _tickAt = Math.Min(_tickAt, now + BusyTickMs);

            // If the client was suspended since the call was made, it may be too late to send it.
            if (now < call.Cutoff) Assign(now, call)?.CountNewCall();
            else Timers.Set(call, call.Deadline);
        }

        public void Cancel(Call call, CancellationToken token)
        {
            if (call.Place != Place.Ended) Remove(call).Cancel(token);
        }

        public void NoteLeader(Route route, int leader, int? successor = null)
        {
            if (_leaders.Count >= MaxLeaders) _leaders.Clear();
            _leaders[route] = (successor ?? leader) << 16 | leader;
            _links.NoteLeader(leader);
        }

        public void SetTopology(Topology topology, string site) => OnStreamsEnded(_links.SetTopology(_loop.Now, topology, site));

        /// <summary>Replaces every stream, since each is bound to its hello.</summary>
        public void SetIdentity(Topology topology, string site, string token)
        {
            double now = _loop.Now;
            Hello = StreamHelloMessage.Encode(new ProtoWriter(), token, site).ToArray();
            List<NodeStream> ended = _links.SetTopology(now, topology, site);
            ended.AddRange(_links.ResetAll(now));
            OnStreamsEnded(ended);
            _links.Maintain(now, 0);
        }

        /// <summary>
        /// Ends the idle streams of nodes that ask to be avoided, since their address may lead to another node next time. If a seed
        /// carries the stream, that is the only way to leave a node that is cut off, too.
        /// </summary>
        public void RedialAvoided(bool isDetour)
        {
            Func<Link, bool> isUseless = it => (it.Standing == Standing.Avoided && it.Stream.IsIdle) || (isDetour && it.Stream?.IsCutOff == true);
            foreach (Link link in _links.InReach.Where(isUseless))
            {
                link.Fail(Failure.Retryable(ErrorReason.NotServing, "every node has asked to be avoided"));
            }
        }

        public void Close(Failure why)
        {
            foreach (Call call in _calls.Values.ToList()) Remove(call).Abandon(why);
            _links.ResetAll(_loop.Now);
        }

        /// <summary>Ends a turn of the loop: does what is due, and sends what has gathered. Returns when the next is due.</summary>
        public double Turn()
        {
            double now = _loop.Now;
            if (now >= _tickAt) Tick(now);
            foreach (Link link in _links.InReach) link.Stream?.Flush();
            return _tickAt;
        }

        public void OnOpened()
        {
            // Its first ping is due at once.
            double now = _loop.Now;
            _tickAt = Math.Min(_tickAt, now);
            ChooseAgain(now);
        }

        public void OnBytes(NodeStream stream) => OnHeard(_loop.Now, stream, stream.Standing, Heard.Part);

        public void OnBatch(NodeStream stream, ReplyBatch batch, ProtoReader replies)
        {
            double now = _loop.Now;
            Standing before = stream.Standing;
            stream.Advise(batch);
            if (batch.CatalogVersion > CatalogVersion)
            {
                CatalogVersion = batch.CatalogVersion;
                CatalogNode = stream.Node;
            }
            while (replies.MoveNext())
            {
                if (replies.Field == ReplyBatchMessage.RepliesField) OnReply(now, stream, new Reply(replies.Message()), batch.Pong);
                else if (replies.Field == ReplyBatchMessage.DownField) _links.StreamTo(replies.Int32)?.Keepalive.OnSaidDown();
            }
            if (batch.Receiving) _linkSlowUntil = now + SlowLinkMs;
            OnHeard(now, stream, before, batch.Pong ? Heard.Pong : Heard.Batch);
        }

        public void OnClosed(NodeStream stream, Failure why)
        {
            // A batch that a node could not read says nothing about the calls that wait.
            if (stream != null && (why.Reason == ErrorReason.Malformed || why.Reason == ErrorReason.RequestTooLarge))
            {
                why = Failure.Retryable(ErrorReason.Unreachable, why.Message);
            }
            _connectionError = why;
            if (stream != null) OnStreamsEnded(new List<NodeStream> { stream });

            // No amount of waiting mends an expired token, for example.
            if (why.Fate != Fate.Refused || _links.BestStanding <= Standing.Slow) return;
            foreach (Call call in _parked.ToList()) Remove(call).Fail(why);
        }

        private void Tick(double now)
        {
            double ownPauseMs = Math.Max(0, now - _tickAt - LatenessMs);
            _budget.OnTick(now);

            // After a pause, answers may be waiting unread through no fault of any node, so they get one more turn.
            _wereTimersPutOff = ownPauseMs > 0 && !_wereTimersPutOff;
            if (!_wereTimersPutOff)
            {
                for (Call due = Timers.TakeDue(now); due != null; due = Timers.TakeDue(now)) OnTimer(now, due);
            }
            bool isLenient = now < _linkSlowUntil || _links.IsZoneStarved(now);
            foreach (Link link in _links.InReach)
            {
                if (link.Stream != null) Check(now, link, ownPauseMs, isLenient);
            }
            List<NodeStream> surplus = _links.Maintain(now, ownPauseMs);
            if (surplus.Count > 0) OnStreamsEnded(surplus);
            _tickAt = now + (_calls.Count > _watches ? BusyTickMs : IdleTickMs);
        }

        private int? LeaderOf(Call call) =>
            _leaders.TryGetValue(call.Route, out int hint) ? _links.LikelyLeader(hint & 0xffff, hint >> 16 & 0xffff) : (int?)null;

        /// <summary>For a call that has found no leader elsewhere, or null. A few partitions can be served only there.</summary>
        private NodeStream CutOffLeader(Call call)
        {
            NodeStream leader = call.WasUnavailable && _leaders.TryGetValue(call.Route, out int hint) ? _links.StreamTo(hint & 0xffff) : null;
            return leader?.Standing == Standing.CutOff && leader.Node.Id != call.Leaving?.Id ? leader : null;
        }

        private int WayOf(Call call)
        {
            if (call.IsWatch) return Destinations.Watch;
            return _leaders.TryGetValue(call.Route, out int hint) ? _links.WayTo(hint & 0xffff) : Destinations.Unknown;
        }

        /// <summary>Gives a call to the best stream, which it returns, or parks it.</summary>
        private NodeStream Assign(double now, Call call)
        {
            call.Way = WayOf(call);
            NodeStream stream = CutOffLeader(call) ?? _links.Choose(call.Route.GetHashCode(), LeaderOf(call), call.Leaving, false);
            if (stream == null)
            {
                Park(call);
                return null;
            }
            if (stream.IsStalled && stream.HasRoom) stream = PayForHedge(now, call, stream.Node, RetryBudget.StallHedgeReserve) ?? stream;
            stream.Offer(now, call);
            return stream;
        }

        private void Park(Call call)
        {
            call.Place = Place.Parked;
            _parked.Enqueue(call);
            Timers.Set(call, call.Cutoff);
        }

        /// <summary>
        /// A node's standing has changed, so every call that waits to be sent chooses its node again. So do those that a node which is
        /// cut off may never answer.
        /// </summary>
        private void ChooseAgain(double now)
        {
            foreach (Link link in _links.InReach.Where(it => it.Stream?.IsCutOff == true && _links.BestStanding <= Standing.Slow))
            {
                foreach (Call call in link.Stream.ListAwaited().Where(it => now < it.Cutoff)) Retry(now, Detach(call));
            }
            List<Call> waiting = _parked.ToList();
            foreach (Link link in _links.InReach)
            {
                if (link.Stream != null) waiting.AddRange(link.Stream.ListMovable(now));
            }
            var timely = new List<Call>();
            foreach (Call call in waiting.OrderBy(call => call.WaitingSince))
            {
                if (now < call.Cutoff) timely.Add(Detach(call));
                else GiveUp(call);
            }
            foreach (Call call in timely) Assign(now, call);
        }

        /// <summary>A stream other than the late node's that can take the call at once, if the budget allows.</summary>
        private NodeStream PayForHedge(double now, Call call, Node late, int reserve)
        {
            if (!call.MayHedge(now) || now < _linkSlowUntil) return null;
            NodeStream stream = _links.Choose(call.Route.GetHashCode(), LeaderOf(call), late, true);
            if (stream == null || stream.Node.Id == late.Id || !_budget.TrySpend(reserve)) return null;
            Statistics.Hedges++;
            return stream;
        }

        /// <summary>Sends a call through another node than the one that has it.</summary>
        private bool TryHedge(double now, Call call, int reserve)
        {
            NodeStream stream = PayForHedge(now, call, call.Stream.Node, reserve);
            if (stream == null) return false;
            Detach(call).WaitingSince = now;
            stream.Offer(now, call);
            return true;
        }

        /// <summary>Makes the next attempt at a call that is resting, or lets it rest until the budget allows.</summary>
        private void Retry(double now, Call call)
        {
            if (now >= call.Cutoff)
            {
                GiveUp(call);
            }
            else if (call.IsWatch || _budget.TrySpend(call.RetryReserve) || call.IsForsaken(now))
            {
                // A watch has one step under way at a time, so its retries cannot multiply, and are free.
                Statistics.Retries++;
                call.WasRetried = !call.IsWatch;
                call.WaitingSince = now;
                Assign(now, call);
            }
            else
            {
                Timers.Set(call, Math.Min(now + _random.Jitter(BudgetPauseMs), call.Cutoff));
            }
        }

        /// <summary>Ends a call that has no time for another attempt. If no node has said why, it waits for its deadline.</summary>
        private void GiveUp(Call call)
        {
            if (call.Place == Place.Held)
            {
                Statistics.Overloads++;
                Failure noRoom = Failure.NoRoom(call.Stream.Node.Id);
                Remove(call).Fail(noRoom);
            }
            else if (call.Place == Place.Parked && _links.BestStanding == Standing.Avoided)
            {
                Remove(call).Fail(Failure.Retryable(ErrorReason.NotServing, "every node has asked to be avoided"));
            }
            else if (call.HasError)
            {
                Remove(call).Fail(_connectionError);
            }
            else
            {
                Timers.Set(Detach(call), call.Deadline);
            }
        }

        private void OnTimer(double now, Call call)
        {
            bool isBehind = call.Place == Place.Sent && call.Stream.IsDelivering(now);
            if ((isBehind || now < _linkSlowUntil) && call.Renew(now) && call.Place != Place.Resting)
            {
                Timers.Set(call, call.Place == Place.Sent ? call.Deadline : call.Cutoff);
            }
            else if (call.Place == Place.Held || call.Place == Place.Parked)
            {
                GiveUp(call);
            }
            else if (now >= call.Deadline)
            {
                Failure why = call.Place == Place.Sent
                    ? Failure.Retryable(ErrorReason.TimedOut, $"no answer came from n{call.Stream.Node.Id} in time")
                    : _connectionError;
                Remove(call).Fail(why);
            }
            else if (call.Place == Place.Resting)
            {
                Retry(now, call);
            }
            else if (!TryHedge(now, call, RetryBudget.OverdueHedgeReserve))
            {
                Doubt(now, call.Stream);
                double again = now + _random.Jitter(BudgetPauseMs);
                Timers.Set(call, call.MayHedge(again) ? again : call.Deadline);
            }
        }

        private void OnHeard(double now, NodeStream stream, Standing before, Heard heard)
        {
            stream.OnHeard(now, heard);
            if (stream.Keepalive.IsInSlowMessage(now)) _linkSlowUntil = now + SlowLinkMs;
            if (stream.Standing != before) ChooseAgain(now);
        }

        private void OnReply(double now, NodeStream stream, Reply reply, bool hasPong)
        {
            if (!_calls.TryGetValue(reply.Tag >> Call.AttemptBits, out Call call)) return;
            if (reply.Leader.HasValue) NoteLeader(call.Route, reply.Leader.Value, reply.Body.Successor);
            if (reply.Error == null) stream.OnServed(now);
            if (reply.Body.More)
            {
                // A node answers a ping at once, so a push that is still ahead of the pong was long on its way.
                if (!hasPong && stream.Keepalive.IsPongLate(now)) _linkSlowUntil = now + SlowLinkMs;
                call.OnPush?.Invoke(reply.Body);
                return;
            }
            if (reply.Error == null)
            {
                // Even an earlier attempt's success counts: they all have one request ID, and so one result.
                call.Decode(reply.Body);
                _budget.OnSuccess(call.WasRetried && call.IsAwaiting(reply.Tag));
                Remove(call).Succeed();
                return;
            }
            Failure error = reply.Error;

            // A node doubts it only for the sake of other attempts, and those are counted here.
            if (error.Reason == ErrorReason.NoSuchKeyspace) error = new Failure(error.Reason, Fate.Refused, error.Message);
            call.OnError(error);
            if (call.IsAwaiting(reply.Tag)) OnLatestAttemptFailed(now, Detach(call), stream, error);
        }

        private void OnLatestAttemptFailed(double now, Call call, NodeStream stream, Failure error)
        {
            bool isOverload = error.Reason == ErrorReason.Overloaded;
            bool isFinal = error.Fate == Fate.Refused
                || error.Reason == ErrorReason.RequestIdExpired
                || error.Reason == ErrorReason.RequestIdFromFuture
                || (isOverload && stream.IsInExcess);
            if (isOverload)
            {
                // Another node would only forward to the same overloaded leader.
                call.Leaving = null;
                Statistics.Overloads++;
            }
            if (error.Reason == ErrorReason.Unavailable || error.Reason == ErrorReason.TimedOut) Doubt(now, stream);
            call.Excuse(error.RetryAfterMs);
            double retryAt = now + error.RetryAfterMs + _random.Jitter(call.BackoffMs(error.RetryAfterMs));
            if (isFinal || retryAt >= call.Cutoff) GiveUp(call);
            else Timers.Set(call, retryAt);
        }

        /// <summary>On a slow link every call is late, through any node.</summary>
        private void Doubt(double now, NodeStream stream)
        {
            if (now >= _linkSlowUntil) _links.Doubt(now, stream);
        }

        private void Check(double now, Link link, double ownPauseMs, bool isLenient)
        {
            NodeStream stream = link.Stream;
            stream.EndOldDoubt(now);

            // The connection says nothing when it has drained.
            stream.SendHeld(now);
            bool hadRoom = stream.HasRoom;
            IReadOnlyList<Call> excess = stream.FindExcess(now);
            for (int i = 0; i < excess.Count; i++) GiveUp(excess[i]);
            if (stream.PingIfDue(now) || !stream.Keepalive.Judge(now, ownPauseMs, isLenient)) return;

            if (stream.Keepalive.Suspicion == Suspicion.Stalled)
            {
                // A stream with no room is late because of load, which a hedge would add to.
                if (!hadRoom) return;
                foreach (Call call in stream.ListAwaited().Where(call => call.MayHedgeStall)) TryHedge(now, call, RetryBudget.StallHedgeReserve);
                return;
            }
            _connectionError = Failure.Retryable(ErrorReason.Unreachable, $"n{link.Node.Id} went silent");
            if (stream.Keepalive.Suspicion == Suspicion.Dead)
            {
                link.Fail(_connectionError);
                return;
            }
            Statistics.Silences++;
            RetryLost(now, stream.ListAwaited());
        }

        private void OnStreamsEnded(List<NodeStream> streams)
        {
            if (streams.Count == 0) return;
            foreach (Call call in streams.SelectMany(stream => stream.ListHeld())) Park(Detach(call));
            RetryLost(_loop.Now, streams.SelectMany(stream => stream.ListAwaited()).ToList());
        }

        /// <summary>A node is no longer usable, and these calls' attempts there may never be answered.</summary>
        private void RetryLost(double now, List<Call> lost)
        {
            foreach (Call call in lost) Retry(now, Detach(call));
            ChooseAgain(now);
        }

        /// <summary>Takes a call from wherever it waits. The success of an attempt that was sent still counts.</summary>
        private Call Detach(Call call)
        {
            if (call.Place == Place.Parked) _parked.Remove(call);
            if (call.Place == Place.Sent) call.Leaving = call.Stream.Node;
            call.Stream?.Forget(call);
            call.Stream = null;
            call.Place = Place.Resting;
            return call;
        }

        private Call Remove(Call call)
        {
            Detach(call).Place = Place.Ended;
            Timers.Clear(call);
            if (_calls.Remove(call.Serial) && call.IsWatch) _watches--;
            call.Cancellation.Dispose();
            _onCallEnded();
            return call;
        }
    }
}
