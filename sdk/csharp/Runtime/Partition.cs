using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Edgeward.Dispatch;
using Edgeward.Wire;
using RequestType = Edgeward.Wire.CallMessage.RequestCase;

namespace Edgeward
{
    /// <summary>An ordered map of keys to versioned values. It is linearizable, wherever it is led.</summary>
    /// <remarks>
    /// A call that fails throws <see cref="EdgewardException"/>. Every write takes an optional request ID, with which it repeats
    /// a write whose fate was unknown. If a write with a request ID fails, its fate is unknown, unless the write itself was rejected.
    /// </remarks>
    public sealed class Partition
    {
        private const int LargestPage = 1000;

        private readonly Route _route;
        private readonly TimeSpan _timeout;

        internal Partition(EdgewardClient client, Route route, TimeSpan timeout)
        {
            Client = client;
            _route = route;
            _timeout = timeout;
        }

        /// <summary>The keyspace that holds it.</summary>
        public string Keyspace => _route.Keyspace;

        /// <summary>Its name.</summary>
        public Bytes Name => _route.Name;

        internal EdgewardClient Client { get; }

        /// <summary>The same partition, with another limit on how long each call may take, retries included.</summary>
        public Partition WithTimeout(TimeSpan timeout) => new Partition(Client, _route, Durations.CheckTimeout(timeout, nameof(timeout)));

        /// <summary>Reads whose answers may lack the writes that were acknowledged within this time before the call.</summary>
        public NearbyReader WithMaxAge(TimeSpan maxAge) => new NearbyReader(this, default).WithMaxAge(maxAge);

        /// <summary>Reads that take any answer with this version or a later one, such as that of the caller's last write, whatever its age.</summary>
        public NearbyReader WithAtLeast(long version) => new NearbyReader(this, default).WithAtLeast(version);

        /// <summary>Reads one key, and returns null if it is absent. A partition that does not exist reads as empty.</summary>
        public Task<Item> GetAsync(Bytes key, CancellationToken cancellationToken = default) =>
            CallAsync(RequestType.Get, GetRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name, key), null, Responses.Item, cancellationToken);

        /// <summary>Like <see cref="GetAsync"/>, but also returns the version of the partition that was read.</summary>
        public Task<Lookup> LookUpAsync(Bytes key, CancellationToken cancellationToken = default) =>
            LookUpWithinAsync(default, key, cancellationToken);

        internal Task<Lookup> LookUpWithinAsync(Bounds bounds, Bytes key, CancellationToken cancellationToken) =>
            CallAsync(
                RequestType.Get, GetRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name, key, bounds.MaxAgeMs, bounds.AtLeast),
                null, Responses.Lookup, cancellationToken);

        /// <summary>Reads one page of a range, from its lowest key up or, in reverse, from its highest down.</summary>
        public Task<Page> ScanPageAsync(KeyRange range, int limit = 100, bool reverse = false, CancellationToken cancellationToken = default) =>
            ScanPageWithinAsync(default, range, limit, reverse, cancellationToken);

        internal Task<Page> ScanPageWithinAsync(Bounds bounds, KeyRange range, int limit, bool reverse, CancellationToken cancellationToken)
        {
            if (limit <= 0) throw new ArgumentOutOfRangeException(nameof(limit));
            return PageAsync(bounds, range.Copy(), limit, reverse, isPatient: false, cancellationToken);
        }

        /// <summary>Reads a range up to a limit, in as many pages as that takes. Writes may come between the pages.</summary>
        public Task<IReadOnlyList<Item>> ScanAsync(
            KeyRange range, int limit = int.MaxValue, bool reverse = false, CancellationToken cancellationToken = default) =>
            ScanWithinAsync(default, range, limit, reverse, cancellationToken);

        internal async Task<IReadOnlyList<Item>> ScanWithinAsync(Bounds bounds, KeyRange range, int limit, bool reverse, CancellationToken cancellationToken)
        {
            var items = new List<Item>();
            for (KeyRange? rest = range; rest.HasValue && items.Count < limit;)
            {
                int wanted = Math.Min(limit - items.Count, LargestPage);
                Page page = await ScanPageWithinAsync(bounds, rest.Value, wanted, reverse, cancellationToken).ConfigureAwait(false);
                items.AddRange(page.Items);
                if (bounds.AreAny) bounds = new Bounds(bounds.MaxAgeMs, page.Version);
                rest = page.Rest;
            }
            return items;
        }

        /// <summary>Counts the keys of a range, at about the cost of two gets however many there are.</summary>
        public Task<long> CountAsync(KeyRange range, CancellationToken cancellationToken = default) =>
            CountWithinAsync(default, range, cancellationToken);

        internal Task<long> CountWithinAsync(Bounds bounds, KeyRange range, CancellationToken cancellationToken) =>
            CallAsync(
                RequestType.Count,
                CountRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name, range.Start, range.End, range.KeyPrefix, bounds.MaxAgeMs, bounds.AtLeast),
                null, Responses.Count, cancellationToken);

        /// <summary>Sets one key, and returns the partition's new version. With a time to live, the key is removed that much later.</summary>
        public Task<long> PutAsync(Bytes key, Bytes value, TimeSpan? timeToLive = null, string requestId = null, CancellationToken cancellationToken = default)
        {
            WriteId id = Client.Identify(requestId);
            long? ttlMs = Durations.ToMilliseconds(timeToLive, nameof(timeToLive));
            ProtoWriter request = PutRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name, (Bytes)id.Text, key, value, ttlMs);
            return CallAsync(RequestType.Put, request, id, Responses.Version, cancellationToken);
        }

        /// <summary>Removes one key, and returns whether it was there.</summary>
        public Task<bool> DeleteAsync(Bytes key, string requestId = null, CancellationToken cancellationToken = default)
        {
            WriteId id = Client.Identify(requestId);
            ProtoWriter request = DeleteRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name, (Bytes)id.Text, key);
            return CallAsync(RequestType.Delete, request, id, Responses.Existed, cancellationToken);
        }

        /// <summary>Adds to an integer that is kept as decimal text, and returns the sum. An absent key counts as zero.</summary>
        public Task<long> AddAsync(Bytes key, long delta, string requestId = null, CancellationToken cancellationToken = default)
        {
            ProtoWriter request = new Transaction().Add(key, delta).WriteTo(BeginTransact(requestId, out WriteId id));
            return CallAsync(RequestType.Transact, request, id, Responses.Sum, cancellationToken);
        }

        /// <summary>Runs a transaction. A condition that does not hold is not an error, so look at <see cref="WriteResult.Applied"/>.</summary>
        public Task<WriteResult> TransactAsync(Transaction transaction, string requestId = null, CancellationToken cancellationToken = default)
        {
            if (transaction == null) throw new ArgumentNullException(nameof(transaction));
            ProtoWriter request = transaction.WriteTo(BeginTransact(requestId, out WriteId id));
            return CallAsync(RequestType.Transact, request, id, Responses.Write, cancellationToken);
        }

        /// <summary>
        /// Says what became of a write, or returns null if it has not been applied so far. It still may be:
        /// to be sure, repeat it with its ID.
        /// </summary>
        public Task<WriteOutcome> GetOutcomeAsync(string requestId, CancellationToken cancellationToken = default)
        {
            if (requestId == null) throw new ArgumentNullException(nameof(requestId));
            ProtoWriter request = OutcomeRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name, (Bytes)requestId);
            return CallAsync(RequestType.Outcome, request, null, Responses.Outcome, cancellationToken);
        }

        /// <summary>Removes every key, and returns the new version. A partition with an issued name has then finished.</summary>
        public Task<long> DeletePartitionAsync(string requestId = null, CancellationToken cancellationToken = default)
        {
            WriteId id = Client.Identify(requestId);
            ProtoWriter request = DeletePartitionRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name, (Bytes)id.Text);
            return CallAsync(RequestType.DeletePartition, request, id, Responses.Version, cancellationToken);
        }

        /// <summary>Has the partition deleted after this time. Null calls that off.</summary>
        public Task ExpirePartitionAsync(TimeSpan? timeToLive, string requestId = null, CancellationToken cancellationToken = default)
        {
            WriteId id = Client.Identify(requestId);
            long? ttlMs = Durations.ToMilliseconds(timeToLive, nameof(timeToLive));
            ProtoWriter request = ExpirePartitionRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name, (Bytes)id.Text, ttlMs);
            return CallAsync(RequestType.ExpirePartition, request, id, Responses.Version, cancellationToken);
        }

        /// <summary>Follows the keys with a prefix, from just after a version. Without one, it begins when it is first asked.</summary>
        public Watcher Watch(Bytes prefix = default, long? after = null) => new Watcher(this, prefix, after);

        /// <summary>Reads all keys with a prefix as of one version, however many pages that takes. A watch can follow on from it.</summary>
        public Task<Snapshot> SnapshotAsync(Bytes prefix = default, CancellationToken cancellationToken = default) =>
            SnapshotWithinAsync(default, prefix, cancellationToken);

        internal async Task<Snapshot> SnapshotWithinAsync(Bounds bounds, Bytes prefix, CancellationToken cancellationToken)
        {
            prefix = prefix.Copy();
            Func<Bounds, KeyRange, Task<Page>> read = (within, range) => PageAsync(within, range, LargestPage, false, true, cancellationToken);
            Page only = bounds.AreAny ? await read(bounds, KeyRange.Prefix(prefix)).ConfigureAwait(false) : null;
            if (only != null && !only.Rest.HasValue) return new Snapshot(only.Version, only.Items.ToDictionary(item => item.Key), only.Age);

            var items = new Dictionary<Bytes, Item>();
            long? version = null;
            for (KeyRange? rest = KeyRange.Prefix(prefix); rest.HasValue;)
            {
                // A partition keeps its changes only for a while after a mark. The first page is asked for at once,
                // and again only if a write came between the two.
                Task<Update> mark = WatchStepAsync(prefix, null, cancellationToken);
                Task<Page> early = version.HasValue ? Task.FromResult<Page>(null) : read(default, rest.Value);
                await Task.WhenAll(mark, early).ConfigureAwait(false);
                Page page = early.Result?.Version >= mark.Result.Through ? early.Result : await read(default, rest.Value).ConfigureAwait(false);
                foreach (Item item in page.Items) items[item.Key] = item;

                // Edits set whole values, so replaying those since the last page gives every key its last value.
                for (version = version ?? page.Version; version < page.Version;)
                {
                    Update update = await WatchStepAsync(prefix, version, cancellationToken).ConfigureAwait(false);
                    update.ApplyTo(items);
                    version = Math.Max(version.Value, update.Through);
                }
                rest = page.Rest;
            }
            return new Snapshot(version.Value, items, TimeSpan.Zero);
        }

        /// <summary>Creates the partition at a site, by default the client's, unless it exists. That spares its first write the wait.</summary>
        public Task<Location> CreateAsync(string site = null, CancellationToken cancellationToken = default) =>
            PlaceAsync(RequestType.CreatePartition, site ?? Client.Site, cancellationToken);

        /// <summary>Says where the partition is.</summary>
        public Task<Location> LocateAsync(CancellationToken cancellationToken = default) =>
            CallAsync(RequestType.Locate, LocateRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name), null, Responses.Location, cancellationToken);

        /// <summary>Moves the leader to a site. The partition goes on following its requests.</summary>
        public Task<Location> MoveAsync(string site, CancellationToken cancellationToken = default) =>
            PlaceAsync(RequestType.Move, site ?? throw new ArgumentNullException(nameof(site)), cancellationToken);

        /// <summary>Moves the leader to a site, and keeps it there.</summary>
        public Task<Location> PinAsync(string site, CancellationToken cancellationToken = default) =>
            PlaceAsync(RequestType.Pin, site ?? throw new ArgumentNullException(nameof(site)), cancellationToken);

        /// <summary>Lets the partition follow its requests again.</summary>
        public Task<Location> UnpinAsync(CancellationToken cancellationToken = default) => PlaceAsync(RequestType.Pin, null, cancellationToken);

        /// <inheritdoc/>
        public override string ToString() => $"{Keyspace}/{Name}";

        /// <summary>Another partition, with the same client and timeout.</summary>
        internal Partition Sibling(string keyspace, Bytes name) => new Partition(Client, new Route(keyspace, name), _timeout);

        /// <summary>A trade with <paramref name="other"/>, which may be this partition. <paramref name="theirs"/> adds its steps.</summary>
        internal Task<WriteResult> TradeWithAsync(Transaction own, Partition other, Func<Transaction, Transaction> theirs, CancellationToken cancellationToken)
        {
            TradePart[] parts = Keyspace == other.Keyspace && Name.Equals(other.Name)
                ? new[] { new TradePart(this, theirs(own)) }
                : new[] { new TradePart(this, own), new TradePart(other, theirs(new Transaction())) };
            return Client.TradeWithinAsync(_timeout, parts, null, cancellationToken);
        }

        internal Task<Update> WatchStepAsync(Bytes prefix, long? after, CancellationToken cancellationToken) =>
            CallAsync(
                RequestType.Watch, WatchRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name, prefix, after, 0),
                null, Responses.Update, cancellationToken, isPatient: true);

        /// <summary>A step with up to <paramref name="credit"/> replies. The task gives the last.</summary>
        internal Task<Update> WatchStepAsync(Bytes prefix, long? after, int credit, Action<Update> onPush) =>
            Client.Session.CallAsync(
                RequestType.Watch, _route, WatchRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name, prefix, after, credit),
                null, _timeout, Responses.Update, CancellationToken.None, isPatient: true, onPush: reply => onPush(Responses.Update(reply)));

        private Task<Page> PageAsync(Bounds bounds, KeyRange range, int limit, bool reverse, bool isPatient, CancellationToken cancellationToken)
        {
            ProtoWriter request = ScanRequestMessage.Encode(
                Session.BeginRequest(), Keyspace, Name, range.Start, range.End, range.KeyPrefix, limit, reverse, bounds.MaxAgeMs, bounds.AtLeast);
            return CallAsync(RequestType.Scan, request, null, body => Responses.ReadPage(body, range, reverse), cancellationToken, isPatient);
        }

        private ProtoWriter BeginTransact(string requestId, out WriteId id)
        {
            id = Client.Identify(requestId);
            return TransactRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name, (Bytes)id.Text);
        }

        private Task<Location> PlaceAsync(RequestType type, string site, CancellationToken cancellationToken)
        {
            ProtoWriter request =
                type == RequestType.Move ? MoveRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name, site, RequestIds.CreateMoveId())
                : type == RequestType.Pin ? PinRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name, site, RequestIds.CreateMoveId())
                : CreatePartitionRequestMessage.Encode(Session.BeginRequest(), Keyspace, Name, site);
            return CallAsync(type, request, null, Responses.Location, cancellationToken);
        }

        private Task<T> CallAsync<T>(
            RequestType type, ProtoWriter request, WriteId id, Func<ReplyMessage, T> decode, CancellationToken cancellationToken, bool isPatient = false) =>
            Client.Session.CallAsync(type, _route, request, id, _timeout, decode, cancellationToken, isPatient);
    }
}
