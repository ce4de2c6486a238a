using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Text.RegularExpressions;
using Edgeward.Net;
using Edgeward.Wire;

namespace Edgeward.Tests
{
    /// <summary>The codecs. <see cref="LiveTests"/> checks each message against real nodes.</summary>
    internal static class WireTests
    {
        public static void Run(Suite suite)
        {
            suite.Test("wire: the reasons are those of the .proto", () =>
            {
                MatchCollection reasons = Regex.Matches(File.ReadAllText("../../proto/edgeward/v1/edgeward.proto"), @"REASON_(\w+) = (\d+);");
                Assert.True(reasons.Count > 0);
                foreach (Match reason in reasons)
                {
                    Assert.Equal(reason.Groups[1].Value.Replace("_", ""), ((ErrorReason)int.Parse(reason.Groups[2].Value)).ToString().ToUpperInvariant());
                }
            });

            suite.Test("wire: a request ID is a UUIDv7 of the given time", () =>
            {
                string id = RequestIds.Create(DateTimeOffset.FromUnixTimeMilliseconds(0x01890a5dac96));
                Assert.True(Regex.IsMatch(id, "^01890a5d-ac96-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$"), id);
                Assert.Equal(1000, Enumerable.Range(0, 1000).Select(i => RequestIds.Create(DateTimeOffset.MaxValue)).Distinct().Count());
            });

            suite.Test("wire: a range delete with no limit sends none, as in every SDK that may repeat it", () =>
            {
                Func<Transaction, int> size = it => it.WriteTo(new ProtoWriter()).Length;
                KeyRange quests = KeyRange.Prefix("quest/");
                Assert.Equal(new ProtoWriter().Integer(4, 1000).Length, size(new Transaction().DeleteRange(quests, 1000)) - size(new Transaction().DeleteRange(quests)));
            });

            suite.Test("wire: a refusal stays one if an unknown field follows it", () =>
            {
                Bytes refusal = new ProtoWriter().Integer(1, (int)ErrorReason.PartitionFull).Integer(2, (int)Fate.Refused).ToArray();
                ProtoWriter reply = new ProtoWriter().Integer(1, 257).Blob(2, refusal).Integer(16, 1).Text(10, "later");
                Assert.True(new Reply(new ProtoReader(reply.Buffer, 0, reply.Length)).Error?.Reason == ErrorReason.PartitionFull);
            });

            suite.Test("wire: an action's result is found behind an unknown field", () =>
            {
                Bytes sum = new ProtoWriter().Integer(16, 1).Text(6, "later").Integer(2, 14).ToArray();
                Bytes put = new ProtoWriter().Integer(16, 1).ToArray();
                ProtoWriter written = new ProtoWriter().Blob(4, sum).Blob(4, put).Integer(5, 1);
                IReadOnlyList<ActionResult> results = Responses.ReadWrite(new WriteResponseMessage(new ProtoReader(written.Buffer, 0, written.Length))).Results;
                Assert.Equal(7L, results[0].Integer);
                Assert.True(results[1].Kind == ActionKind.Put);
            });

            suite.Test("wire: JSON may have escapes, and must be whole", () =>
            {
                Assert.Equal("é\n\"", Json.Parse("{\"a\": [1.5e3, {}, \"\\u00e9\\n\\\"\"]}")["a"].Items[2].Text);
                foreach (string bad in new[] { "", "{\"a\"", "[1 2]", "<html>", new string('[', 10000) }) Assert.Throws<FormatException>(() => Json.Parse(bad));
            });

            suite.Test("wire: a message may be fragmented around a ping, and arrive a byte at a time", () =>
                Assert.Sequence("Ping:09 Binary:01-02-03 Binary:04", ReadFrames(0x02, 2, 1, 2, 0x89, 1, 9, 0x80, 126, 0, 1, 3, 0x82, 1, 4)));

            suite.Test("wire: huge, masked and text frames are refused", () =>
            {
                Assert.Throws<IOException>(() => ReadFrames(0x82, 127, 0xff, 0, 0, 0, 0, 0, 0, 1));
                Assert.Throws<IOException>(() => ReadFrames(0x82, 0x81));
                Assert.Throws<IOException>(() => ReadFrames(0x81, 0));
            });
        }

        private static List<string> ReadFrames(params byte[] bytes)
        {
            var reader = new FrameReader();
            var frames = new List<string>();
            foreach (byte next in bytes)
            {
                ArraySegment<byte> space = reader.GetSpace();
                space.Array[space.Offset] = next;
                reader.Advance(1);
                while (reader.TryRead(out Opcode opcode, out ArraySegment<byte> payload))
                {
                    frames.Add($"{opcode}:{BitConverter.ToString(payload.Array, payload.Offset, payload.Count)}");
                }
            }
            return frames;
        }
    }
}
