using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Edgeward.Dispatch;
using Edgeward.Net;
using Edgeward.Wire;
using RequestType = Edgeward.Wire.CallMessage.RequestCase;

namespace Edgeward
{
    /// <summary>
    /// A connection to a cluster. Make one, and share it between threads. It has one background thread, which keeps a
    /// stream open to each node of its zone until the client is disposed.
    /// </summary>
    public sealed class EdgewardClient : IDisposable
    {
        /// <summary>How long connecting waits for the zone's streams, so that the first calls go the shortest way.</summary>
        private const int WarmUpMs = 250;
        private const int TopologyCheckMs = 500;

        /// <summary>With no node in reach, the seeds are asked once in this many checks where the nodes have gone.</summary>
        private const int ChecksPerSearch = 10;

        /// <summary>And the nodes that cannot serve are dialled afresh once in this many.</summary>
        private const int ChecksPerRedial = 3;

        private readonly TimeSpan _timeout;
        private readonly Func<DateTimeOffset> _clock;
        private readonly CancellationTokenSource _disposal = new CancellationTokenSource();

        /// <summary>It orders changes to the topology, the site and the token, so that the site is always in the topology.</summary>
        private readonly object _gate = new object();
        private volatile string _token;

        /// <summary>One that was asked for and that the topology lacks. The next check names it to the nodes.</summary>
        private string _unheardSite;

        internal EdgewardClient(IEventLoop loop, Random random, Topology topology, string site, ClientOptions options)
        {
            _timeout = Durations.CheckTimeout(options.Timeout, nameof(options));
            _clock = options.Clock;
            _token = Input.Trim(options.Token);
            Topology = topology;
            Site = site;
            Session = new Session(loop, random, options.MaxCalls);
            Session.Open(topology, site, _token);
        }

        /// <summary>Where this client is.</summary>
        public string Site { get; private set; }

        /// <summary>The name of its site's zone.</summary>
        public string Zone
        {
            get
            {
                lock (_gate) return Topology.ZoneOf(Site).Name;
            }
        }

        /// <summary>The cluster as the client last heard of it.</summary>
        public Topology Topology { get; private set; }

        /// <summary>A copy of the client's counters.</summary>
        public ClientStatistics Statistics => Session.Statistics;

        internal Session Session { get; }

        /// <summary>Learns the cluster's topology from any of the given nodes, and opens streams to the near ones.</summary>
        /// <exception cref="EdgewardException">No node answered in time, or the token or the site was refused.</exception>
        public static async Task<EdgewardClient> ConnectAsync(ClientOptions options, CancellationToken cancellationToken = default)
        {
            if (options == null) throw new ArgumentNullException(nameof(options));
            Uri[] seeds = Input.Addresses(options.Addresses ?? Array.Empty<string>());
            if (seeds.Length == 0) throw new ArgumentException("Give the address of at least one node.", nameof(options));
            string token = CheckToken(options.Token, nameof(options));
            TimeSpan timeout = Durations.CheckTimeout(options.Timeout, nameof(options));

            ClusterAuthority authority = options.AuthorityPem == null ? null : new ClusterAuthority(options.AuthorityPem);
            var dialer = new Dialer(authority, seeds, options.Redirect);
            Array.ForEach(seeds, dialer.Check);
            var source = new TopologySource(dialer, seeds, authority == null, timeout);
            var asking = Stopwatch.StartNew();
            Topology topology = await source.FetchAsync(seeds, token, cancellationToken).ConfigureAwait(false);
            string site = options.Site ?? topology.AnsweringSite;
            topology = await source.InsistAsync(topology, site, token, cancellationToken).ConfigureAwait(false);
            topology = await source.DetourAsync(topology, topology.ZoneOf(site), asking.Elapsed, token, cancellationToken).ConfigureAwait(false);

            var client = new EdgewardClient(new SocketLoop(dialer), new Random(Guid.NewGuid().GetHashCode()), topology, site, options);
            client.FollowTopology(source);
            for (var clock = Stopwatch.StartNew(); clock.ElapsedMilliseconds < WarmUpMs;)
            {
                if (await client.Session.AskAsync(dispatcher => dispatcher.IsSettled).ConfigureAwait(false)) break;
                await Task.Delay(2).ConfigureAwait(false);
            }
            return client;
        }

        /// <summary>Names a partition, without asking any node. Its first write creates it.</summary>
        public Partition GetPartition(string keyspace, Bytes name) => new Partition(this, new Route(keyspace, name.ToArray()), _timeout);

        /// <summary>Mirrors the keys with a prefix in the partitions that <see cref="Mirrors.Set"/> names.</summary>
        public Mirrors MirrorMany(string keyspace, Bytes prefix = default) => new Mirrors(name => GetPartition(keyspace, name), prefix);

        /// <summary>
        /// Runs a transaction in each of up to 32 partitions, all or none, as if at one moment. The answer counts
        /// conditions and lists results through all the parts in order, and has no version.
        /// </summary>
        public Task<WriteResult> TradeAsync(TradePart[] parts, string requestId = null, CancellationToken cancellationToken = default) =>
            TradeWithinAsync(_timeout, parts, requestId, cancellationToken);

        internal Task<WriteResult> TradeWithinAsync(TimeSpan timeout, TradePart[] parts, string requestId, CancellationToken cancellationToken)
        {
            if (parts == null || parts.Length == 0 || Array.Exists(parts, it => it.Partition == null || it.Transaction == null))
            {
                throw new ArgumentException("A trade needs parts, each with a partition and a transaction.", nameof(parts));
            }
            int decider = Array.FindIndex(parts, it => it.Decides);
            if (decider != Array.FindLastIndex(parts, it => it.Decides))
            {
                throw new ArgumentException("Only one part can decide a trade.", nameof(parts));
            }
            long steps = 0;
            foreach (TradePart part in parts) steps += 1 + part.Transaction.StepCount;
            if (steps > Transaction.MaxSteps)
            {
                string message = $"{steps} parts, conditions and actions are too many";
                return Task.FromException<WriteResult>(new EdgewardException(ErrorReason.TooManySteps, Fate.Refused, message, default(WriteId), 0));
            }
            WriteId id = Identify(requestId);
            ProtoWriter request = TradeRequestMessage.Encode(Session.BeginRequest(), (Bytes)id.Text, decider < 0 ? (int?)null : decider);
            foreach (TradePart part in parts)
            {
                int mark = request.Begin(TradeRequestMessage.PartsField);
                part.Transaction.WriteTo(TransactRequestMessage.Encode(request, part.Partition.Keyspace, part.Partition.Name)).End(mark);
            }
            var route = new Route(parts[0].Partition.Keyspace, parts[0].Partition.Name.ToArray());
            return Session.CallAsync(RequestType.Trade, route, request, id, timeout, Responses.Write, cancellationToken);
        }

        /// <summary>
        /// Creates a partition near this client under a name that the cluster chooses. This is for things that come and go,
        /// such as matches. Once it is deleted or its lifetime is over, every call for it fails as <see cref="ErrorReason.Finished"/>.
        /// </summary>
        /// <param name="keyspace">The keyspace that is to hold it.</param>
        /// <param name="prefix">The name begins with this, such as for tokens that cover a prefix. It may be empty.</param>
        /// <param name="lifetime">At most 30 days. Nothing extends it.</param>
        /// <param name="firstActions">Its first transaction, which may not have conditions.</param>
        /// <param name="requestId">Repeats a call whose fate was unknown.</param>
        /// <param name="zone">
        /// The <see cref="Zone"/> in which the call is first made, which its exception also gives. A call with a request ID needs it,
        /// since the same ID makes another partition in another zone.
        /// </param>
        /// <param name="cancellationToken">Ends the wait.</param>
        public Task<IssuedPartition> IssuePartitionAsync(
            string keyspace, Bytes prefix, TimeSpan lifetime, Transaction firstActions,
            string requestId = null, string zone = null, CancellationToken cancellationToken = default)
        {
            if (firstActions == null) throw new ArgumentNullException(nameof(firstActions));
            if (!string.IsNullOrEmpty(requestId) && string.IsNullOrEmpty(zone))
            {
                var refusal = new Failure(ErrorReason.Malformed, Fate.Refused, "with a request ID, give the zone of its first attempt");
                return Task.FromException<IssuedPartition>(refusal.ToException());
            }
            WriteId id = Identify(requestId, string.IsNullOrEmpty(zone) ? Zone : zone);
            ProtoWriter request = IssuePartitionRequestMessage.Encode(
                Session.BeginRequest(), keyspace, prefix, (Bytes)id.Text, id.BirthZone, Durations.ToMilliseconds(lifetime, nameof(lifetime)));
            firstActions.WriteActionsTo(request, IssuePartitionRequestMessage.ActionsField);
            var route = new Route(keyspace, id.Text);
            return Session.CallAsync(RequestType.IssuePartition, route, request, id, _timeout, body => ReadIssued(keyspace, body), cancellationToken);
        }

        /// <summary>For a caller that records a write's ID before making it, so that it can repeat it after a crash.</summary>
        public string NewRequestId() => RequestIds.Create(_clock());

        /// <summary>Call this before the old token expires. Calls and watches carry on.</summary>
        public void SetToken(string token)
        {
            lock (_gate) SetIdentity(Site, CheckToken(token, nameof(token)));
        }

        /// <summary>Call this when the player has travelled. Calls and watches carry on, and partitions follow.</summary>
        /// <exception cref="EdgewardException">
        /// With the fate <see cref="Fate.Retry"/>: the client has not heard of the site. It then asks the nodes, so a new site works a moment later.
        /// </exception>
        public void SetSite(string site)
        {
            lock (_gate)
            {
                // Only the root could say that there is no such site, and this call does not wait.
                if (!Topology.HasSite(site))
                {
                    _unheardSite = site;
                    string message = $"this client has not heard of a site named \"{site}\": if it is new, try again";
                    throw new Failure(ErrorReason.NoSuchSite, Fate.Retry, message).ToException();
                }
                if (site != Site) SetIdentity(site, _token);
            }
        }

        /// <summary>Closes the streams, and fails the calls and watches under way as <see cref="ErrorReason.Closed"/>.</summary>
        public void Dispose()
        {
            _disposal.Cancel();
            Session.Close();
        }

        /// <summary>With an empty ID, each attempt would get one of its own from its node, and all of them could apply.</summary>
        internal WriteId Identify(string requestId, string birthZone = null) =>
            string.IsNullOrEmpty(requestId) ? new WriteId(NewRequestId(), false, birthZone) : new WriteId(requestId, true, birthZone);

        private static string CheckToken(string given, string parameter)
        {
            string token = Input.Trim(given);
            if (token == null || token.Any(char.IsControl)) throw new ArgumentException("Give a token, with no line break in it.", parameter);
            return token;
        }

        private void SetIdentity(string site, string token)
        {
            Topology topology = Topology;
            Site = site;
            _token = token;
            Session.Post(dispatcher => dispatcher.SetIdentity(topology, site, token));
        }

        private IssuedPartition ReadIssued(string keyspace, ReplyMessage reply)
        {
            IssuePartitionResponseMessage issued = Responses.Expect(reply.Issued);
            var route = new Route(keyspace, issued.Partition);
            WriteResponseMessage write = Responses.Expect(issued.Write);
            int? leader = write.Leader;
            if (leader.HasValue) Session.Post(dispatcher => dispatcher.NoteLeader(route, leader.Value));
            return new IssuedPartition(new Partition(this, route, _timeout), Responses.Time(issued.EndsAtMs), Responses.ReadWrite(write));
        }

        /// <summary>The task ends as canceled when the client is disposed, so nothing needs to await it.</summary>
        private void FollowTopology(TopologySource source) => Task.Run(async () =>
        {
            for (int checksAlone = 0; ;)
            {
                await Task.Delay(TopologyCheckMs, _disposal.Token).ConfigureAwait(false);
                var news = await Session.AskAsync(it => new { it.CatalogVersion, it.CatalogNode, it.NearestNode }).ConfigureAwait(false);
                checksAlone = news.NearestNode == null ? (checksAlone + 1) % ChecksPerSearch : 0;
                if (checksAlone % ChecksPerRedial == ChecksPerRedial - 1) Session.Post(dispatcher => dispatcher.RedialAvoided(source.HasDetour));
                string site = Interlocked.Exchange(ref _unheardSite, null);
                if (news.CatalogVersion <= Topology.CatalogVersion && checksAlone < ChecksPerSearch - 1 && site == null) continue;
                try
                {
                    var near = new[] { news.CatalogNode, news.NearestNode }.Where(node => node != null).Select(node => node.Url);
                    SetTopology(await source.RefreshAsync(Topology, near, _token, _disposal.Token, site).ConfigureAwait(false));
                }
                catch (EdgewardException)
                {
                    // The old routes serve until a later check succeeds.
                }
            }
        });

        private void SetTopology(Topology topology)
        {
            lock (_gate)
            {
                // Within a version, a node's URL changes if another seed has come to stand in for it.
                Func<Topology, IEnumerable<Uri>> urls = it => it.Zones.SelectMany(zone => zone.Nodes).Select(node => node.Url);
                long lead = topology.CatalogVersion - Topology.CatalogVersion;
                if (lead < 0 || (lead == 0 && urls(topology).SequenceEqual(urls(Topology)))) return;
                string site = Site;
                topology.ZoneOf(site);
                Topology = topology;
                Session.Post(dispatcher => dispatcher.SetTopology(topology, site));
            }
        }
    }
}
