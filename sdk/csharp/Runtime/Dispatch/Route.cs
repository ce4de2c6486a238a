using System;

namespace Edgeward.Dispatch
{
    /// <summary>A partition, as far as choosing a node for it goes.</summary>
    internal sealed class Route : IEquatable<Route>
    {
        private readonly int _hash;

        public Route(string keyspace, Bytes name)
        {
            Keyspace = keyspace ?? throw new ArgumentNullException(nameof(keyspace));
            Name = name;
            _hash = name.GetHashCode();
        }

        public string Keyspace { get; }

        public Bytes Name { get; }

        public bool Equals(Route other) => other != null && Name == other.Name && Keyspace == other.Keyspace;

        public override bool Equals(object other) => Equals(other as Route);

        public override int GetHashCode() => _hash;
    }
}
