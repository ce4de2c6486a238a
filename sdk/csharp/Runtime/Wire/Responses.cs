using System;
using System.IO;

namespace Edgeward.Wire
{
    /// <summary>Turns the messages that a node sends into the API's results.</summary>
    internal static class Responses
    {
        public static readonly Func<ReplyMessage, long> Version = reply => Expect(reply.Write).Version;

        public static readonly Func<ReplyMessage, Item> Item = reply => ReadItem(Expect(reply.Get).Item);

        public static readonly Func<ReplyMessage, Lookup> Lookup = reply => new Lookup(Expect(reply.Get).Version, Item(reply), Age(Expect(reply.Get).AgeMs));

        public static readonly Func<ReplyMessage, long> Count = reply => Expect(reply.Count).Count;

        public static readonly Func<ReplyMessage, bool> Existed = reply => Expect(OnlyResult(reply)?.Existed);

        public static readonly Func<ReplyMessage, long> Sum = reply => Expect(OnlyResult(reply)?.Sum);

        public static readonly Func<ReplyMessage, WriteResult> Write = reply => ReadWrite(Expect(reply.Write));

        public static readonly Func<ReplyMessage, WriteOutcome> Outcome = reply =>
        {
            OutcomeResponseMessage outcome = Expect(reply.Outcome);
            if (outcome.Written.HasValue) return new WriteOutcome(ReadWrite(outcome.Written.Value), null);
            return outcome.Rejected.HasValue ? new WriteOutcome(null, ReadFailure(outcome.Rejected.Value).ToException()) : null;
        };

        public static readonly Func<ReplyMessage, Update> Update = reply =>
        {
            WatchResponseMessage watch = Expect(reply.Watch);
            return new Update(watch.Through, watch.ReadChanges(change => ReadChange(new ChangeMessage(change))));
        };

        public static readonly Func<ReplyMessage, Location> Location = reply =>
        {
            LocationMessage location = Expect(reply.Location);
            return new Location(location.Leader, location.Site, location.Zone, location.Bytes, location.Pinned);
        };

        private static readonly long MaxUnixMilliseconds = DateTimeOffset.MaxValue.ToUnixTimeMilliseconds();

        public static T Expect<T>(T? field) where T : struct =>
            field ?? throw new InvalidDataException("The reply is not of the kind that was asked for.");

        public static Page ReadPage(ReplyMessage reply, KeyRange range, bool reverse)
        {
            ScanResponseMessage page = Expect(reply.Scan);
            Bytes? next = page.Next;
            KeyRange? rest = null;
            if (next.HasValue) rest = reverse ? range.Before(next.Value) : range.From(next.Value);
            return new Page(page.Version, page.ReadItems(item => ReadItem(new ItemMessage(item))), rest, Age(page.AgeMs));
        }

        public static WriteResult ReadWrite(WriteResponseMessage write) =>
            new WriteResult(
                write.Version,
                write.Applied ? (int?)null : write.FailedCondition ?? 0,
                write.ReadResults(result => ReadActionResult(new ActionResultMessage(result))));

        /// <summary>A fate from a later version of the protocol allows no conclusion.</summary>
        public static Failure ReadFailure(ErrorMessage error) =>
            new Failure((ErrorReason)error.Reason, error.Fate <= (int)Fate.Refused ? (Fate)error.Fate : Fate.Unknown, error.Message, error.RetryAfterMs);

        /// <summary>A huge time to live gives the latest date.</summary>
        public static DateTimeOffset Time(long unixMs) =>
            DateTimeOffset.FromUnixTimeMilliseconds(unixMs < 0 ? MaxUnixMilliseconds : Math.Min(unixMs, MaxUnixMilliseconds));

        /// <summary>The reader gives no number above <see cref="int.MaxValue"/>, and nor is any greatest age.</summary>
        private static TimeSpan Age(int? ms) => ms == int.MaxValue ? TimeSpan.MaxValue : TimeSpan.FromMilliseconds(ms ?? 0);

        private static DateTimeOffset? OptionalTime(long? unixMs) => unixMs.HasValue ? Time(unixMs.Value) : (DateTimeOffset?)null;

        private static ActionResultMessage? OnlyResult(ReplyMessage reply)
        {
            ActionResultMessage[] results = Expect(reply.Write).ReadResults(result => new ActionResultMessage(result));
            return results.Length == 1 ? results[0] : (ActionResultMessage?)null;
        }

        private static Item ReadItem(ItemMessage? found)
        {
            if (!found.HasValue) return null;
            ItemMessage item = found.Value;
            return new Item(item.Key, item.Value, item.Version, OptionalTime(item.ExpiresAtMs));
        }

        private static ActionResult ReadActionResult(ActionResultMessage result)
        {
            switch (result.Kind)
            {
                case ActionResultMessage.KindCase.Existed: return new ActionResult(ActionKind.Delete, 0, result.Existed.Value, null);
                case ActionResultMessage.KindCase.Sum: return new ActionResult(ActionKind.Add, result.Sum.Value, false, null);
                case ActionResultMessage.KindCase.Got: return new ActionResult(ActionKind.Get, 0, false, ReadItem(result.Got.Value.Item));
                case ActionResultMessage.KindCase.Max: return new ActionResult(ActionKind.Max, result.Max.Value.Value, result.Max.Value.Raised, null);
                case ActionResultMessage.KindCase.DeletedRange:
                    return new ActionResult(ActionKind.DeleteRange, result.DeletedRange.Value.Count, result.DeletedRange.Value.More, null);
                default: return new ActionResult(ActionKind.Put, 0, false, null);
            }
        }

        private static Change ReadChange(ChangeMessage change) => new Change(change.Version, change.ReadEdits(edit => ReadEdit(new EditMessage(edit))));

        private static Edit ReadEdit(EditMessage edit) => new Edit((EditKind)edit.Kind, edit.Key, edit.Value, edit.Expired, OptionalTime(edit.ExpiresAtMs));
    }
}
