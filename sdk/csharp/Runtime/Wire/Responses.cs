using System;

namespace Edgeward.Wire
{
    /// <summary>Decodes the responses of edgeward.proto. The delegates are cached, so that a call allocates none.</summary>
    internal static class Responses
    {
        public static readonly Func<ProtoReader, long> Version = body => body.Find(1).Integer;

        public static readonly Func<ProtoReader, Item> Item = body => ReadOptionalItem(body.Find(3));

        public static readonly Func<ProtoReader, Lookup> Lookup = body => new Lookup(Version(body), Item(body));

        public static readonly Func<ProtoReader, long> Count = body => body.Find(3).Integer;

        public static readonly Func<ProtoReader, bool> Existed = body => body.Find(4).Message().Find(1).Boolean;

        public static readonly Func<ProtoReader, long> Sum = body => body.Find(4).Message().Find(2).Signed;

        public static readonly Func<ProtoReader, WriteResult> Write = body =>
            new WriteResult(
                Version(body),
                body.Find(5).Boolean ? (int?)null : body.Find(3).Int32,
                ReadAll(body, 4, result => ReadActionResult(result)));

        public static readonly Func<ProtoReader, WriteOutcome> Outcome = body =>
        {
            ProtoReader written = body.Find(3), rejected = body.Find(4);
            if (written.IsPresent) return new WriteOutcome(Write(written.Message()), null);
            return rejected.IsPresent ? new WriteOutcome(null, ReadFailure(rejected.Message()).ToException()) : null;
        };

        public static readonly Func<ProtoReader, Update> Update = body =>
            new Update(body.Find(1).Integer, ReadAll(body, 3, change => ReadChange(change)));

        public static readonly Func<ProtoReader, Location> Location = body =>
            new Location(
                body.Find(2).Int32,
                body.Find(3).Text(),
                body.Find(4).Text(),
                body.Find(5).Integer,
                body.Find(10).IsPresent ? body.Find(10).Text() : null);

        public static Page ReadPage(ProtoReader body, KeyRange range, bool reverse)
        {
            ProtoReader next = body.Find(4);
            KeyRange? rest = null;
            if (next.IsPresent) rest = reverse ? range.Before(next.Blob()) : range.From(next.Blob());
            return new Page(Version(body), ReadAll(body, 3, item => ReadItem(item)), rest);
        }

        public static Failure ReadFailure(ProtoReader error)
        {
            // A fate from a later version of the protocol allows no conclusion.
            int fate = error.Find(2).Int32;
            return new Failure(
                (ErrorReason)error.Find(1).Int32,
                fate <= (int)Fate.Refused ? (Fate)fate : Fate.Unknown,
                error.Find(3).Text(),
                error.Find(6).Int32);
        }

        private static Item ReadOptionalItem(ProtoReader field) => field.IsPresent ? ReadItem(field.Message()) : null;

        private static Item ReadItem(ProtoReader item) =>
            new Item(item.Find(1).Blob(), item.Find(2).Blob(), item.Find(3).Integer, item.Find(4).OptionalTime);

        private static ActionResult ReadActionResult(ProtoReader result)
        {
            while (result.MoveNext() && result.Field > 5)
            {
                // A field from a later version is skipped.
            }
            ProtoReader inner = result.Message();
            switch (result.Field)
            {
                case 1: return new ActionResult(ActionKind.Delete, 0, result.Boolean, null);
                case 2: return new ActionResult(ActionKind.Add, result.Signed, false, null);
                case 3: return new ActionResult(ActionKind.Get, 0, false, ReadOptionalItem(inner.Find(1)));
                case 4: return new ActionResult(ActionKind.Max, inner.Find(1).Signed, inner.Find(2).Boolean, null);
                case 5: return new ActionResult(ActionKind.DeleteRange, inner.Find(1).Integer, inner.Find(2).Boolean, null);
                default: return new ActionResult(ActionKind.Put, 0, false, null);
            }
        }

        private static Change ReadChange(ProtoReader change) =>
            new Change(change.Find(1).Integer, ReadAll(change, 2, edit => ReadEdit(edit)));

        private static Edit ReadEdit(ProtoReader edit) =>
            new Edit((EditKind)edit.Find(1).Int32, edit.Find(2).Blob(), edit.Find(3).Blob(), edit.Find(4).Boolean, edit.Find(5).OptionalTime);

        private static T[] ReadAll<T>(ProtoReader message, int field, Func<ProtoReader, T> read)
        {
            int count = 0;
            for (ProtoReader counter = message; counter.MoveNext();)
            {
                if (counter.Field == field) count++;
            }
            T[] values = count == 0 ? Array.Empty<T>() : new T[count];
            for (int at = 0; message.MoveNext();)
            {
                if (message.Field == field) values[at++] = read(message.Message());
            }
            return values;
        }
    }
}
