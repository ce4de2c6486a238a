using System.Threading;
using System.Threading.Tasks;

namespace Edgeward
{
    /// <summary>An item that has left its source, and that may not have arrived yet.</summary>
    public sealed class Transfer
    {
        internal const string Parcels = "~transfer/out/";
        internal const string Tickets = "~transfer/in/";

        internal Transfer(string id, Partition source, Partition destination, Bytes key, Bytes value)
        {
            Id = id;
            Source = source;
            Destination = destination;
            Key = key;
            Value = value;
        }

        /// <summary>What names its ticket and its parcel.</summary>
        public string Id { get; }

        /// <summary>The partition that the item has left.</summary>
        public Partition Source { get; }

        /// <summary>The partition that the item is going to.</summary>
        public Partition Destination { get; }

        /// <summary>The key that the item will have.</summary>
        public Bytes Key { get; }

        /// <summary>The item's value.</summary>
        public Bytes Value { get; }

        /// <summary>Delivers the item, under another key if one is given, unless somebody has. It is safe to repeat and to race.</summary>
        /// <exception cref="TransferException">Its reason says where the item is.</exception>
        public async Task FinishAsync(Bytes? newKey = null, CancellationToken cancellationToken = default)
        {
            Bytes key = newKey ?? Key, ticket = Tickets + Id;
            Transaction arrive = new Transaction().IfExists(ticket).IfAbsent(key).Delete(ticket).Put(key, Value);
            WriteResult arrived;
            try
            {
                arrived = await UnlessFinished(Destination.TransactAsync(arrive, null, cancellationToken)).ConfigureAwait(false);
                if (arrived?.FailedCondition == 1) throw new TransferException(TransferFailure.Blocked);

                // The parcel goes even if the destination has finished. Somebody else may have delivered the item before
                // that, so giving it back could double it.
                await UnlessFinished(Source.DeleteAsync(Parcels + Id, null, cancellationToken)).ConfigureAwait(false);
            }
            catch (EdgewardException failure)
            {
                throw new TransferException(TransferFailure.Interrupted, failure);
            }
            if (arrived == null) throw new TransferException(TransferFailure.DestinationFinished);
        }

        /// <summary>A partition that has finished holds no ticket and no parcel, and never will.</summary>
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
    }
}
