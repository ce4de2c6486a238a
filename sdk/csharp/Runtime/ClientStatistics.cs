namespace Edgeward
{
    /// <summary>What a client has done since it connected.</summary>
    public sealed class ClientStatistics
    {
        internal ClientStatistics()
        {
        }

        /// <summary>Calls started.</summary>
        public long Calls { get; internal set; }

        /// <summary>Attempts made because an earlier one failed, or its node was lost.</summary>
        public long Retries { get; internal set; }

        /// <summary>Attempts made around a node that was late.</summary>
        public long Hedges { get; internal set; }

        /// <summary>Attempts that a node refused as overload, and calls for which it had no room.</summary>
        public long Overloads { get; internal set; }

        /// <summary>Times that a node went silent.</summary>
        public long Silences { get; internal set; }

        internal ClientStatistics Copy() => (ClientStatistics)MemberwiseClone();
    }
}
