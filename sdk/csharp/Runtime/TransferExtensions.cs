using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Edgeward.Wire;

namespace Edgeward
{
    /// <summary>Moves items between partitions exactly once, as docs/reference/transfers.md specifies for every SDK.</summary>
    /// <remarks>
    /// An item is always in exactly one partition, and leaves it only by a trade. Between the two halves of a transfer it waits
    /// in its source, in a parcel. The trade that delivers it uses the parcel up, so anyone may try that, however often and
    /// however late. A transfer that is canceled is in the same state as one that is <see cref="TransferFailure.Interrupted"/>.
    /// </remarks>
    public static class TransferExtensions
    {
        /// <summary>Moves a key's value to another partition by one trade, under a new key if one is given. It arrives without its expiry.</summary>
        /// <exception cref="TransferException">Its reason says where the item is.</exception>
        public static async Task TransferAsync(
            this Partition source, Bytes key, Partition destination, Bytes? newKey = null, CancellationToken cancellationToken = default)
        {
            if (destination == null) throw new ArgumentNullException(nameof(destination));
            newKey = newKey?.Copy();
            Item item = await BeforeLeaving(source.GetAsync(key, cancellationToken)).ConfigureAwait(false);
            if (item == null) throw new TransferException(TransferFailure.Missing);
            Bytes to = newKey ?? item.Key;
            Task<WriteResult> trade = source.TradeWithAsync(Take(item), destination, it => it.IfAbsent(to).Put(to, item.Value), cancellationToken);
            await SendAsync(trade, ownConditions: 2).ConfigureAwait(false);
        }

        /// <summary>Puts an item in a parcel, if it is as it was read. Anyone can then finish the transfer.</summary>
        /// <exception cref="TransferException">Its reason says where the item is.</exception>
        public static async Task<Transfer> BeginTransferAsync(
            this Partition source, Item item, Partition destination, Bytes? newKey = null, CancellationToken cancellationToken = default)
        {
            if (item == null) throw new ArgumentNullException(nameof(item));
            if (destination == null) throw new ArgumentNullException(nameof(destination));
            string id = source.Client.NewRequestId();
            Bytes key = newKey?.Copy() ?? item.Key;
            byte[] parcel = TransferRecordMessage.Encode(
                new ProtoWriter(), destination.Keyspace, destination.Name, key, item.Value, sourceKeyspace: source.Keyspace, sourceKey: item.Key).ToArray();

            // It is a trade, and no smaller than the one that will deliver. So what would refuse that refuses this.
            Transaction pack = Take(item).IfAbsent(Transfer.Parcels + id).IfAbsent(Transfer.Receipts + id).Put(Transfer.Parcels + id, parcel);
            await SendAsync(source.TradeWithAsync(pack, destination, it => it.IfAbsent(key), cancellationToken), ownConditions: 4).ConfigureAwait(false);
            return new Transfer(id, source, item.Key, destination, key, item.Value);
        }

        /// <summary>Lists the transfers whose parcels are in this partition.</summary>
        public static async Task<IReadOnlyList<Transfer>> GetUnfinishedTransfersAsync(this Partition source, CancellationToken cancellationToken = default)
        {
            List<Record> parcels = await ReadRecordsAsync(source, Transfer.TicketedParcels, cancellationToken).ConfigureAwait(false);
            parcels.AddRange(await ReadRecordsAsync(source, Transfer.Parcels, cancellationToken).ConfigureAwait(false));
            return parcels.ConvertAll(parcel => TransferOf(source, parcel));
        }

        /// <summary>Removes the unused tickets that callers left below level 4, and counts them.</summary>
        public static async Task<int> SweepTicketsAsync(this Partition destination, CancellationToken cancellationToken = default)
        {
            int swept = 0;
            foreach (Record ticket in await ReadRecordsAsync(destination, Transfer.Tickets, cancellationToken).ConfigureAwait(false))
            {
                // The order matters: once the version is gone no parcel can appear, as the version never comes back.
                Partition source = ticket.OtherEnd;
                Item item = await Transfer.UnlessFinished(source.GetAsync(ticket.Key, cancellationToken)).ConfigureAwait(false);
                if (item?.Version == ticket.Version) continue;

                // A source that has finished may have had the parcel, and its reader can still deliver it.
                if (!await Transfer.UnlessFinished(LacksAsync(source, Transfer.TicketedParcels + ticket.Id, cancellationToken)).ConfigureAwait(false)) continue;
                await destination.DeleteAsync(Transfer.Tickets + ticket.Id, null, cancellationToken).ConfigureAwait(false);
                swept++;
            }
            return swept;
        }

        private static async Task<bool> LacksAsync(Partition partition, string key, CancellationToken cancellationToken) =>
            await partition.GetAsync(key, cancellationToken).ConfigureAwait(false) == null;

        private static Transfer TransferOf(Partition source, Record parcel)
        {
            Partition named = parcel.OtherEnd;
            if (parcel.SourceKey.Length == 0) return new Transfer(parcel.Id, source, null, named, parcel.Key, parcel.Value);

            // A parcel that was copied to another keyspace must not deliver a second item outside the copy.
            if (parcel.SourceKeyspace != source.Keyspace)
            {
                if (named.Keyspace != parcel.SourceKeyspace) return new Transfer(parcel.Id, source, parcel.SourceKey, source, parcel.SourceKey, parcel.Value);
                named = source.Sibling(source.Keyspace, named.Name);
            }
            return new Transfer(parcel.Id, source, parcel.SourceKey, named, parcel.Key, parcel.Value);
        }

        /// <summary>Deletes an item, if it is as it was read.</summary>
        private static Transaction Take(Item item) =>
            new Transaction().IfExists(item.Key).IfVersion(item.Key, Compare.Equal, item.Version).Delete(item.Key);

        /// <summary>Awaits the trade that takes an item from its key.</summary>
        private static async Task SendAsync(Task<WriteResult> trade, int ownConditions)
        {
            WriteResult sent;
            try
            {
                sent = await trade.ConfigureAwait(false);
            }
            catch (EdgewardException failure)
            {
                throw new TransferException(failure.Fate == Fate.Unknown ? TransferFailure.Interrupted : TransferFailure.NotBegun, failure);
            }
            if (!sent.Applied) throw new TransferException(sent.FailedCondition < ownConditions ? TransferFailure.Missing : TransferFailure.Occupied);
        }

        private static async Task<T> BeforeLeaving<T>(Task<T> call)
        {
            try
            {
                return await call.ConfigureAwait(false);
            }
            catch (EdgewardException failure)
            {
                throw new TransferException(TransferFailure.NotBegun, failure);
            }
        }

        private static async Task<List<Record>> ReadRecordsAsync(Partition partition, string prefix, CancellationToken cancellationToken)
        {
            IReadOnlyList<Item> items = await partition.ScanAsync(KeyRange.Prefix(prefix), cancellationToken: cancellationToken).ConfigureAwait(false);
            try
            {
                return items.Select(item => new Record(partition, item.Key.ToString().Substring(prefix.Length), item.Value)).ToList();
            }
            catch (InvalidDataException)
            {
                throw new Failure(ErrorReason.Malformed, Fate.Refused, $"a key under {prefix} in {partition} is not a transfer's record").ToException();
            }
        }

        /// <summary>A ticket or a parcel: the <c>TransferRecord</c> of edgeward.proto.</summary>
        private sealed class Record
        {
            public Record(Partition holder, string id, Bytes encoded)
            {
                var fields = new TransferRecordMessage(new ProtoReader(encoded.Array, 0, encoded.Length));
                Id = id;
                OtherEnd = holder.Sibling(fields.Keyspace, fields.Partition);
                Key = fields.Key;
                Value = fields.Value;
                Version = fields.Version;
                SourceKeyspace = fields.SourceKeyspace;
                SourceKey = fields.SourceKey;
            }

            public string Id { get; }

            public Partition OtherEnd { get; }

            public Bytes Key { get; }

            public Bytes Value { get; }

            public long Version { get; }

            public string SourceKeyspace { get; }

            public Bytes SourceKey { get; }
        }
    }
}
