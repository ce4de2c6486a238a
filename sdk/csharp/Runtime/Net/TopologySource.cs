using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Edgeward.Wire;

namespace Edgeward.Net
{
    /// <summary>Asks nodes for the topology over HTTP.</summary>
    internal sealed class TopologySource
    {
        /// <summary>How long one node has to answer before the next is asked too.</summary>
        private const int StaggerMs = 200;

        /// <summary>A silent URL is asked again after this many turns, since its name may stand for other nodes too.</summary>
        private const int TurnsBeforeAgain = 10;

        /// <summary>The nodes have this long to answer at their own addresses, beyond twice what the seed took.</summary>
        private const int DirectPatienceMs = 1000;
        private const int NearNodesTried = 2;

        private readonly Dialer _dialer;
        private readonly IReadOnlyList<Uri> _seeds;
        private readonly HashSet<Uri> _wereListed = new HashSet<Uri>();
        private readonly object _reading = new object();
        private readonly bool _usePublicUrls;
        private readonly TimeSpan _timeout;

        /// <summary>The seeds that may stand in for a node, and the one that does, if any.</summary>
        private Uri[] _detourSeeds = Array.Empty<Uri>();
        private Uri _detourSeed;
        private int? _detourNode;
        private string _detourZone;

        public TopologySource(Dialer dialer, IReadOnlyList<Uri> seeds, bool usePublicUrls, TimeSpan timeout)
        {
            _dialer = dialer;
            _seeds = seeds;
            _usePublicUrls = usePublicUrls;
            _timeout = timeout;
        }

        /// <summary>Returns the first answer from these nodes or the seeds. It asks round and round, since some may be starting.</summary>
        public Task<Topology> FetchAsync(IEnumerable<Uri> preferred, string token, CancellationToken cancellationToken) =>
            SearchAsync(preferred.Concat(_seeds), _timeout, token, cancellationToken);

        /// <summary>Fetches it again if it lacks the site. A node then asks the root, and refuses for good only if that lacks it too.</summary>
        public Task<Topology> InsistAsync(Topology first, string site, string token, CancellationToken cancellationToken)
        {
            if (!FitsHeader(site) || first.HasSite(site)) return Task.FromResult(first);
            return SearchAsync(_seeds, _timeout, token, cancellationToken, site);
        }

        /// <summary>Like <see cref="FetchAsync"/>, for a client that has a topology. A node that lacks <paramref name="site"/> asks the root.</summary>
        public Task<Topology> RefreshAsync(Topology known, IEnumerable<Uri> preferred, string token, CancellationToken cancellationToken, string site) =>
            SearchAsync(preferred.Concat(UsableSeeds(known)), _timeout, token, cancellationToken, FitsHeader(site) ? site : null);

        private static bool FitsHeader(string site) => !string.IsNullOrEmpty(site) && site.All(it => it >= ' ' && it <= '~');

        /// <summary>Leaves out the addresses of removed nodes, whose certificates are still valid. If that leaves none, the nodes take their place. It must be shown every topology.</summary>
        public IEnumerable<Uri> UsableSeeds(Topology known)
        {
            var listed = new HashSet<Uri>(known.Zones.SelectMany(zone => zone.Nodes).Select(node => node.Url));
            _wereListed.UnionWith(listed.Except(_detourSeeds));
            IEnumerable<Uri> usable = _seeds.Where(seed => listed.Contains(seed) || !_wereListed.Contains(seed));
            return usable.Any() ? usable : listed.Where(url => url != null);
        }

        /// <summary>
        /// If a seed such as a forwarded port has answered, and no node's own address does, then the seed stands in
        /// for a node of the client's zone from now on, or for every node while that has none. It returns the topology to use.
        /// </summary>
        public async Task<Topology> DetourAsync(Topology first, Zone home, TimeSpan seedTook, string token, CancellationToken cancellationToken)
        {
            Node standIn = home.Nodes.Contains(first.AnsweringNode) ? first.AnsweringNode : home.Nodes.FirstOrDefault();
            List<Uri> listed = first.Zones.SelectMany(zone => zone.Nodes).Select(node => node.Url).ToList();
            if ((first.AnsweringNode ?? standIn) == null || listed.Contains(first.AnsweredAt)) return first;
            IEnumerable<Uri> tried = new[] { first.AnsweringNode ?? standIn }.Concat(home.Nodes.Take(NearNodesTried)).Select(node => node.Url);
            try
            {
                await SearchAsync(tried, TimeSpan.FromMilliseconds(DirectPatienceMs) + seedTook + seedTook, token, cancellationToken).ConfigureAwait(false);
                return first;
            }
            catch (EdgewardException)
            {
                _detourZone = home.Name;
                _detourNode = standIn?.Id;
                _detourSeeds = _seeds.Except(listed).ToArray();
                _detourSeed = first.AnsweredAt;
            }
            return await FetchAsync(new[] { first.AnsweredAt }, token, cancellationToken).ConfigureAwait(false);
        }

        private async Task<Topology> SearchAsync(IEnumerable<Uri> urls, TimeSpan timeout, string token, CancellationToken cancellationToken, string site = null)
        {
            List<Uri> nodes = urls.Distinct().ToList();
            await _dialer.LookUpAsync(nodes, cancellationToken).ConfigureAwait(false);
            var asking = new Task[nodes.Count];
            var askedAt = new int[nodes.Count];
            var answer = new TaskCompletionSource<Topology>(TaskCreationOptions.RunContinuationsAsynchronously);
            Failure failure = Failure.Retryable(ErrorReason.Unreachable, "none of these answered: " + string.Join(", ", nodes));
            using (var over = CancellationTokenSource.CreateLinkedTokenSource(cancellationToken))
            {
                CancellationToken overToken = over.Token;
                Func<Uri, Task> ask = async node =>
                {
                    Failure error = await AskAsync(node, token, site, answer, overToken).ConfigureAwait(false);
                    if (error == null || overToken.IsCancellationRequested) return;
                    failure = error;
                    if (error.Fate == Fate.Refused) answer.TrySetResult(null);
                };
                over.CancelAfter(timeout);
                for (int turn = 0; !answer.Task.IsCompleted && !over.IsCancellationRequested; turn++)
                {
                    int at = turn % nodes.Count;
                    if (asking[at]?.IsCompleted != false || turn - askedAt[at] >= TurnsBeforeAgain)
                    {
                        asking[at] = ask(nodes[at]);
                        askedAt[at] = turn;
                    }
                    Task pause = Task.Delay(StaggerMs, overToken);
                    await Task.WhenAny(answer.Task, pause, turn + 1 < nodes.Count ? asking[at] : pause).ConfigureAwait(false);
                }
                over.Cancel();
            }
            cancellationToken.ThrowIfCancellationRequested();
            answer.TrySetResult(null);
            return answer.Task.Result ?? throw failure.ToException();
        }

        private static Failure ReadFailure(Json error)
        {
            Fate fate = error["fate"].Text == "refused" ? Fate.Refused : Fate.Retry;
            return new Failure(ReadReason(error["reason"].Text), fate, error["message"].Text);
        }

        /// <summary>These are the reasons for which a node may withhold the topology.</summary>
        private static ErrorReason ReadReason(string name)
        {
            switch (name)
            {
                case "bad_token": return ErrorReason.BadToken;
                case "token_expired": return ErrorReason.TokenExpired;
                case "token_revoked": return ErrorReason.TokenRevoked;
                case "forbidden": return ErrorReason.Forbidden;
                case "no_such_site": return ErrorReason.NoSuchSite;
                case "not_serving": return ErrorReason.NotServing;
                case "overloaded": return ErrorReason.Overloaded;
                case "too_many_connections": return ErrorReason.TooManyConnections;
                default: return ErrorReason.Unspecified;
            }
        }

        private async Task<Failure> AskAsync(Uri node, string token, string site, TaskCompletionSource<Topology> answer, CancellationToken cancellationToken)
        {
            var headers = new List<string> { "Authorization: Bearer " + token, "Connection: close" };
            if (site != null) headers.Add("Edgeward-Site: " + site);
            Func<HttpConnection, Task<string>> get = async http =>
            {
                using (http)
                {
                    await http.GetAsync("/v1/get-topology", headers.ToArray()).ConfigureAwait(false);
                    return await http.ReadBodyAsync().ConfigureAwait(false);
                }
            };
            try
            {
                Json json = Json.Parse(await _dialer.DialAsync(node, get, cancellationToken).ConfigureAwait(false));
                if (!json["error"].IsNull) return ReadFailure(json["error"]);
                lock (_reading)
                {
                    if (!answer.Task.IsCompleted) answer.TrySetResult(ReadTopology(json, node));
                }
                return null;
            }
            catch (Exception exception)
            {
                return Failure.Retryable(ErrorReason.Unreachable, $"{node}: {exception.GetBaseException().Message}");
            }
        }

        private Topology ReadTopology(Json json, Uri source)
        {
            IReadOnlyList<Json> zones = json["zones"].Items;
            if (zones.Count == 0) throw new FormatException("The answer is not a topology.");
            FollowDetour(zones, source);

            // With a detour only one node can be reached, and there is no time to search for it.
            bool oneSocket = json["one_socket"].Boolean && _detourSeed == null;
            return new Topology(json["catalog_version"].Integer, zones.Select(ReadZone).ToList(), (int)json["node"].Integer, source, oneSocket);
        }

        /// <summary>The seed that answered last is used, and takes another node's place if its own has been removed.</summary>
        /// <summary>Whether a seed carries the client's stream.</summary>
        public bool HasDetour => _detourSeed != null;

        private void FollowDetour(IReadOnlyList<Json> zones, Uri source)
        {
            if (_detourSeed == null) return;
            if (_detourSeeds.Contains(source)) _detourSeed = source;
            IEnumerable<Json> sites = zones.Where(zone => zone["name"].Text == _detourZone).SelectMany(zone => zone["sites"].Items);
            List<int?> near = sites.SelectMany(site => site["nodes"].Items).Select(node => (int?)node["id"].Integer).ToList();
            if (!near.Contains(_detourNode)) _detourNode = near.FirstOrDefault();
        }

        private Zone ReadZone(Json zone, int index)
        {
            IReadOnlyList<Json> sites = zone["sites"].Items;
            IEnumerable<Node> nodes = sites.SelectMany(
                site => site["nodes"].Items,
                (site, node) => new Node((int)node["id"].Integer, UrlOf(node), site["name"].Text));
            List<long> roundTrips = zone["round_trips_ms"].Items.Select(ms => ms.Integer).ToList();
            return new Zone(index, zone["name"].Text, sites.Select(site => site["name"].Text).ToList(), nodes.ToList(), roundTrips);
        }

        private Uri UrlOf(Json node)
        {
            if (_detourSeed != null && (_detourNode == null || _detourNode == node["id"].Integer)) return _detourSeed;
            string publicUrl = node["public_url"].Text;
            if (_usePublicUrls && !string.IsNullOrEmpty(publicUrl)) return new Uri(publicUrl);
            string scheme = _seeds.All(seed => seed.Scheme == Uri.UriSchemeHttp) ? Uri.UriSchemeHttp : Uri.UriSchemeHttps;
            return new Uri($"{scheme}://{node["client_address"].Text}");
        }
    }
}
