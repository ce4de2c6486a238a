using System;
using System.Collections.Generic;
using System.Linq;

namespace Edgeward
{
    /// <summary>The cluster's zones, sites and nodes.</summary>
    public sealed class Topology
    {
        internal Topology(long catalogVersion, IReadOnlyList<Zone> zones, int answeringNode, Uri answeredAt = null, bool oneSocket = false)
        {
            OneSocket = oneSocket;
            CatalogVersion = catalogVersion;
            Zones = zones;
            AnsweredAt = answeredAt;
            AnsweringNode = zones.SelectMany(zone => zone.Nodes).FirstOrDefault(node => node.Id == answeringNode);
        }

        /// <summary>It rises with every change to the topology, the keyspaces or the signing keys.</summary>
        public long CatalogVersion { get; }

        /// <summary>All zones.</summary>
        public IReadOnlyList<Zone> Zones { get; }

        /// <summary>The site of the node that gave this topology.</summary>
        internal string AnsweringSite => AnsweringNode?.Site;

        internal Node AnsweringNode { get; }

        internal Uri AnsweredAt { get; }

        /// <summary>Whether this client keeps a stream to one node only, as a player does.</summary>
        internal bool OneSocket { get; }

        internal bool HasSite(string site) => Zones.Any(zone => zone.Sites.Contains(site));

        internal Zone ZoneOf(string site) =>
            Zones.FirstOrDefault(zone => zone.Sites.Contains(site))
            ?? throw new Failure(ErrorReason.NoSuchSite, Fate.Refused, $"there is no site named \"{site}\"").ToException();
    }

    /// <summary>Sites that are a couple of milliseconds apart, and that may fail together.</summary>
    public sealed class Zone
    {
        private readonly int _index;
        private readonly IReadOnlyList<long> _roundTripsMs;

        internal Zone(int index, string name, IReadOnlyList<string> sites, IReadOnlyList<Node> nodes, IReadOnlyList<long> roundTripsMs)
        {
            _index = index;
            _roundTripsMs = roundTripsMs;
            Name = name;
            Sites = sites;
            Nodes = nodes;
        }

        /// <summary>Its name.</summary>
        public string Name { get; }

        /// <summary>The names of its sites.</summary>
        public IReadOnlyList<string> Sites { get; }

        /// <summary>The nodes of all its sites.</summary>
        public IReadOnlyList<Node> Nodes { get; }

        internal double RoundTripMsTo(Zone other) => _roundTripsMs.ElementAtOrDefault(other._index);
    }

    /// <summary>One server process.</summary>
    public sealed class Node
    {
        internal Node(int id, Uri url, string site)
        {
            Id = id;
            Url = url;
            Site = site;
        }

        /// <summary>Its number.</summary>
        public int Id { get; }

        /// <summary>Where this client reaches it.</summary>
        public Uri Url { get; }

        /// <summary>The name of its site.</summary>
        public string Site { get; }
    }
}
