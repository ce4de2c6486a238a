using System;

namespace Edgeward.Dispatch
{
    /// <summary>How bad an unanswered ping looks. Each follows the one before.</summary>
    internal enum Suspicion
    {
        None,
        Stalled,
        Silent,
        Dead,
    }

    /// <summary>What depends on a stream, which decides how closely it is followed.</summary>
    internal enum Stake
    {
        Calls,
        Recovery,
        Watches,
        Nothing,
    }

    /// <summary>What has come from a node: part of a batch, a whole one, or a whole one with a pong.</summary>
    internal enum Heard
    {
        Part,
        Batch,
        Pong,
    }

    /// <summary>Tells a silent node from a slow call. A call may rightly take long, so only an unanswered ping counts.</summary>
    internal sealed class Keepalive
    {
        private const double StallSlackMs = 4;
        private const double SilenceMs = 120;
        private const double DeathMs = 2000;
        private const double StarvedForMs = 5000;
        private const double QuietInMessageMs = 100;
        private const double QuietWithCallsMs = 30;
        private const double QuietInRecoveryMs = 200;
        private const double LeastQuietWithWatchesMs = 200;
        private const double MostQuietWithWatchesMs = 5000;
        private const double LeastQuietWhenIdleMs = 2000;
        private const double MostQuietWhenIdleMs = 16000;

        /// <summary>Each batch leaves this much of a longer gap before it.</summary>
        private const double Fade = 0.75;

        /// <summary>On a slow link, or while most nodes are starved, each gets this much longer before it is silent or dead.</summary>
        private const double ExtraMs = 3000;

        /// <summary>A message that takes this much longer than a round trip to arrive shows that the link is slow.</summary>
        private const double SlowMessageMs = 20;

        /// <summary>A ping waits behind whatever was sent before it. This allows for a link of 10 MB/s.</summary>
        private const double MsPerByte = 1e-4;

        private double _pingDueAt;
        private double _lastBatchAt;
        private double _recentGapMs;

        /// <summary>When the oldest ping without a pong was sent.</summary>
        private double? _pingedAt;

        /// <summary>When the ping was sent after which nothing at all was heard.</summary>
        private double? _unheardSince;

        /// <summary>Whether a neighbour has found the node down since then.</summary>
        private bool _isSaidDown;
        private double _excusedMs;
        private long _unheardBytes;
        private double _starvedUntil = double.NegativeInfinity;

        /// <summary>When the message that is still arriving was first heard.</summary>
        private double? _messageSince;

        /// <summary>The first ping is due at once, to measure the round trip that the guess stands in for.</summary>
        public Keepalive(double now, double guessedRoundTripMs)
        {
            _pingDueAt = _lastBatchAt = now;
            RoundTripMs = guessedRoundTripMs;
        }

        public double RoundTripMs { get; private set; }

        public Suspicion Suspicion { get; private set; }

        /// <summary>How long what has been sent since the node last spoke may take to reach it.</summary>
        public double UploadMs => _unheardBytes * MsPerByte;

        public bool IsStarved(double now) => now < _starvedUntil;

        public bool IsPongLate(double now) => now - _pingedAt >= RoundTripMs + SilenceMs;

        public bool IsInSlowMessage(double now) => now - _messageSince >= RoundTripMs + SlowMessageMs;

        public void OnSent(double now, int bytes, Stake stake)
        {
            _unheardBytes += bytes;
            _pingDueAt = Math.Min(_pingDueAt, now + QuietMs(stake, Heard.Batch));
        }

        public void OnHeard(double now, Heard heard, Stake stake)
        {
            _messageSince = heard == Heard.Part ? _messageSince ?? now : (double?)null;
            if (heard == Heard.Pong && _pingedAt.HasValue)
            {
                // One long stall must not blunt the detector for the next.
                double sample = Math.Min(now - _pingedAt.Value, 4 * RoundTripMs + StallSlackMs);
                RoundTripMs += (sample - RoundTripMs) / 4;
                _pingedAt = null;
            }
            if (OverdueMs(now) >= SilenceMs) _starvedUntil = now + StarvedForMs;
            if (heard != Heard.Part)
            {
                _recentGapMs = Math.Max(now - _lastBatchAt, Fade * _recentGapMs);
                _lastBatchAt = now;
            }
            _pingDueAt = now + QuietMs(stake, heard);
            _unheardSince = null;
            _isSaidDown = false;
            _unheardBytes = 0;
            Suspicion = Suspicion.None;
        }

        /// <summary>Shortens the wait for a pong that is owed.</summary>
        public void OnSaidDown() => _isSaidDown = _unheardSince.HasValue;

        /// <summary>Says whether to send a ping now, and takes it as sent.</summary>
        public bool TakePing(double now)
        {
            if (_unheardSince.HasValue || now < _pingDueAt) return false;
            _pingedAt = _pingedAt ?? now;
            _unheardSince = now;
            _excusedMs = UploadMs;
            return true;
        }

        /// <summary>Returns whether the suspicion has grown. The client's own pause is not held against the node.</summary>
        public bool Judge(double now, double ownPauseMs, bool isLenient)
        {
            if (!_unheardSince.HasValue) return false;
            _excusedMs += Math.Min(ownPauseMs, now - _unheardSince.Value);
            double overdueMs = OverdueMs(now);
            double extraMs = isLenient ? ExtraMs : 0;
            double stallMs = StallSlackMs + RoundTripMs / 2;
            double silenceMs = _isSaidDown ? Math.Min(stallMs, SilenceMs) : SilenceMs;
            Suspicion suspicion =
                overdueMs >= DeathMs + extraMs ? Suspicion.Dead :
                overdueMs >= silenceMs + extraMs ? Suspicion.Silent :
                overdueMs >= stallMs ? Suspicion.Stalled :
                Suspicion.None;
            if (suspicion <= Suspicion) return false;
            Suspicion = suspicion;
            return true;
        }

        private double OverdueMs(double now) => _unheardSince.HasValue ? now - _unheardSince.Value - _excusedMs - RoundTripMs : 0;

        private double QuietMs(Stake stake, Heard after)
        {
            if (after == Heard.Part) return QuietInMessageMs;
            if (stake == Stake.Calls && after == Heard.Pong) return QuietWithCallsMs;
            switch (stake)
            {
                // A write in the zone takes two round trips and a sync.
                case Stake.Calls: return Math.Min(2 * RoundTripMs + StallSlackMs, QuietWithCallsMs);
                case Stake.Recovery: return QuietInRecoveryMs;
                case Stake.Watches: return TwiceTheRecentGapMs(LeastQuietWithWatchesMs, MostQuietWithWatchesMs);
                default: return TwiceTheRecentGapMs(LeastQuietWhenIdleMs, MostQuietWhenIdleMs);
            }
        }

        /// <summary>So a player's device sends little while nothing happens.</summary>
        private double TwiceTheRecentGapMs(double least, double most) => Math.Min(Math.Max(2 * _recentGapMs, least), most);
    }
}
