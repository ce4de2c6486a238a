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

        private readonly Func<Node, Link> _createLink;
        private readonly Random _random;
        private Dictionary<int, Link> _links = new Dictionary<int, Link>();
        private List<Link[]> _tiers = new List<Link[]>();

        /// <summary>The zone of every node, in reach or not.</summary>
        private readonly Dictionary<int, int> _zones = new Dictionary<int, int>();

        /// <summary>How many tiers should have streams, and since when.</summary>
        private int _reach = HomeTiers;
        private double _reachedAt;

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
            SetReach(now, Math.Min(_reach, _tiers.Count));
            return Reset(old.Values.Except(InReach));
        }

        /// <summary>Ends every connection, to be opened again at once, and returns the streams among them.</summary>
        public List<NodeStream> ResetAll(double now)
        {
            SetReach(now, HomeTiers);
            _siteLeader = null;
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

        /// <summary>Opens what is due. The client itself was not running for the last <paramref name="ownPauseMs"/>.</summary>
        public void Maintain(double now, double ownPauseMs)
        {
            AdjustReach(now);
            foreach (Link link in InReach) link.Maintain(now, ownPauseMs);
        }

        /// <summary>Each flaw outweighs all later ones together.</summary>
        private static int Flaws(Link link, Node leaving, bool mustSendAtOnce)
        {
            if (!link.IsUsable || (mustSendAtOnce && (link.Stream.IsStalled || !link.Stream.HasRoom))) return int.MaxValue;
            return (link.Node.Id == leaving?.Id ? 8 : 0)
                + (link.Tier >= HomeTiers ? 4 : 0)
                + (link.Standing == Standing.Slow ? 2 : 0)
                + (link.Node.Site == leaving?.Site ? 1 : 0);
        }

        private static List<NodeStream> Reset(IEnumerable<Link> links) =>
            links.Select(link => link.Reset()).Where(stream => stream != null).ToList();

        private bool IsHome(int node) => _links.TryGetValue(node, out Link link) && link.Tier < HomeTiers;

        private void SetReach(double now, int reach)
        {
            _reach = reach;
            _reachedAt = now;
            InReach = _tiers.Take(reach).SelectMany(tier => tier).ToArray();
        }

        /// <summary>Reaches further out, or less far, as the nearer tiers allow.</summary>
        private void AdjustReach(double now)
        {
            Link[] last = _tiers[_reach - 1];
            Link nearest = Array.Find(InReach, link => link.IsUsable);
            if (nearest == null)
            {
                double patienceMs = TierPatienceMs + Link.HandshakeRoundTrips * (InReach.LastOrDefault()?.RoundTripMs ?? 0);
                bool isHopeless = InReach.All(link => link.HasFailed) || now - _reachedAt >= patienceMs;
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
