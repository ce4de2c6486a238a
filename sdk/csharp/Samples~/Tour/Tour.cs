using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Edgeward.Samples
{
    /// <summary>The code of docs/using/csharp.md. It needs a running demo, and the variables that the demo prints.</summary>
    public static class Tour
    {
        public static void Main() => RunAsync().GetAwaiter().GetResult();

        public static async Task RunAsync()
        {
            ClientOptions options = ClientOptions.FromEnvironment();
            options.Site = "paris";
            using (EdgewardClient client = await EdgewardClient.ConnectAsync(options))
            {
                Partition ada = client.GetPartition("local", "cs-ada");
                Partition bob = client.GetPartition("local", "cs-bob");
                await Task.WhenAll(ada.DeletePartitionAsync(), bob.DeletePartitionAsync());

                await ShopAsync(ada);
                await RankAsync(client.GetPartition("local", "cs-board"));
                await RewardAsync(ada);
                await ShieldAsync(ada);
                await DuelAsync(client);
                await TradeAsync(client, ada, bob);
            }
        }

        private static async Task ShopAsync(Partition ada)
        {
            await ada.PutAsync("gold", "100");
            WriteResult purchase = await ada.TransactAsync(new Transaction()
                .IfInteger("gold", Compare.GreaterOrEqual, 30)
                .Add("gold", -30)
                .Put("item/lantern", "lit"));
            if (purchase.Applied) Console.WriteLine($"gold left: {purchase.Results[0].Integer}");

            foreach (Item item in await ada.ScanAsync(KeyRange.Prefix("item/")))
            {
                Console.WriteLine($"{item.Key} is {item.Value}");
            }
        }

        private static async Task RankAsync(Partition board)
        {
            KeyRange ranks = KeyRange.Prefix("rank/");
            await board.TransactAsync(new Transaction()
                .DeleteRange(ranks)
                .Max("best/ada", 1800)
                .Put("rank/001800/ada", "")
                .Put("rank/002500/bob", ""));
            long rank = await board.CountAsync(ranks.From("rank/001800/ada"));
            IReadOnlyList<Item> top = await board.ScanAsync(ranks, limit: 10, reverse: true);
            Console.WriteLine($"Ada is number {rank} of: {string.Join(" ", top.Select(item => item.Key))}");
        }

        private static async Task RewardAsync(Partition ada)
        {
            try
            {
                await ada.WithTimeout(TimeSpan.FromMilliseconds(1)).AddAsync("gold", 5);
            }
            catch (EdgewardException failure) when (failure.Fate != Fate.Refused)
            {
                // There is a request ID only if the fate is unknown. Otherwise this is a new write.
                await ada.AddAsync("gold", 5, failure.RequestId);
            }
            Item gold = await ada.GetAsync("gold");
            Console.WriteLine($"gold after the reward: {gold.Value.ToInt64()}");
        }

        private static async Task ShieldAsync(Partition ada, CancellationToken cancellationToken = default)
        {
            await ada.PutAsync("effect/shield", "on", timeToLive: TimeSpan.FromSeconds(1));
            Snapshot snapshot = await ada.SnapshotAsync("effect/");
            Dictionary<Bytes, Item> effects = snapshot.Items.Values.ToDictionary(item => item.Key);
            Watcher watcher = ada.Watch("effect/", after: snapshot.Version);
            while (effects.Count > 0)
            {
                Update update = await watcher.NextAsync(cancellationToken);
                update.ApplyTo(effects);
            }
            Console.WriteLine($"active effects: {effects.Count}");
        }

        private static async Task DuelAsync(EdgewardClient client)
        {
            IssuedPartition issued = await client.IssuePartitionAsync(
                "local", prefix: "duel/", lifetime: TimeSpan.FromMinutes(30), firstActions: new Transaction().Put("turn", "ada"));
            Partition match = issued.Partition;
            await match.PutAsync("turn", "bob");
            Console.WriteLine($"turn: {(await match.GetAsync("turn")).Value}");
            await match.DeletePartitionAsync();
        }

        private static async Task TradeAsync(EdgewardClient client, Partition ada, Partition bob)
        {
            WriteResult paid = await client.TradeAsync(new[]
            {
                new TradePart(ada, new Transaction().IfInteger("gold", Compare.GreaterOrEqual, 10).Add("gold", -10)),
                new TradePart(bob, new Transaction().Add("gold", 10)),
            });
            if (paid.Applied) Console.WriteLine($"Bob's gold: {paid.Results[1].Integer}");

            await ada.TransferAsync("item/lantern", bob);

            // If you use BeginTransferAsync, do this when a player logs in.
            foreach (Transfer transfer in await ada.GetUnfinishedTransfersAsync()) await transfer.FinishAsync();
            Console.WriteLine($"Bob's lantern is {(await bob.GetAsync("item/lantern")).Value}");

            Location location = await bob.MoveAsync("seattle");
            Console.WriteLine($"Bob is in {location.Zone}");
        }
    }
}
