using System;
using System.Threading;
using System.Threading.Tasks;

namespace Edgeward
{
    /// <summary>An item that was put in a parcel, and that may not have arrived yet.</summary>
    public sealed class Transfer
    {
        internal const string Parcels = "~transfer/held/";
        internal const string Receipts = "~transfer/done/";

        /// <summary>A transfer that was stored before level 4 has such a parcel, and a ticket in its destination.</summary>
        internal const string TicketedParcels = "~transfer/out/";
        internal const string Tickets = "~transfer/in/";

        private const string Delivered = "delivered";
        private const string Returned = "returned";
        private static readonly TimeSpan ReceiptLife = TimeSpan.FromMinutes(10);

        internal Transfer(string id, Partition source, Bytes? sourceKey, Partition destination, Bytes key, Bytes value)
        {
            Id = id;
            Source = source;
            SourceKey = sourceKey;
            Destination = destination;
            Key = key;
            Value = value;
        }

        /// <summary>What names its parcel.</summary>
        public string Id { get; }

        /// <summary>The partition that has its parcel.</summary>
        public Partition Source { get; }

        /// <summary>The key that the item had. A parcel that has a ticket does not say.</summary>
        public Bytes? SourceKey { get; }

        /// <summary>The partition that the item is going to.</summary>
        public Partition Destination { get; }

        /// <summary>The key that the item will have.</summary>
        public Bytes Key { get; }

        /// <summary>The item's value.</summary>
        public Bytes Value { get; }

        /// <summary>Delivers the item, under another key if one is given, unless somebody has. It is safe to repeat and to race.</summary>
        /// <exception cref="TransferException">
        /// Its reason says where the item is. Ten minutes after somebody else has finished, or once the source is gone, it can only
        /// be <see cref="TransferFailure.Interrupted"/>.
        /// </exception>
        public async Task FinishAsync(Bytes? newKey = null, CancellationToken cancellationToken = default)
        {
            Bytes key = newKey ?? Key;
            try
            {
                await (SourceKey.HasValue ? DeliverAsync(key, cancellationToken) : RedeemAsync(key, cancellationToken)).ConfigureAwait(false);
            }
            catch (EdgewardException failure)
            {
                throw new TransferException(TransferFailure.Interrupted, failure);
            }
        }

        /// <summary>Gives nothing for a call that names a partition which has finished.</summary>
        internal static async Task<T> UnlessFinished<T>(Task<T> call)
        {
            try
            {
                return await call.ConfigureAwait(false);
            }
            catch (EdgewardException failure) when (failure.Reason == ErrorReason.Finished)
            {
                return default(T);
            }
        }

        private async Task DeliverAsync(Bytes key, CancellationToken cancellationToken)
        {
            WriteResult unpacked = null;
            try
            {
                unpacked = await UnpackAsync(Destination, key, Delivered, cancellationToken).ConfigureAwait(false);
            }
            catch (EdgewardException failure) when (failure.Reason == ErrorReason.Finished || failure.Reason == ErrorReason.NoSuchKeyspace)
            {
                // The item goes back.
            }
            if (unpacked?.Applied == true) return;

            // If it is the source that is gone, this fails too.
            if (unpacked == null) await UnpackAsync(Source, SourceKey.Value, Returned, cancellationToken).ConfigureAwait(false);

            // The failed condition does not tell, since a key in use may be this item's. The receipt is read second, as it
            // replaces the parcel.
            if (await Source.GetAsync(Parcels + Id, cancellationToken).ConfigureAwait(false) != null)
            {
                throw new TransferException(unpacked == null ? TransferFailure.DestinationFinished : TransferFailure.Blocked);
            }
            Item receipt = await Source.GetAsync(Receipts + Id, cancellationToken).ConfigureAwait(false)
                ?? throw new Failure(ErrorReason.RequestIdExpired, Fate.Unknown, "the source has neither the parcel nor its receipt").ToException();
            if (receipt.Value.ToString() != Delivered) throw new TransferException(TransferFailure.DestinationFinished);
        }

        /// <summary>Swaps the parcel for a receipt and the item, if the parcel is there and the key is free.</summary>
        private Task<WriteResult> UnpackAsync(Partition to, Bytes key, string says, CancellationToken cancellationToken)
        {
            Transaction leave = new Transaction().IfExists(Parcels + Id).Delete(Parcels + Id).Put(Receipts + Id, says, ReceiptLife);
            return Source.TradeWithAsync(leave, to, it => it.IfAbsent(key).Put(key, Value), cancellationToken);
        }

        /// <summary>Swaps the one ticket for the item, and then deletes the parcel, which is an empty wrapper without it.</summary>
        private async Task RedeemAsync(Bytes key, CancellationToken cancellationToken)
        {
            Transaction arrive = new Transaction().IfExists(Tickets + Id).IfAbsent(key).Delete(Tickets + Id).Put(key, Value);
            WriteResult arrived = await UnlessFinished(Destination.TransactAsync(arrive, null, cancellationToken)).ConfigureAwait(false);
            if (arrived?.FailedCondition == 1) throw new TransferException(TransferFailure.Blocked);

            // The parcel goes even if the destination has finished. Somebody else may have delivered the item before
            // that, so giving it back could double it.
            await UnlessFinished(Source.DeleteAsync(TicketedParcels + Id, null, cancellationToken)).ConfigureAwait(false);
            if (arrived == null) throw new TransferException(TransferFailure.DestinationFinished);
        }
    }
}
