namespace Edgeward.Wire
{
    /// <summary>What a <c>ReplyBatch</c> says besides its replies.</summary>
    internal struct ReplyBatch
    {
        public ReplyBatch(ProtoReader message)
        {
            var batch = new ReplyBatchMessage(message);
            CatalogVersion = batch.CatalogVersion;
            Avoid = batch.Avoid;
            Pong = batch.Pong;
            CallLimit = batch.CallLimit < 0 ? long.MaxValue : batch.CallLimit;
            DestinationLimit = batch.DestinationLimit;
            MaxWaitMs = batch.MaxWaitMs;
            Slow = batch.Slow;
            CutOff = batch.CutOff;
            Receiving = batch.Receiving;
            MinTimeMs = batch.MinTimeMs;
            Error = batch.Error.HasValue ? Responses.ReadFailure(batch.Error.Value) : null;
        }

        public long CatalogVersion { get; }

        public bool Avoid { get; }

        public bool Pong { get; }

        public long CallLimit { get; }

        public int DestinationLimit { get; }

        public int MaxWaitMs { get; }

        public bool Slow { get; }

        public bool CutOff { get; }

        /// <summary>Whether a batch is on its way to the node, slowly.</summary>
        public bool Receiving { get; }

        public int MinTimeMs { get; }

        /// <summary>Why the socket is ending, or null.</summary>
        public Failure Error { get; }
    }
}
