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
    /// A transfer puts a ticket in the destination, swaps the item for a parcel in the source, swaps the ticket for the item,
    /// and deletes the parcel. Anyone may do the last two steps, however often and however late, because there is only one
    /// ticket. A transfer that is canceled is in the same state as one that is <see cref="TransferFailure.Interrupted"/>.
    /// </remarks>
    public static class TransferExtensions
    {
        /// <summary>Moves a key's value to another partition, under a new key if one is given. It arrives without its expiry.</summary>
        /// <exception cref="TransferException">Its reason says where the item is.</exception>
        public static async Task TransferAsync(
            this Partition source, Bytes key, Partition destination, Bytes? newKey = null, CancellationToken cancellationToken = default)
        {
            newKey = newKey?.Copy();
            Item item = await BeforeLeaving(source.GetAsync(key, cancellationToken)).ConfigureAwait(false);
            if (item == null) throw new TransferException(TransferFailure.Missing);
            Transfer transfer = await source.BeginTransferAsync(item, destination, newKey, cancellationToken).ConfigureAwait(false);
            await transfer.FinishAsync(null, cancellationToken).ConfigureAwait(false);
        }

        /// <summary>The first half of <see cref="TransferAsync"/>, for an item that leaves only if it is as it was read.</summary>
        /// <exception cref="TransferException">Its reason says where the item is.</exception>
        public static async Task<Transfer> BeginTransferAsync(
            this Partition source, Item item, Partition destination, Bytes? newKey = null, CancellationToken cancellationToken = default)
        {
            if (item == null) throw new ArgumentNullException(nameof(item));
            if (destination == null) throw new ArgumentNullException(nameof(destination));
            string id = source.Client.NewRequestId();
            Bytes key = newKey?.Copy() ?? item.Key;

            byte[] ticket = Record.Encode(source, item.Key, version: item.Version);
            Transaction expect = new Transaction().IfAbsent(key).Put(Transfer.Tickets + id, ticket);
            WriteResult expected = await BeforeLeaving(destination.TransactAsync(expect, null, cancellationToken)).ConfigureAwait(false);
            if (!expected.Applied) throw new TransferException(TransferFailure.Occupied);

            byte[] parcel = Record.Encode(destination, key, value: item.Value);
            Transaction depart = new Transaction()
                .IfExists(item.Key).IfVersion(item.Key, Compare.Equal, item.Version)
                .Delete(item.Key).Put(Transfer.Parcels + id, parcel);
            var stayed = new TransferException(TransferFailure.Missing);
            try
            {
                WriteResult departed = await source.TransactAsync(depart, null, cancellationToken).ConfigureAwait(false);
                if (departed.Applied) return new Transfer(id, source, destination, key, item.Value);
            }
            catch (EdgewardException failure)
            {
                // If the item may yet leave, its ticket must stay.
                if (failure.Fate == Fate.Unknown) throw new TransferException(TransferFailure.Interrupted, failure);
                stayed = new TransferException(TransferFailure.NotBegun, failure);
            }

            try
            {
                await destination.DeleteAsync(Transfer.Tickets + id, null, cancellationToken).ConfigureAwait(false);
            }
            catch (EdgewardException)
            {
                // An unused ticket is harmless, and a sweep removes it.
            }
            throw stayed;
        }

        /// <summary>Lists the transfers that have left this partition, and that nobody has seen to the end.</summary>
        public static async Task<IReadOnlyList<Transfer>> GetUnfinishedTransfersAsync(this Partition source, CancellationToken cancellationToken = default)
        {
            List<Record> parcels = await ReadRecordsAsync(source, Transfer.Parcels, cancellationToken).ConfigureAwait(false);
            return parcels.ConvertAll(parcel => new Transfer(parcel.Id, source, parcel.OtherEnd, parcel.Key, parcel.Value));
        }

        /// <summary>Removes the tickets of items that can no longer leave their sources, and counts them.</summary>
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
                if (!await Transfer.UnlessFinished(LacksAsync(source, Transfer.Parcels + ticket.Id, cancellationToken)).ConfigureAwait(false)) continue;
                await destination.DeleteAsync(Transfer.Tickets + ticket.Id, null, cancellationToken).ConfigureAwait(false);
                swept++;
            }
            return swept;
        }

        private static async Task<bool> LacksAsync(Partition partition, string key, CancellationToken cancellationToken) =>
            await partition.GetAsync(key, cancellationToken).ConfigureAwait(false) == null;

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
            }

            public string Id { get; }

            public Partition OtherEnd { get; }

            public Bytes Key { get; }

            public Bytes Value { get; }

            public long Version { get; }

            public static byte[] Encode(Partition otherEnd, Bytes key, Bytes? value = null, long? version = null) =>
                TransferRecordMessage.Encode(new ProtoWriter(), otherEnd.Keyspace, otherEnd.Name, key, value, version).ToArray();
        }
    }
}
