using System;

namespace Edgeward
{
    /// <summary>Why a transfer did not finish, which also says where its item is.</summary>
    public enum TransferFailure
    {
        /// <summary>The item is not in the source, or changed while the transfer began. Nothing was moved.</summary>
        Missing,

        /// <summary>The destination's key is in use. Nothing was moved.</summary>
        Occupied,

        /// <summary>A call failed before the item left. Nothing was moved.</summary>
        NotBegun,

        /// <summary>The destination's key came into use. The item waits among the source's unfinished transfers.</summary>
        Blocked,

        /// <summary>A call failed. The item is in the source, among its unfinished transfers, or in the destination.</summary>
        Interrupted,

        /// <summary>The destination has finished. The item is back at its old key, or among the unfinished transfers while that is in use.</summary>
        DestinationFinished,
    }

    /// <summary>A transfer did not finish. If a call failed, the inner exception is that call's.</summary>
    public sealed class TransferException : Exception
    {
        internal TransferException(TransferFailure reason, EdgewardException cause = null)
            : base(Describe(reason) + (cause == null ? "" : ": " + cause.Message), cause)
        {
            Reason = reason;
        }

        /// <summary>Why it did not finish, and where the item is.</summary>
        public TransferFailure Reason { get; }

        private static string Describe(TransferFailure reason)
        {
            switch (reason)
            {
                case TransferFailure.Missing: return "the item is not in the source, or changed while the transfer began";
                case TransferFailure.Occupied: return "the destination's key is in use";
                case TransferFailure.NotBegun: return "the transfer did not begin";
                case TransferFailure.Blocked: return "the destination's key came into use: free it, or finish the transfer with another";
                case TransferFailure.DestinationFinished: return "the destination has finished, and takes no item";
                default: return "the transfer was interrupted, so finish the source's unfinished transfers";
            }
        }
    }
}
