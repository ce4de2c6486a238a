using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Edgeward.Tests
{
    /// <summary>Every call of the SDK against the demo that the environment names. The conformance suite adds the faults.</summary>
    internal static class LiveTests
    {
        private static readonly TimeSpan Hour = TimeSpan.FromHours(1);

        public static void Run(Suite suite)
        {
            var client = new Lazy<EdgewardClient>(() => EdgewardClient.ConnectAsync(Options()).GetAwaiter().GetResult());
            Func<Partition> fresh = () => client.Value.GetPartition("local", Guid.NewGuid().ToByteArray());
            suite.TestAsync("live: every action gives its result", () => ActionsAsync(fresh()));
            suite.TestAsync("live: every condition can hold and fail", () => ConditionsAsync(fresh()));
            suite.TestAsync("live: scans, counts and snapshots cross pages", () => RangesAsync(fresh()));
            suite.TestAsync("live: large values pass, and huge ones are refused", () => SizesAsync(fresh()));
            suite.TestAsync("live: a request ID applies once, and has an outcome", () => RequestIdsAsync(fresh()));
            suite.TestAsync("live: a watch sees expiry, through a cancellation and a move", () => WatchAsync(fresh()));
            suite.TestAsync("live: mirrors follow a changing set, and a refusal ends only one", () => MirrorsAsync(client.Value, fresh(), fresh()));
            suite.TestAsync("live: a partition can be created, pinned and unpinned", () => PlacementAsync(fresh()));
            suite.TestAsync("live: an issued name is given once, and finishes", () => IssueAsync(client.Value, fresh()));
            suite.TestAsync("live: a transfer says why it did not finish", () => TransfersAsync(fresh(), fresh()));
            suite.TestAsync("live: a call has copied its arrays by the time that it returns", () => ArraysAsync(fresh(), fresh()));
            suite.TestAsync("live: connecting checks the certificate, the token and the site", ConnectingAsync);
        }

        private static ClientOptions Options(Action<ClientOptions> change = null)
        {
            ClientOptions options = ClientOptions.FromEnvironment();
            options.Site = "paris";
            options.Timeout = TimeSpan.FromSeconds(90);
            change?.Invoke(options);
            return options;
        }

        private static async Task ActionsAsync(Partition partition)
        {
            byte[] binary = { 0, 0xff, 0x80 };
            IReadOnlyList<ActionResult> results = (await partition.TransactAsync(new Transaction()
                .Put(binary, binary, Hour).Get(binary).Get("none").Add("n", long.MinValue).Max("n", -5).Max("n", -6)
                .Put("r/1", "").Put("r/2", "").DeleteRange(KeyRange.Prefix("r/"), 1).Delete("r/2").Delete("r/2"))).Results;
            Assert.True(results[1].Item.Value == binary && results[1].Item.ExpiresAt > DateTimeOffset.UtcNow && results[2].Item == null);
            Assert.Sequence($"{long.MinValue} -5 -5", results.Skip(3).Take(3).Select(result => result.Integer));
            Assert.True(results[4].Raised && !results[5].Raised && results[8].DeletedCount == 1 && results[8].HasMore);
            Assert.True(results[9].Existed && !results[10].Existed);
            Assert.Throws<InvalidOperationException>(() => Assert.True(results[0].Existed));
            Assert.True(await partition.DeleteAsync("n") && !await partition.DeleteAsync("n"));
            Lookup lookup = await partition.LookUpAsync(binary);
            Assert.Equal("3 1", $"{lookup.Version} {lookup.Item.Version}");
        }

        private static async Task MirrorsAsync(EdgewardClient client, Partition one, Partition two)
        {
            Mirrors mirrors = client.MirrorMany("local", "a");
            Func<Bytes[], Task<string>> told = async names =>
            {
                mirrors.Set(names);
                Mirrored news = await mirrors.NextAsync();
                return $"{Array.IndexOf(names, news.Partition)} {news.Snapshot?.Items.Count}{news.Error?.Reason}";
            };
            await one.PutAsync("a1", "");
            Assert.Equal("0 1", await told(new[] { one.Name }));
            Assert.Equal("1 0", await told(new[] { one.Name, two.Name }));
            Assert.Equal("2 BadName", await told(new[] { one.Name, two.Name, (Bytes)"" }));
            await one.PutAsync("a2", "");
            await two.PutAsync("b", "");
            await two.PutAsync("a", "");
            Assert.Equal("0 1", await told(new[] { two.Name }));
            Assert.Equal("0 2", await told(new[] { one.Name, two.Name }));
            Task<Mirrored> waiting = mirrors.NextAsync();
            mirrors.Dispose();
            Assert.True(await waiting == null);
        }

        private static T Reusing<T>(Func<Bytes, T> call)
        {
            byte[] buffer = ((Bytes)"a/").ToArray();
            T task = call(buffer);
            buffer[0] = (byte)'b';
            return task;
        }

        private static async Task ArraysAsync(Partition ada, Partition bob)
        {
            await ada.TransactAsync(new Transaction().Put("a/shield", "").Put("a/sword", "+2").Put("b/secret", "x"));
            Assert.Equal(2, (await Reusing(prefix => ada.SnapshotAsync(prefix))).Items.Count);
            Page page = await Reusing(prefix => ada.ScanPageAsync(KeyRange.Prefix(prefix), 1));
            Assert.Sequence("a/sword", (await ada.ScanAsync(page.Rest.Value)).Select(item => item.Key));
            await Reusing(key => ada.TransferAsync("a/sword", bob, key));
            Assert.Sequence("a/", (await bob.ScanAsync(KeyRange.All)).Select(item => item.Key));
        }

        private static async Task ConditionsAsync(Partition partition)
        {
            long version = await partition.PutAsync("k", "7");
            Func<Transaction> holding = () => new Transaction().IfExists("k").IfAbsent("x").IfVersion("x", Compare.Equal, 0)
                .IfVersion("k", Compare.LessOrEqual, version).IfValue("k", Compare.NotEqual, "").IfInteger("k", Compare.Greater, -1).Get("k");
            Assert.True((await partition.TransactAsync(holding())).Applied);
            Assert.Equal(0, (await partition.TransactAsync(new Transaction().IfAbsent("k").Get("k"))).FailedCondition);
            Transaction[] failing =
            {
                holding().IfExists("x"), holding().IfVersion("k", Compare.Less, version),
                holding().IfValue("k", Compare.Equal, "8"), holding().IfInteger("k", Compare.GreaterOrEqual, 8),
            };
            foreach (Transaction transaction in failing) Assert.Equal(6, (await partition.TransactAsync(transaction)).FailedCondition);
        }

        private static async Task RangesAsync(Partition partition)
        {
            await Task.WhenAll(Enumerable.Range(0, 1200).Select(i => partition.PutAsync($"k/{i:d4}", "v")));
            KeyRange range = KeyRange.Prefix("k/").From("k/0010").Before("k/1110");
            string expected = string.Join(" ", Enumerable.Range(10, 1100).Select(i => $"k/{i:d4}"));
            Assert.Sequence(expected, (await partition.ScanAsync(range)).Select(item => item.Key));
            Assert.Sequence(expected, (await partition.ScanAsync(range, reverse: true)).Reverse().Select(item => item.Key));
            Assert.Equal(1050, (await partition.ScanAsync(range, 1050)).Count);
            Assert.Equal(1100, await partition.CountAsync(range));

            // The first and last keys are on different pages, and always change together.
            using (var stop = new CancellationTokenSource())
            {
                Task writer = Task.Run(async () =>
                {
                    for (int i = 0; !stop.IsCancellationRequested; i++)
                    {
                        await partition.TransactAsync(new Transaction().Put("k/0000", $"{i}").Put("k/1199", $"{i}"));
                    }
                });
                for (int i = 0; i < 10; i++)
                {
                    Snapshot snapshot = await partition.SnapshotAsync("k/");
                    Assert.Equal(1200, snapshot.Items.Count);
                    Assert.Equal(snapshot.Items["k/0000"].Value, snapshot.Items["k/1199"].Value);
                }
                stop.Cancel();
                await writer;
            }
        }

        private static async Task SizesAsync(Partition partition)
        {
            foreach (int size in new[] { 0, 127, 128, 16384, 65536, 1000000 })
            {
                var value = new byte[size];
                new Random(size).NextBytes(value);
                await Task.WhenAll(Enumerable.Range(0, 4).Select(i => partition.PutAsync("k", value)));
                Assert.True((await partition.GetAsync("k")).Value == value, $"{size} bytes came back changed");
            }
            Assert.Fails(ErrorReason.ValueTooLarge, Fate.Refused, partition.PutAsync("k", new byte[2 << 20]));
            Assert.Fails(ErrorReason.RequestTooLarge, Fate.Refused, partition.PutAsync("k", new byte[8 << 20]));
        }

        private static async Task RequestIdsAsync(Partition partition)
        {
            string id = partition.Client.NewRequestId(), rejectedId = partition.Client.NewRequestId();
            await partition.PutAsync("text", "x");
            Assert.Equal(null, await partition.GetOutcomeAsync(id));
            Assert.Equal(5, await partition.AddAsync("n", 5, id));
            Assert.Equal(5, await partition.AddAsync("n", 5, id));
            Assert.Equal(5, (await partition.GetOutcomeAsync(id)).Result.Results[0].Integer);
            Assert.Fails(ErrorReason.NotAnInteger, Fate.Refused, partition.AddAsync("text", 1, rejectedId));
            Assert.Equal(ErrorReason.NotAnInteger, (await partition.GetOutcomeAsync(rejectedId)).Rejection.Reason);
        }

        private static async Task WatchAsync(Partition partition)
        {
            await partition.PutAsync("before", "");
            Watcher watcher = partition.Watch("k");
            Assert.Equal(1, (await watcher.NextAsync()).Through);
            Assert.Throws<OperationCanceledException>(watcher.NextAsync(new CancellationToken(true)));
            var edits = new List<Edit>();
            Func<int, Task> readUntil = async count =>
            {
                while (edits.Count < count) edits.AddRange((await watcher.NextAsync()).Changes.SelectMany(change => change.Edits));
            };
            await partition.PutAsync("k", "v", TimeSpan.FromMilliseconds(50));
            await partition.MoveAsync("seattle");
            await readUntil(2);
            await partition.ExpirePartitionAsync(Hour);
            await partition.ExpirePartitionAsync(null);
            await partition.ExpirePartitionAsync(TimeSpan.FromMilliseconds(50));
            await readUntil(3);
            Assert.Sequence("Put:k:v:False Deleted:k::True PartitionDeleted:::True", edits.Select(it => $"{it.Kind}:{it.Key}:{it.Value}:{it.Expired}"));
        }

        private static async Task PlacementAsync(Partition partition)
        {
            Assert.Equal(partition.Client.Zone, (await partition.CreateAsync()).Zone);
            await partition.PinAsync("seattle");
            Assert.Equal("seattle", (await partition.LocateAsync()).PinnedTo);
            Assert.Fails(ErrorReason.Pinned, Fate.Refused, partition.MoveAsync("paris"));
            Assert.Equal(null, (await partition.UnpinAsync()).PinnedTo);
        }

        private static async Task IssueAsync(EdgewardClient client, Partition source)
        {
            string id = client.NewRequestId();
            Transaction first = new Transaction().Add("n", 3);
            IssuedPartition issued = await client.IssuePartitionAsync("local", "duel/", Hour, first, id, client.Zone);
            Assert.Equal(issued.Partition.Name, (await client.IssuePartitionAsync("local", "duel/", Hour, first, id, client.Zone)).Partition.Name);
            Assert.True(issued.Partition.Name.ToString().StartsWith("duel/") && issued.EndsAt > DateTimeOffset.UtcNow);
            Assert.Equal(3, issued.Result.Results[0].Integer);
            Assert.Throws<ArgumentException>(() => client.IssuePartitionAsync("local", "", Hour, new Transaction().IfAbsent("k")));

            await source.PutAsync("sword", "sharp");
            Transfer transfer = await source.BeginTransferAsync(await source.GetAsync("sword"), issued.Partition);
            await issued.Partition.DeletePartitionAsync();
            Assert.Fails(ErrorReason.Finished, Fate.Refused, issued.Partition.Watch().NextAsync());
            Assert.Equal(TransferFailure.DestinationFinished, Assert.Throws<TransferException>(transfer.FinishAsync()).Reason);
            Assert.Sequence($"sword=sharp ~transfer/done/{transfer.Id}=returned", (await source.ScanAsync(KeyRange.All)).Select(item => $"{item.Key}={item.Value}"));
        }

        private static async Task TransfersAsync(Partition ada, Partition bob)
        {
            await ada.PutAsync("coin", "");
            var payment = new[] { new TradePart(bob, new Transaction().Add("coins", 1)), new TradePart(ada, new Transaction().IfExists("coin").Delete("coin")) };
            Assert.Equal(true, (await ada.Client.TradeAsync(payment)).Applied);
            Assert.Equal(false, (await ada.Client.TradeAsync(payment)).Applied);
            Assert.Equal(1L, await bob.AddAsync("coins", 0));
            await bob.DeleteAsync("coins");

            Func<Task, TransferFailure> why = task => Assert.Throws<TransferException>(task).Reason;
            Assert.Equal(TransferFailure.Missing, why(ada.TransferAsync("hat", bob)));
            await Task.WhenAll(ada.PutAsync("hat", "old"), bob.PutAsync("taken", ""));
            Assert.Equal(TransferFailure.Occupied, why(ada.TransferAsync("hat", bob, (Bytes)"taken")));
            Item stale = await ada.GetAsync("hat");
            await ada.PutAsync("hat", "red");
            Assert.Equal(TransferFailure.Missing, why(ada.BeginTransferAsync(stale, bob)));

            Transfer transfer = await ada.BeginTransferAsync(await ada.GetAsync("hat"), bob);
            await bob.PutAsync("hat", "blue");
            Assert.Equal(TransferFailure.Blocked, why(transfer.FinishAsync()));
            await (await ada.GetUnfinishedTransfersAsync()).Single().FinishAsync((Bytes)"spare");
            await transfer.FinishAsync();
            Assert.Sequence("hat=blue spare=red taken=", (await bob.ScanAsync(KeyRange.All)).Select(item => $"{item.Key}={item.Value}"));
            Assert.Sequence($"~transfer/done/{transfer.Id}", (await ada.ScanAsync(KeyRange.All)).Select(item => $"{item.Key}"));
            await ada.DeletePartitionAsync();
            Assert.Equal(TransferFailure.Interrupted, why(transfer.FinishAsync()));
        }

        private static async Task ConnectingAsync()
        {
            Assert.Fails(ErrorReason.BadToken, Fate.Refused, EdgewardClient.ConnectAsync(Options(it => it.Token = "nonsense")));
            Assert.Fails(ErrorReason.NoSuchSite, Fate.Refused, EdgewardClient.ConnectAsync(Options(it => it.Site = "atlantis")));

            // The system does not trust the demo's authority.
            Action<ClientOptions> untrusted = it => it.AuthorityPem = null;
            Assert.Fails(ErrorReason.Unreachable, Fate.Retry, EdgewardClient.ConnectAsync(Options(untrusted + (it => it.Timeout = TimeSpan.FromSeconds(1)))));

            // Only a seed may have a name that is not in the certificate.
            Uri node = new Uri("https://" + Options().Addresses[0]), alias = new Uri("https://alias.example:1");
            Func<Uri, Task> dialAlias = seed =>
                new Net.Dialer(new Net.ClusterAuthority(Options().AuthorityPem), new[] { seed }, endPoint => new System.Net.DnsEndPoint(node.Host, node.Port))
                    .DialAsync(alias, http => { http.Dispose(); return Task.FromResult(0); }, default(System.Threading.CancellationToken));
            await dialAlias(alias);
            Assert.Throws<System.Security.Authentication.AuthenticationException>(dialAlias(node));

            Assert.Throws<ArgumentException>(EdgewardClient.ConnectAsync(Options(it => it.Addresses = new[] { "http://node.invalid:1" })));
            EdgewardClient plain = await EdgewardClient.ConnectAsync(Options(it => it.Addresses = new[] { "http://" + node.Authority }));
            Partition partition = plain.GetPartition("local", "plain");
            await partition.PutAsync("k", "v");
            plain.Dispose();
            Assert.Fails(ErrorReason.Closed, Fate.Refused, partition.GetAsync("k"));
        }
    }
}
