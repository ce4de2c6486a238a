namespace Edgeward
{
    /// <summary>An error as plain data. Most errors are retried, and an exception for each would be costly.</summary>
    internal sealed class Failure
    {
        public static readonly Failure Closed = new Failure(ErrorReason.Closed, Fate.Refused, "the client has been disposed");

        public Failure(ErrorReason reason, Fate fate, string message, int retryAfterMs = 0)
        {
            Reason = reason;
            Fate = fate;
            Message = message;
            RetryAfterMs = retryAfterMs;
        }

        public ErrorReason Reason { get; }

        public Fate Fate { get; }

        public string Message { get; }

        public int RetryAfterMs { get; }

        public static Failure Retryable(ErrorReason reason, string message) => new Failure(reason, Fate.Retry, message);

        public static Failure NoRoom(int node) => Retryable(ErrorReason.Overloaded, $"n{node} had no room for the call in time");

        public EdgewardException ToException() => new EdgewardException(Reason, Fate, Message, null, RetryAfterMs);
    }
}
