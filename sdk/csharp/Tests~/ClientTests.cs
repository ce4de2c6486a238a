using System;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Edgeward.Wire;

namespace Edgeward.Tests
{
    /// <summary>What the table of cases leaves to each language, against the same scripted nodes.</summary>
    internal static class ClientTests
    {
        public static void Run(Suite suite)
        {
            suite.Test("client: a canceled write names its ID only if it was sent", () =>
            {
                var world = new World();
                var source = new CancellationTokenSource();
                Task sent = world.Start("sent", token: source.Token), read = world.Start("read", "get", token: source.Token);
                world.Run(1);
                foreach (ScriptedNode node in world.Nodes) node.Set(Json.Parse("{\"room\": 0}"));
                Task held = world.Start("held", token: source.Token);
                source.Cancel();
                world.Run(1);
                Assert.True(held.IsCanceled && read.IsCanceled && world.Start("late", token: source.Token).IsCanceled);
                Assert.True(world.Take("sent").Single().Request.ToString().Contains(Assert.Throws<WriteCanceledException>(sent).RequestId));
            });

            suite.Test("client: an address of another scheme is refused, and not dialled in plain text", () =>
            {
                foreach (string address in new[] { "wss://127.0.0.1:1", "ws://127.0.0.1:1", "grpcs://127.0.0.1:1" })
                {
                    var options = new ClientOptions { Addresses = new[] { address }, Token = "secret", Timeout = TimeSpan.FromSeconds(1) };
                    Assert.Throws<ArgumentException>(EdgewardClient.ConnectAsync(options));
                }
            });

            suite.Test("client: a removed node's address is no seed until another node has it", () =>
            {
                Func<string, Uri> url = host => new Uri("https://" + host);
                var source = new Net.TopologySource(null, new[] { url("a"), url("b"), url("balancer") }, false, TimeSpan.Zero);
                Func<string, string> seedsBeside = host =>
                {
                    var zone = new Zone(0, "z", new[] { "s" }, new[] { new Node(0, url(host), "s") }, new long[1]);
                    return string.Join(" ", source.UsableSeeds(new Topology(1, new[] { zone }, 0)).Select(seed => seed.Host));
                };
                Assert.Equal("a b balancer", seedsBeside("a"));
                Assert.Equal("b balancer", seedsBeside("b"));
                Assert.Equal("a balancer", seedsBeside("a"));
            });

            suite.Test("client: a trade with too many steps for a message is refused unsent", () =>
            {
                var world = new World();
                var full = new Transaction();
                for (int key = 0; key < 256; key++) full.Delete(key.ToString());
                TradePart[] parts = Enumerable.Range(0, 300).Select(i => new TradePart(world.Client.GetPartition("local", "p" + i), full)).ToArray();
                Task trade = world.Client.TradeAsync(parts);
                Assert.True(trade.IsCompleted, "the trade is under way");
                Assert.Fails(ErrorReason.TooManySteps, Fate.Refused, trade);
            });

            suite.Test("client: disposing fails each call with its own fate, and closes the streams", () =>
            {
                var world = new World();
                Task write = world.Start("a"), read = world.Start("b", "get");
                world.Run(1);
                world.Client.Dispose();
                world.Run(0);
                Assert.Fails(ErrorReason.Closed, Fate.Unknown, write);
                Assert.Fails(ErrorReason.Closed, Fate.Refused, read);
                Assert.Sequence("", world.OpenStreams);
            });

            suite.Test("client: a quiet watch costs few pings, and still leaves a silent node", () =>
            {
                var world = new World();
                world.Learn(3);
                world.Start("a", "watch", timeoutMs: 60000);
                world.Run(15000);
                foreach (ScriptedNode node in world.Nodes) node.Pings = 0;
                world.Run(20000);
                Assert.Equal(4, world.Nodes[3].Pings);
                Assert.Equal(1, world.Nodes[0].Pings);
                world.Nodes[3].Set(Json.Parse("{\"silent\": true}"));
                world.Run(5300);
                Assert.Equal(2, world.Take("a").Count);
            });

            suite.Test("client: calls beyond the limit are refused until one ends", () =>
            {
                var world = new World(maxCalls: 1);
                world.Start("a");
                Assert.Fails(ErrorReason.Overloaded, Fate.Retry, world.Start("b"));
                world.Run(1);
                world.Reply("a");
                Assert.True(!world.Start("c").IsCompleted);
            });

            suite.Test("client: a new token or site replaces the streams, and calls carry on", () =>
            {
                var world = new World();
                Task call = world.Start("a");
                world.Run(1);
                world.Client.SetToken("second");
                world.Client.SetSite("s2");
                world.Run(5);
                Assert.Sequence("4 5 6 7", world.OpenStreams);
                Assert.Equal("second s2", world.Nodes[4].Hello);
                world.Reply("a");
                Assert.Equal(TaskStatus.RanToCompletion, call.Status);
                Assert.Equal(Fate.Retry, Assert.Throws<EdgewardException>(() => world.Client.SetSite("nowhere")).Fate);
            });

            suite.Test("client: a new topology keeps the streams of nodes that have not changed", () =>
            {
                var world = new World();
                world.Learn(0);
                world.Start("a");
                world.Run(1);
                world.Client.Session.Post(it => it.SetTopology(World.ReadTopology(id => id == 3 ? "https://n11" : $"https://n{id}"), "s0"));
                world.Run(5);
                Assert.Sequence("0 1 2 11", world.OpenStreams);
                Assert.Equal(1, world.Take("a").Count);
            });

            suite.Test("client: its own pause is not held against a node", () =>
            {
                var world = new World();
                world.Learn(0);
                world.Nodes[0].Set(Json.Parse("{\"silent\": true}"));
                world.Start("a", "move", timeoutMs: 10000);
                world.Run(12);
                world.Freeze(3000);
                world.Run(10);
                Assert.Equal(1, world.Take("a").Count);
                world.Run(200);
                Assert.Equal(1, world.Take("a").Count);
            });

            suite.Test("client: calls are held while the socket takes no bytes", () =>
            {
                var world = new World();
                world.Learn(0);
                world.Nodes[0].UnsentBytes = 1 << 20;
                world.Start("a");
                world.Run(20);
                Assert.Equal(0, world.Take("a").Count);
                world.Nodes[0].UnsentBytes = 0;
                world.Run(3);
                Assert.Equal(1, world.Take("a").Count);
            });

            suite.Test("client: a malformed batch ends its stream, and the call is sent elsewhere", () =>
            {
                var world = new World();
                world.Learn(0);
                world.Start("a");
                world.Run(1);
                world.Nodes[0].Say(new ProtoWriter().Blob(1, (Bytes)new byte[] { 0x12, 0x7f }));
                world.Run(1);
                Assert.Equal(2, world.Take("a").Select(attempt => attempt.Node).Distinct().Count());
            });
        }
    }
}
