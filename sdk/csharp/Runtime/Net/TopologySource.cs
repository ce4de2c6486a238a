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

        private readonly Dialer _dialer;
        private readonly IReadOnlyList<Uri> _seeds;
        private readonly bool _usePublicUrls;
        private readonly TimeSpan _timeout;

        public TopologySource(Dialer dialer, IReadOnlyList<Uri> seeds, bool usePublicUrls, TimeSpan timeout)
        {
            _dialer = dialer;
            _seeds = seeds;
            _usePublicUrls = usePublicUrls;
            _timeout = timeout;
        }

        /// <summary>Returns the first answer from these nodes or the seeds. It asks round and round, since some may be starting.</summary>
        public async Task<Topology> FetchAsync(IEnumerable<Uri> preferred, string token, CancellationToken cancellationToken)
        {
            List<Uri> nodes = preferred.Concat(_seeds).Distinct().ToList();
            var asking = new Task[nodes.Count];
            var answer = new TaskCompletionSource<Topology>(TaskCreationOptions.RunContinuationsAsynchronously);
            Failure failure = Failure.Retryable(ErrorReason.Unreachable, "none of these answered: " + string.Join(", ", nodes));
            using (var over = CancellationTokenSource.CreateLinkedTokenSource(cancellationToken))
            {
                CancellationToken overToken = over.Token;
                Func<Uri, Task> ask = async node =>
                {
                    Failure error = await AskAsync(node, token, answer, overToken).ConfigureAwait(false);
                    if (error == null || overToken.IsCancellationRequested) return;
                    failure = error;
                    if (error.Fate == Fate.Refused) answer.TrySetResult(null);
                };
                over.CancelAfter(_timeout);
                for (int turn = 0; !answer.Task.IsCompleted && !over.IsCancellationRequested; turn++)
                {
                    int at = turn % nodes.Count;
                    if (asking[at]?.IsCompleted != false) asking[at] = ask(nodes[at]);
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
                case "not_serving": return ErrorReason.NotServing;
                case "overloaded": return ErrorReason.Overloaded;
                case "too_many_connections": return ErrorReason.TooManyConnections;
                default: return ErrorReason.Unspecified;
            }
        }

        private async Task<Failure> AskAsync(Uri node, string token, TaskCompletionSource<Topology> answer, CancellationToken cancellationToken)
        {
            Func<HttpConnection, Task<string>> get = async http =>
            {
                using (http)
                {
                    await http.GetAsync("/v1/get-topology", "Authorization: Bearer " + token, "Connection: close").ConfigureAwait(false);
                    return await http.ReadBodyAsync().ConfigureAwait(false);
                }
            };
            try
            {
                Json json = Json.Parse(await _dialer.DialAsync(node, get, cancellationToken).ConfigureAwait(false));
                if (!json["error"].IsNull) return ReadFailure(json["error"]);
                answer.TrySetResult(ReadTopology(json));
                return null;
            }
            catch (Exception exception)
            {
                return Failure.Retryable(ErrorReason.Unreachable, $"{node}: {exception.GetBaseException().Message}");
            }
        }

        private Topology ReadTopology(Json json)
        {
            IReadOnlyList<Json> zones = json["zones"].Items;
            if (zones.Count == 0) throw new FormatException("The answer is not a topology.");
            return new Topology(json["catalog_version"].Integer, zones.Select(ReadZone).ToList(), (int)json["node"].Integer);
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
            string publicUrl = node["public_url"].Text;
            if (_usePublicUrls && !string.IsNullOrEmpty(publicUrl)) return new Uri(publicUrl);
            string scheme = _seeds.All(seed => seed.Scheme == Uri.UriSchemeHttp) ? Uri.UriSchemeHttp : Uri.UriSchemeHttps;
            return new Uri($"{scheme}://{node["client_address"].Text}");
        }
    }
}
