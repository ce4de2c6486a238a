namespace Edgeward.Wire
{
    /// <summary>What a <c>ReplyBatch</c> says besides its replies.</summary>
    internal struct ReplyBatch
    {
        public const int ReplyField = 1;

        public ReplyBatch(ProtoReader batch) : this()
        {
            while (batch.MoveNext())
            {
                switch (batch.Field)
                {
                    case 2: CatalogVersion = batch.Integer; break;
                    case 3: Avoid = batch.Boolean; break;
                    case 4: Pong = batch.Boolean; break;
                    case 5: CallLimit = batch.Integer < 0 ? long.MaxValue : batch.Integer; break;
                    case 6: MaxWaitMs = batch.Int32; break;
                    case 7: Slow = batch.Boolean; break;
                    case 8: Receiving = batch.Boolean; break;
                    case 9: MinTimeMs = batch.Int32; break;
                    case 15: Error = Responses.ReadFailure(batch.Message()); break;
                }
            }
        }

        public long CatalogVersion { get; }

        public bool Avoid { get; }

        public bool Pong { get; }

        public long CallLimit { get; }

        public int MaxWaitMs { get; }

        public bool Slow { get; }

        /// <summary>Whether a batch is on its way to the node, slowly.</summary>
        public bool Receiving { get; }

        public int MinTimeMs { get; }

        /// <summary>Why the socket is ending, or null.</summary>
        public Failure Error { get; }
    }
}
