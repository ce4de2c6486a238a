using System;
using System.Collections.Generic;
using System.Linq;

namespace Edgeward.Dispatch
{
    /// <summary>The nodes that a client may use, in tiers by distance, and the choice among them.</summary>
    internal sealed class LinkSet
    {
        /// <summary>The client's site, and the rest of its zone. Streams to these are always kept open.</summary>
        private const int HomeTiers = 2;

        /// <summary>Another zone is a last resort, and a few of its nodes are enough.</summary>
        private const int NodesPerFarZone = 3;

        /// <summary>How long a tier has to give a stream, beyond its round trips, before the next is tried too.</summary>
        private const double TierPatienceMs = 100;

        /// <summary>How long a node has to give a player a stream before another is dialled too.</summary>
        private const double SeatPatienceMs = 500;
        private const double LongestDialGapMs = 2000;

        /// <summary>A player passes over a tier in which so many nodes have yet to answer.</summary>
        private const int MostOpening = 2;

        private const double FirstDoubtGapMs = 1000;
        private const double LongestDoubtGapMs = 16000;

        /// <summary>After so long with no doubt, the gaps begin again.</summary>
        private const double CalmMs = 60000;

        private static readonly List<NodeStream> NoStreams = new List<NodeStream>();

        private readonly Func<Node, Link> _createLink;
        private readonly Random _random;
        private Dictionary<int, Link> _links = new Dictionary<int, Link>();
        private List<Link[]> _tiers = new List<Link[]>();

        /// <summary>The zone of every node, in reach or not.</summary>
        private readonly Dictionary<int, int> _zones = new Dictionary<int, int>();

        /// <summary>How many tiers should have streams, and since when.</summary>
        private int _reach = HomeTiers;
        private double _reachedAt;

        /// <summary>All tiers are in a player's reach, but one node has a stream.</summary>
        private bool _isPlayer;

        /// <summary>A player's dials since it last had a node of its own zone, the last one's time, and the gap after it.</summary>
        private int _dials;
        private double _dialledAt;
        private double _dialGapMs;

        /// <summary>When a player last left a node for want of service, and the gap that follows.</summary>
        private double _doubtedAt = double.NegativeInfinity;
        private double _doubtGapMs;

        /// <summary>A site's partitions are led from few nodes, so this is the best guess for a new partition.</summary>
        private int? _siteLeader;

        public LinkSet(Func<Node, Link> createLink, Random random)
        {
            _createLink = createLink;
            _random = random;
        }

        /// <summary>The links that should have streams, nearest first.</summary>
        public Link[] InReach { get; private set; }

        public Standing BestStanding => InReach.Select(link => link.Standing).DefaultIfEmpty(Standing.Unreachable).Min();

        /// <summary>Whether a node is usable, and the others that calls might go to are open or have failed.</summary>
        public bool IsSettled => InReach.Any(link => link.IsUsable) && !InReach.Any(link => link.IsOpening);

        /// <summary>Returns the streams that it has ended, because their nodes are out of reach or have a new address.</summary>
        public List<NodeStream> SetTopology(double now, Topology topology, string site)
        {
            Zone home = topology.ZoneOf(site);
            _zones.Clear();
            for (int number = 0; number < topology.Zones.Count; number++)
            {
                foreach (Node member in topology.Zones[number].Nodes) _zones[member.Id] = number;
            }
            Dictionary<int, Link> old = _links;
            Func<Node, bool> isKept = node => old.ContainsKey(node.Id) && old[node.Id].Node.Url == node.Url;
            _links = new Dictionary<int, Link>();
            _tiers = new List<Link[]>();
            Action<Zone, IEnumerable<Node>> addTier = (zone, nodes) =>
            {
                Link[] tier = nodes.Select(node => isKept(node) ? old[node.Id] : _createLink(node)).ToArray();
                foreach (Link link in tier)
                {
                    link.Tier = _tiers.Count;
                    link.RoundTripMs = home.RoundTripMsTo(zone);
                    _links[link.Node.Id] = link;
                }
                _tiers.Add(tier);
            };
            addTier(home, home.Nodes.Where(node => node.Site == site));
            addTier(home, home.Nodes.Where(node => node.Site != site));
            foreach (Zone zone in topology.Zones.Where(zone => zone != home).OrderBy(zone => home.RoundTripMsTo(zone)))
            {
                addTier(zone, zone.Nodes.OrderBy(node => isKept(node) ? -1 : _random.NextDouble()).Take(NodesPerFarZone));
            }
            _isPlayer = topology.OneSocket;
            SetReach(now, Math.Min(_reach, _tiers.Count));
            return Reset(old.Values.Except(InReach));
        }

        /// <summary>Ends every connection, to be opened again at once, and returns the streams among them.</summary>
        public List<NodeStream> ResetAll(double now)
        {
            SetReach(now, HomeTiers);
            _siteLeader = null;
            _dials = 0;
            return Reset(_links.Values);
        }

        /// <summary>Null unless the node's stream is open.</summary>
        public NodeStream StreamTo(int node) => _links.TryGetValue(node, out Link link) ? link.Stream : null;

        public void NoteLeader(int node)
        {
            if (_links.TryGetValue(node, out Link link) && link.Tier == 0) _siteLeader = node;
        }

        /// <summary>A successor stands in for a lost leader, and the site's for a distant one. A backlog is left to the nearest nodes.</summary>
        public int LikelyLeader(int leader, int successor)
        {
            int standIn = IsHome(leader) || IsHome(successor) ? successor : _siteLeader ?? -1;
            if (WayTo(leader) == Destinations.Direct || !_links.TryGetValue(standIn, out Link link)) return leader;
            return link.IsUsable && !link.Stream.IsStalled && link.Stream.HasRoom ? standIn : leader;
        }

        public int WayTo(int leader)
        {
            if (_links.TryGetValue(leader, out Link link) && link.Tier < HomeTiers && link.IsUsable) return Destinations.Direct;
            return _zones.TryGetValue(leader, out int zone) ? zone : Destinations.Unknown;
        }

        /// <summary>Whether most nodes of this zone have lately been silent, and have spoken again.</summary>
        public bool IsZoneStarved(double now)
        {
            int balance = 0;
            foreach (Link link in InReach)
            {
                if (link.Tier < HomeTiers) balance += link.Stream != null && link.Stream.Keepalive.IsStarved(now) ? 1 : -1;
            }
            return balance > 0;
        }

        /// <summary>
        /// A call has had no service through the stream. A player has no other to try, and so looks for one. It does so ever more
        /// seldom, since no node can serve a partition that is down.
        /// </summary>
        public void Doubt(double now, NodeStream stream)
        {
            if (!_isPlayer || !IsHome(stream.Node.Id) || now - _doubtedAt < _doubtGapMs || !stream.IsDoubtful(now)) return;
            _doubtGapMs = now - _doubtedAt < CalmMs ? Math.Min(2 * _doubtGapMs, LongestDoubtGapMs) : FirstDoubtGapMs;
            _doubtedAt = now;
            stream.Doubt(now);
        }

        /// <summary>The best usable stream, or null, as "Choosing a node" in docs/reference/sdk-behaviour.md specifies.</summary>
        public NodeStream Choose(int hash, int? leader, Node leaving, bool mustSendAtOnce)
        {
            Link best = null;
            int fewestFlaws = int.MaxValue;
            if (_links.TryGetValue(leader ?? _siteLeader ?? -1, out Link leading) && leading.Tier < HomeTiers)
            {
                fewestFlaws = Flaws(leading, leaving, mustSendAtOnce);
                if (fewestFlaws < int.MaxValue) best = leading;
            }
            for (int tier = 0; tier < _reach && fewestFlaws > 0; tier++)
            {
                Link[] links = _tiers[tier];
                for (int turn = 0; turn < links.Length && fewestFlaws > 0; turn++)
                {
                    // The hash keeps a partition on one forwarder, whose own hints then stay good.
                    Link link = links[((hash >> 2 & 0x3fffffff) + turn) % links.Length];
                    int flaws = Flaws(link, leaving, mustSendAtOnce);
                    if (flaws >= fewestFlaws) continue;
                    best = link;
                    fewestFlaws = flaws;
                }
            }
            return best?.Stream;
        }

        /// <summary>
        /// Opens what is due, and returns the streams that it has ended. The client itself was not running for the last <paramref name="ownPauseMs"/>.
        /// </summary>
        public List<NodeStream> Maintain(double now, double ownPauseMs)
        {
            foreach (Link link in InReach) link.CheckOpening(now, ownPauseMs);
            if (_isPlayer) return KeepOne(now);
            AdjustReach(now);
            foreach (Link link in InReach)
            {
                if (link.IsDue(now)) link.Open(now);
            }
            return NoStreams;
        }

        /// <summary>Each flaw outweighs all later ones together.</summary>
        private static int Flaws(Link link, Node leaving, bool mustSendAtOnce)
        {
            if (link.Standing > Standing.CutOff || (mustSendAtOnce && !link.Stream.IsClear)) return int.MaxValue;
            return (link.Stream.IsCutOff ? 16 : 0)
                + (link.Node.Id == leaving?.Id ? 8 : 0)
                + (link.Tier >= HomeTiers ? 4 : 0)
                + (link.Standing == Standing.Slow ? 2 : 0)
                + (link.Node.Site == leaving?.Site ? 1 : 0);
        }

        private static List<NodeStream> Reset(IEnumerable<Link> links) =>
            links.Select(link => link.Reset()).Where(stream => stream != null).ToList();

        private bool IsHome(int node) => _links.TryGetValue(node, out Link link) && link.Tier < HomeTiers;

        /// <summary>Keeps the nearest usable stream, and looks for another while that is not in the client's zone.</summary>
        private List<NodeStream> KeepOne(double now)
        {
            Link kept = Array.Find(InReach, link => link.IsUsable);
            int wanted = kept == null ? _tiers.Count : kept.Tier < HomeTiers ? 0 : HomeTiers;
            List<NodeStream> ended = NoStreams;
            foreach (Link link in InReach)
            {
                if (link.Tier < wanted || link == kept) continue;
                NodeStream stream = link.IsOpening || link.IsUsable || link.Stream?.IsIdle == true ? link.Reset() : null;
                if (stream != null) ended = new List<NodeStream>(ended) { stream };
                link.Failures = 0;
            }
            if (wanted == 0) _dials = 0;
            else DialOne(now, _tiers.GetRange(0, wanted));
            return ended;
        }

        /// <summary>A whole crowd looks at once when its node dies, so each dials one at a time, ever more slowly.</summary>
        private void DialOne(double now, List<Link[]> tiers)
        {
            double patienceMs = tiers.Any(tier => tier.Any(link => link.IsOpening)) ? SeatPatienceMs : 0;
            if (_dials > 0 && now - _dialledAt < Math.Max(_dialGapMs, patienceMs)) return;
            Link next = tiers.Where(tier => tier.Count(link => link.IsOpening) < MostOpening).SelectMany(tier => tier).Where(link => link.IsDue(now))
                .OrderBy(link => link.Failures).ThenBy(link => Distance(link) + _random.NextDouble()).FirstOrDefault();
            if (next == null) return;
            _dialGapMs = _random.Jitter(Math.Min(Link.FirstReconnectMs * Math.Pow(2, _dials++), LongestDialGapMs));
            _dialledAt = now;
            next.Open(now);
        }

        /// <summary>In the client's zone, a site where a node is cut off comes last.</summary>
        private int Distance(Link link) =>
            link.Tier < HomeTiers && !InReach.Any(it => it.Node.Site == link.Node.Site && it.Stream?.IsCutOff == true) ? link.Tier : link.Tier + HomeTiers;

        private void SetReach(double now, int reach)
        {
            _reach = _isPlayer ? _tiers.Count : reach;
            _reachedAt = now;
            InReach = _tiers.Take(_reach).SelectMany(tier => tier).ToArray();
        }

        /// <summary>Reaches further out, or less far, as the nearer tiers allow.</summary>
        private void AdjustReach(double now)
        {
            Link[] last = _tiers[_reach - 1];
            Link nearest = Array.Find(InReach, link => link.IsUsable);
            if (nearest == null)
            {
                double patienceMs = TierPatienceMs + Link.HandshakeRoundTrips * (InReach.LastOrDefault()?.RoundTripMs ?? 0);
                bool isHopeless = InReach.All(link => link.Failures > 0) || now - _reachedAt >= patienceMs;
                if (isHopeless && _reach < _tiers.Count) SetReach(now, _reach + 1);
            }
            else if (_reach > Math.Max(HomeTiers, nearest.Tier + 1) && last.All(link => link.Stream == null || link.Stream.IsIdle))
            {
                Reset(last);
                SetReach(now, _reach - 1);
            }
        }
    }
}
