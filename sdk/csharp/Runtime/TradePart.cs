// One partition's share of a trade.

namespace Edgeward
{
    /// <summary>What <see cref="EdgewardClient.TradeAsync"/> does in one partition.</summary>
    public struct TradePart
    {
        /// <summary>Has the trade run this transaction in this partition.</summary>
        public TradePart(Partition partition, Transaction transaction, bool decides = false)
        {
            Decides = decides;
            Partition = partition;
            Transaction = transaction;
        }

        /// <summary>Where.</summary>
        public Partition Partition { get; }

        /// <summary>Its conditions and actions there.</summary>
        public Transaction Transaction { get; }

        /// <summary>Whether its partition decides the trade and keeps its outcome. A busy one serves most trades so.</summary>
        public bool Decides { get; }
    }
}
