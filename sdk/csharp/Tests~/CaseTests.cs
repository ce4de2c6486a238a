using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading.Tasks;
using Edgeward.Wire;

namespace Edgeward.Tests
{
    /// <summary>Runs the table of cases that every SDK must pass. docs/reference/sdk-behaviour.md explains its steps.</summary>
    internal static class CaseTests
    {
        /// <summary>Pauses are drawn at random, so each case runs with each of these.</summary>
        private static readonly int[] Seeds = { 1, 2, 3 };

        public static void Run(Suite suite)
        {
            foreach (Json testCase in World.Table["cases"].Items)
            {
                suite.Test(testCase["name"].Text, () => Array.ForEach(Seeds, seed => RunCase(testCase["steps"].Items, seed, testCase["player"].Boolean)));
            }
        }

        private static void RunCase(IReadOnlyList<Json> steps, int seed, bool isPlayer)
        {
            var world = new World(seed, isPlayer: isPlayer);
            for (int i = 0; i < steps.Count; i++)
            {
                try
                {
                    Do(world, steps[i]);
                }
                catch (Exception cause)
                {
                    throw new InvalidOperationException($"with seed {seed}, step {i + 1} ({steps[i]["do"].Text})", cause);
                }
            }
            Assert.Sequence("", world.Untaken.Select(attempt => attempt.Label));
        }

        private static void Do(World world, Json step)
        {
            string call = step["call"].Text, partition = step["partition"].Text ?? "p";
            List<ScriptedNode> nodes = step["nodes"].Items.Select(id => world.Nodes[(int)id.Integer]).ToList();
            switch (step["do"].Text)
            {
                case "start":
                    for (long left = Optional(step["count"]) ?? 1; left > 0; left--)
                    {
                        world.Start(call, step["op"].Text ?? "put", partition, Optional(step["timeout_ms"]) ?? 3000);
                    }
                    world.Run(0);
                    break;
                case "learn": world.Learn(step["leader"].Integer, partition, Optional(step["successor"])); break;
                case "wait": world.Run(step["ms"].Integer); break;
                case "expect":
                    world.Run(step["ms"].Integer);
                    Expect(world.Take(call), step);
                    break;
                case "reply": world.Reply(call, Optional(step["leader"]), step["error"], (int)step["attempt"].Integer, more: step["more"].Boolean); break;
                case "set": nodes.ForEach(node => node.Set(step)); break;
                case "close":
                    Assert.Equal(Optional(step["count"]) ?? nodes.Count, nodes.LongCount(node => node.IsOpen));
                    nodes.FindAll(node => node.IsOpen).ForEach(node => node.Close(step["error"]));
                    break;
                case "outcome":
                    world.Run(1);
                    foreach (Task task in world.Calls(call)) CheckOutcome(task, step["state"].Text, step["error"], !step["placement"].IsNull);
                    break;
                case "streams":
                    Assert.Sequence("", world.OpenStreams.Except(nodes.Select(node => node.Id)));
                    Assert.Equal(Optional(step["count"]) ?? nodes.Count, world.OpenStreams.LongCount());
                    break;
                case "demand": Assert.Equal(step["calls"].Integer, nodes.Sum(node => node.Demand)); break;
                default: throw new NotSupportedException("this runner does not know the step");
            }
        }

        private static void Expect(List<Attempt> attempts, Json step)
        {
            Assert.True(IsWithin(attempts.Count, step["attempts"]), $"there were {attempts.Count} attempts");
            foreach (Attempt attempt in attempts)
            {
                Assert.True(step["at"].IsNull || step["at"].Items.Any(id => id.Integer == attempt.Node), $"one went to n{attempt.Node}");
                Assert.True(step["timeout_ms"].IsNull || IsWithin(attempt.TimeoutMs, step["timeout_ms"]), $"one had {attempt.TimeoutMs} ms");
            }
        }

        private static void CheckOutcome(Task task, string state, Json error, bool isPlacement)
        {
            Assert.Equal(state, !task.IsCompleted ? "pending" : task.IsFaulted ? "failed" : "succeeded");
            if (error.IsNull) return;
            Fate fate = ScriptedNode.ParseEnum<Fate>(error["fate"]);
            EdgewardException failure = Assert.Fails(ScriptedNode.ParseEnum<ErrorReason>(error["reason"]), fate, task);
            Assert.Equal(fate == Fate.Unknown && !isPlacement, failure.RequestId != null);
        }

        private static bool IsWithin(long value, Json bounds) => bounds.Items[0].Integer <= value && value <= bounds.Items[1].Integer;

        private static long? Optional(Json number) => number.IsNull ? (long?)null : number.Integer;
    }
}
