using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Globalization;
using System.IO;
using System.Linq;
using System.Net;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Edgeward.Wire;

namespace Edgeward.Conformance
{
    /// <summary>Lets the conformance suite and the benchmark drive this SDK's public API: see docs/internals/sdk-conformance.md.</summary>
    internal static class Driver
    {
        private static readonly TimeSpan Patience = TimeSpan.FromSeconds(30);
        private static readonly Stream Output = Console.OpenStandardOutput();

        private static void Main(string[] arguments)
        {
            Json routes = Json.Parse(arguments[0]);
            Dictionary<string, EdgewardClient> clients = arguments.Skip(1).ToDictionary(site => site, site => Connect(routes, site));
            var input = new StreamReader(Console.OpenStandardInput(), Encoding.ASCII, false, 64 << 10);
            for (string line = input.ReadLine(); line != null; line = input.ReadLine())
            {
                Json order = Json.Parse(line);
                Answer(clients[order["site"].Text], order);
            }
            Environment.Exit(0);
        }

        private static EdgewardClient Connect(Json routes, string site)
        {
            ClientOptions options = ClientOptions.FromEnvironment();
            options.Site = site;
            options.Timeout = Patience;
            options.Redirect = node =>
            {
                var route = new Uri("tcp://" + routes[$"{node.Host}:{node.Port}"].Text);
                return new DnsEndPoint(route.Host, route.Port);
            };
            return EdgewardClient.ConnectAsync(options).GetAwaiter().GetResult();
        }

        private static async void Answer(EdgewardClient client, Json order)
        {
            string fields;
            try
            {
                fields = await ObeyAsync(client, order);
            }
            catch (Exception exception)
            {
                var known = exception as EdgewardException;
                string fate = (known?.Fate ?? Fate.Unknown).ToString().ToLowerInvariant();
                var canceled = exception as WriteCanceledException;
                string id = Quote(known?.RequestId ?? canceled?.RequestId ?? ""), zone = Quote(known?.BirthZone ?? canceled?.BirthZone);
                fields = $@",""failure"":{{""fate"":""{fate}"",""message"":{Quote(exception.Message)},""request_id"":{id},""birth_zone"":{zone}}}";
            }
            Tell(order, fields);
        }

        private static void Tell(Json order, string fields)
        {
            byte[] line = Encoding.UTF8.GetBytes("{\"n\":" + order["n"].Text + fields + "}\n");
            lock (Output) Output.Write(line, 0, line.Length);
        }

        /// <summary>Returns the answer's fields, each after a comma.</summary>
        private static async Task<string> ObeyAsync(EdgewardClient client, Json order)
        {
            Partition partition = PartitionAt(client, order["at"]);
            TimeSpan timeout = TimeSpan.FromMilliseconds(Math.Max(1, order["timeout_ms"].Integer));
            Partition timed = partition.WithTimeout(timeout);
            switch (order["do"].Text)
            {
                case "get":
                    Lookup lookup = await timed.LookUpAsync(order["key"].Text);
                    return Version(lookup.Version) + ",\"results\":[" + DescribeGet(lookup.Item) + "]";
                case "work":
                    Item timer = (await timed.ScanPageAsync(KeyRange.All.From("~wake/"), 1)).Items[0];
                    return Describe(await timed.TransactAsync(new Transaction().Acknowledge(timer.Key).Add("paid", 1))) + ",\"next\":" + Quote(timer.Value.ToString());
                case "nearby":
                    return await ReadNearbyAsync(timed, order);
                case "write":
                    return Describe(await timed.TransactAsync(TransactionOf(order), order["id"].Text));
                case "trade":
                    Func<string, bool> decides = place => !order["decider"].IsNull && order["decider"].Items[1].Text == order[place].Items[1].Text;
                    var theirs = new TradePart(PartitionAt(client, order["to"]), WithSteps(new Transaction(), order["their_steps"]), decides("to"));
                    TradePart[] parts = { new TradePart(partition, TransactionOf(order), decides("at")), theirs };
                    return Describe(await client.TradeAsync(parts, order["id"].Text, new CancellationTokenSource(timeout).Token));
                case "issue":
                    IssuedPartition issued = await client.IssuePartitionAsync(
                        partition.Keyspace, partition.Name, TimeSpan.FromHours(1), TransactionOf(order), order["id"].Text, order["zone"].Text,
                        new CancellationTokenSource(timeout).Token);
                    return Version(issued.Result.Version) + ",\"next\":" + Quote(issued.Partition.Name.ToString());
                case "scan":
                    Page page = await timed.ScanPageAsync(KeyRange.All.From(order["key"].Text), (int)order["page_length"].Integer);
                    return Version(page.Version) + ",\"items\":" + List(page.Items, Describe) + ",\"next\":" + Quote(page.Rest?.Start.ToString());
                case "outcome":
                    WriteOutcome outcome = await timed.GetOutcomeAsync(order["id"].Text);
                    if (outcome == null) throw new InvalidOperationException("it is not decided");
                    return Describe(outcome.Result ?? throw outcome.Rejection);
                case "watch":
                    for (Watcher watcher = partition.Watch(); ;)
                    {
                        Update update = await watcher.NextAsync();
                        Tell(order, Version(update.Through) + ",\"changes\":" + List(update.Changes, Describe));
                    }
                case "snapshot":
                    return Count((await partition.SnapshotAsync()).Items.Count);
                case "move":
                    await timed.MoveAsync(order["new_site"].Text);
                    return "";
                case "garble":
                    await timed.MoveAsync("\ud800");
                    return "";
                case "retries":
                    return Count(client.Statistics.Retries + client.Statistics.Hedges);
                case "flood":
                    return Count(await FloodAsync(client, partition, order, timeout));
                default:
                    using (var crash = new CancellationTokenSource(timeout)) return Count(await TransferAsync(client, partition, order, crash.Token));
            }
        }

        private static async Task<string> ReadNearbyAsync(Partition partition, Json order)
        {
            NearbyReader nearby = partition.WithAtLeast(order["least_version"].IsNull ? 0 : order["least_version"].Integer);
            if (!order["max_age_ms"].IsNull) nearby = nearby.WithMaxAge(TimeSpan.FromMilliseconds(order["max_age_ms"].Integer));
            Lookup got = await nearby.LookUpAsync(order["key"].Text);
            Page page = await nearby.ScanPageAsync(KeyRange.All);
            Snapshot snapshot = await nearby.SnapshotAsync();
            long ageMs = (long)new[] { got.Age, page.Age, snapshot.Age }.Min().TotalMilliseconds;
            return Version(new[] { got.Version, page.Version, snapshot.Version }.Min()) + ",\"results\":[" + DescribeGet(got.Item) + "]" +
                Count(await nearby.CountAsync(KeyRange.All)) + ",\"age_ms\":" + Number(ageMs);
        }

        private static async Task<int> TransferAsync(EdgewardClient client, Partition partition, Json order, CancellationToken crash)
        {
            switch (order["do"].Text)
            {
                case "transfer":
                    await partition.TransferAsync(order["key"].Text, PartitionAt(client, order["to"]), null, crash);
                    return 0;
                case "begin":
                    Item item = await partition.GetAsync(order["key"].Text, crash);
                    await partition.BeginTransferAsync(item, PartitionAt(client, order["to"]), null, crash);
                    return 0;
                case "finish":
                    IReadOnlyList<Transfer> transfers = await partition.GetUnfinishedTransfersAsync(crash);
                    await Task.Delay((int)order["dawdle_ms"].Integer);
                    foreach (Transfer transfer in transfers)
                    {
                        using (var next = new CancellationTokenSource((int)order["timeout_ms"].Integer)) await transfer.FinishAsync(null, next.Token);
                    }
                    return transfers.Count;
                case "sweep":
                    return await partition.SweepTicketsAsync(crash);
                default:
                    throw new NotSupportedException($"there is no order \"{order["do"].Text}\"");
            }
        }

        private static async Task<long> FloodAsync(EdgewardClient client, Partition stem, Json order, TimeSpan timeout)
        {
            Bytes key = "flood", value = new string('0', (int)order["width"].Integer);
            long durationMs = order["duration_ms"].Integer, count = 0;
            var clock = Stopwatch.StartNew();
            await Task.WhenAll(Enumerable.Range(0, (int)order["writers"].Integer).Select(async writer =>
            {
                Partition own = client.GetPartition(stem.Keyspace, $"{stem.Name}-{writer}").WithTimeout(timeout);
                while (clock.ElapsedMilliseconds < durationMs)
                {
                    try
                    {
                        await own.PutAsync(key, value);
                        Interlocked.Increment(ref count);
                    }
                    catch (EdgewardException)
                    {
                        // Only successes count.
                    }
                }
            }));
            return count;
        }

        private static Partition PartitionAt(EdgewardClient client, Json place) => client.GetPartition(place.Items[0].Text, place.Items[1].Text);

        private static Transaction TransactionOf(Json order)
        {
            var transaction = new Transaction();
            Json least = order["at_least"];
            if (!least.IsNull) transaction.IfInteger(least["key"].Text, Compare.GreaterOrEqual, least["number"].Integer);
            return WithSteps(transaction, order["steps"]);
        }

        private static Transaction WithSteps(Transaction transaction, Json steps)
        {
            foreach (Json step in steps.Items)
            {
                Bytes key = step["key"].Text;
                switch (step["kind"].Text)
                {
                    case "put": transaction.Put(key, step["number"].Text.PadLeft((int)step["width"].Integer, '0')); break;
                    case "add": transaction.Add(key, step["number"].Integer); break;
                    case "enqueue": transaction.Enqueue(step["key"].Text, key, TimeSpan.FromMilliseconds(step["number"].Integer)); break;
                    case "delete": transaction.Delete(key); break;
                    default: transaction.Get(key); break;
                }
            }
            return transaction;
        }

        private static string Describe(WriteResult write) =>
            Version(write.Version) + (write.Applied ? ",\"results\":" + List(write.Results, Describe) : ",\"failed_condition\":" + write.FailedCondition);

        private static string Describe(ActionResult result)
        {
            switch (result.Kind)
            {
                case ActionKind.Add: return "{\"sum\":" + Number(result.Integer) + "}";
                case ActionKind.Get: return DescribeGet(result.Item);
                case ActionKind.Delete: return result.Existed ? "{\"found\":true}" : "{}";
                default: return "{}";
            }
        }

        private static string DescribeGet(Item item) => item == null ? "{}" : "{\"found\":true,\"item\":" + Describe(item) + "}";

        private static string Describe(Item item) =>
            "{\"key\":" + Quote(item.Key.ToString()) + ",\"value\":" + Quote(item.Value.ToString()) + Version(item.Version) + "}";

        private static string Describe(Change change) => "{\"edits\":" + List(change.Edits, Describe) + Version(change.Version) + "}";

        private static string Describe(Edit edit) => $"[{Quote(edit.Key.ToString())},{Quote(edit.Kind == EditKind.Put ? edit.Value.ToString() : null)}]";

        private static string Version(long version) => ",\"version\":" + Number(version);

        private static string Count(long count) => ",\"count\":" + Number(count);

        private static string Number(long number) => number.ToString(CultureInfo.InvariantCulture);

        private static string List<T>(IEnumerable<T> values, Func<T, string> describe) => "[" + string.Join(",", values.Select(describe)) + "]";

        private static string Quote(string text)
        {
            if (text == null) return "null";
            var quoted = new StringBuilder(text.Length + 2).Append('"');
            foreach (char next in text)
            {
                if (next < ' ' || next == '"' || next == '\\') quoted.Append($"\\u{(int)next:x4}");
                else quoted.Append(next);
            }
            return quoted.Append('"').ToString();
        }
    }
}
