using System;

namespace Edgeward.Dispatch
{
    /// <summary>Allows retries and hedges in proportion to successes, so that they cannot feed on themselves.</summary>
    internal sealed class RetryBudget
    {
        // How many tokens each kind of extra attempt must leave for those that are needed more.
        public const int FirstRetryReserve = 0;
        public const int LaterRetryReserve = 1000;
        public const int OverdueHedgeReserve = 1000;
        public const int StallHedgeReserve = 1800;

        private const double Capacity = 2000;
        private const double PerSuccess = 0.2;
        private const double PerMs = 0.1;

        private double _tokens = Capacity;
        private double _refilledAt;

        /// <summary>A retry that succeeds gives its token back, so that a backlog drains soon after an outage.</summary>
        public void OnSuccess(bool wasRetried) => _tokens = Math.Min(_tokens + PerSuccess + (wasRetried ? 1 : 0), Capacity);

        public void OnTick(double now)
        {
            _tokens = Math.Min(_tokens + (now - _refilledAt) * PerMs, Capacity);
            _refilledAt = now;
        }

        public bool TrySpend(int reserve)
        {
            if (_tokens < reserve + 1) return false;
            _tokens--;
            return true;
        }
    }
}
