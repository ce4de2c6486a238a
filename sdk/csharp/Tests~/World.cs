using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Edgeward.Dispatch;
using Edgeward.Wire;

namespace Edgeward.Tests
{
    /// <summary>A client on a virtual clock, with the scripted nodes that sdk/cases.json assumes.</summary>
    internal sealed class World : IEventLoop
    {
        public static readonly Json Table = Json.Parse(File.ReadAllText("../cases.json"));

        private readonly Queue<Action> _posted = new Queue<Action>();
        private readonly List<Attempt> _attempts = new List<Attempt>();
        private readonly Dictionary<string, List<Task>> _calls = new Dictionary<string, List<Task>>();
        private Func<double> _turn;
        private Action<Exception> _onStopped;

        public World(int seed = 1, int maxCalls = 200000, bool isPlayer = false)
        {
            Topology topology = ReadTopology(id => $"https://n{id}", isPlayer);
            Nodes = topology.Zones.SelectMany(zone => zone.Nodes).Select(node => new ScriptedNode(node.Id, OnAttempt)).ToList();
            var options = new ClientOptions { Token = "first", MaxCalls = maxCalls };
            Client = new EdgewardClient(this, new Random(seed), topology, Table["site"].Text, options);
            Run(10);
        }

        public double Now { get; private set; }

        public EdgewardClient Client { get; }

        public IReadOnlyList<ScriptedNode> Nodes { get; }

        /// <summary>The attempts that no step has taken yet.</summary>
        public List<Attempt> Untaken { get; } = new List<Attempt>();

        public IEnumerable<int> OpenStreams => Nodes.Where(node => node.IsOpen).Select(node => node.Id);

        public static Topology ReadTopology(Func<long, string> urlOf, bool isPlayer = false)
        {
            IEnumerable<Zone> zones = Table["zones"].Items.Select((zone, index) =>
            {
                IReadOnlyList<Json> sites = zone["sites"].Items;
                IEnumerable<Node> nodes = sites.SelectMany(
                    site => site["nodes"].Items, (site, id) => new Node((int)id.Integer, new Uri(urlOf(id.Integer)), site["name"].Text));
                List<long> roundTrips = zone["round_trips_ms"].Items.Select(ms => ms.Integer).ToList();
                return new Zone(index, zone["name"].Text, sites.Select(site => site["name"].Text).ToList(), nodes.ToList(), roundTrips);
            });
            return new Topology(1, zones.ToList(), 0, oneSocket: isPlayer);
        }

        void IEventLoop.Start(Func<double> turn, Action<Exception> onStopped)
        {
            _turn = turn;
            _onStopped = onStopped;
        }

        bool IEventLoop.TryPost(Action<object> work, object state)
        {
            _posted.Enqueue(() => work(state));
            return true;
        }

        IConnection IEventLoop.Open(Uri node, byte[] hello, IConnectionListener listener) =>
            Nodes[int.Parse(node.Host.Substring(1))].Accept(hello, listener);

        void IEventLoop.Stop() => _posted.Enqueue(() => _onStopped(null));

        public void Run(long ms)
        {
            Turn();
            for (; ms > 0; ms--)
            {
                Now++;
                Turn();
                foreach (ScriptedNode node in Nodes) node.Read();
            }
        }

        /// <summary>The client does not run for this long, as when a phone suspends it.</summary>
        public void Freeze(long ms) => Now += ms;

        /// <summary>Starts one more call of this name. Its request carries the name and the call's number.</summary>
        public Task Start(string name, string op = "put", string partitionName = "p", long timeoutMs = 3000, CancellationToken token = default)
        {
            if (!_calls.ContainsKey(name)) _calls[name] = new List<Task>();
            string label = $"{name}/{_calls[name].Count}";
            string[] parts = partitionName.Split('/');
            Partition partition = Client.GetPartition(parts.Length > 1 ? parts[0] : "local", parts.Last()).WithTimeout(TimeSpan.FromMilliseconds(timeoutMs));
            Partition labelled = Client.GetPartition("local", label).WithTimeout(TimeSpan.FromMilliseconds(timeoutMs));
            Task task;
            switch (op)
            {
                case "put": task = partition.PutAsync(label, "", cancellationToken: token); break;
                case "get": task = partition.GetAsync(label, token); break;
                case "move": task = partition.MoveAsync(label, token); break;
                case "pin": task = labelled.PinAsync("s1", token); break;
                case "unpin": task = labelled.UnpinAsync(token); break;
                case "watch": task = partition.WatchStepAsync(label, null, token); break;
                default: throw new NotSupportedException(op);
            }
            _calls[name].Add(task);
            return task;
        }

        public IReadOnlyList<Task> Calls(string name) => _calls[name];

        public List<Attempt> Take(string name)
        {
            List<Attempt> taken = Untaken.FindAll(attempt => attempt.Name == name);
            Untaken.RemoveAll(attempt => attempt.Name == name);
            return taken;
        }

        /// <summary>Answers one attempt at every call of this name: the one with this number, or else the last.</summary>
        public void Reply(string name, long? leader = null, Json error = default, int number = 0, long? successor = null, bool more = false)
        {
            Turn();
            foreach (var attempts in _attempts.Where(attempt => attempt.Name == name).GroupBy(attempt => attempt.Label).ToList())
            {
                Attempt chosen = number == 0 ? attempts.Last() : attempts.ElementAt(number - 1);
                Nodes[chosen.Node].Reply(chosen, leader, error, successor, more);
            }
        }

        public void Learn(long leader, string partition = "p", long? successor = null)
        {
            string name = $"learn-{_calls.Count}";
            Start(name, "put", partition);
            Run(1);
            Take(name);
            Reply(name, leader, successor: successor);
        }

        private void Turn()
        {
            while (_posted.Count > 0) _posted.Dequeue()();
            _turn();
        }

        private void OnAttempt(Attempt attempt)
        {
            Attempt first = _attempts.Find(earlier => earlier.Label == attempt.Label) ?? attempt;
            Assert.True(first.Request == attempt.Request, "two attempts have different requests");
            Assert.True(attempt.MoveId == null || _attempts.Find(other => other.MoveId == attempt.MoveId && other.Label != attempt.Label) == null, "two calls have one move ID");
            _attempts.Add(attempt);
            Untaken.Add(attempt);
        }
    }
}
