namespace Edgeward
{
    /// <summary>What a write must be repeated with.</summary>
    internal sealed class WriteId
    {
        public WriteId(string text, bool isGiven, string birthZone)
        {
            Text = text;
            IsGiven = isGiven;
            BirthZone = birthZone;
        }

        /// <summary>The request ID.</summary>
        public string Text { get; }

        /// <summary>Whether it came from the caller, so that an earlier call with it may have applied.</summary>
        public bool IsGiven { get; }

        /// <summary>Null unless the write asks for an issued name.</summary>
        public string BirthZone { get; }
    }
}
