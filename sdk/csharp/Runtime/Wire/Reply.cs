namespace Edgeward.Wire
{
    /// <summary>The envelope of a <c>Reply</c>. Only the call that it answers knows how to decode the body.</summary>
    internal struct Reply
    {
        private const int ErrorField = 2;
        private const int LocationField = 8;
        private const int IssuedField = 9;
        private const int CountField = 12;

        public Reply(ProtoReader reply) : this()
        {
            int type = 0;
            while (reply.MoveNext())
            {
                if (reply.Field == 1)
                {
                    Tag = reply.Integer;
                }
                else if (IsResponse(reply.Field))
                {
                    type = reply.Field;
                    Body = reply.Message();
                }
            }
            switch (type)
            {
                case 0:
                    Error = new Failure(ErrorReason.Unspecified, Fate.Unknown, "the reply was empty");
                    break;
                case ErrorField:
                    Error = Responses.ReadFailure(Body);
                    Leader = Body.Find(4).OptionalInt32;
                    break;
                case LocationField:
                    Leader = Body.Find(2).Int32;
                    break;
                case IssuedField:
                    // Its leader belongs to the name that was issued, and not to the call's route.
                    break;
                default:
                    Leader = Body.Find(2).OptionalInt32;
                    break;
            }
        }

        public long Tag { get; }

        public ProtoReader Body { get; }

        /// <summary>Null for a success.</summary>
        public Failure Error { get; }

        public int? Leader { get; }

        /// <summary>Any other field is the trace, or is from a later version, and is skipped.</summary>
        private static bool IsResponse(int field) => field >= ErrorField && field <= IssuedField || field == CountField;
    }
}
