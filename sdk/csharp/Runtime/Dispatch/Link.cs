using System;
using System.IO;
using Edgeward.Wire;

namespace Edgeward.Dispatch
{
    /// <summary>What links need from the dispatcher, and tell it.</summary>
    internal interface ILinkOwner
    {
        TimerHeap Timers { get; }

        byte[] Hello { get; }

        void OnOpened();

        void OnBatch(NodeStream stream, ReplyBatch batch, ProtoReader replies);

        void OnBytes(NodeStream stream);

        /// <summary>The stream is null if the connection never got that far.</summary>
        void OnClosed(NodeStream stream, Failure why);
    }

    /// <summary>The connection to one node, which is opened again whenever it fails.</summary>
    internal sealed class Link : IConnectionListener
    {
        public const int HandshakeRoundTrips = 3;
        public const double FirstReconnectMs = 20;

        private const double ConnectTimeoutMs = 3000;
        private const double MaxReconnectMs = 500;

        private readonly IEventLoop _loop;
        private readonly ILinkOwner _owner;
        private readonly Random _random;
        private IConnection _connection;

        /// <summary>When it began to open, or when it is to be opened again.</summary>
        private double _since = double.NegativeInfinity;

        public Link(Node node, IEventLoop loop, ILinkOwner owner, Random random)
        {
            Node = node;
            _loop = loop;
            _owner = owner;
            _random = random;
        }

        public Node Node { get; }

        /// <summary>Zero at the client's site, one in the rest of its zone, and higher for each further zone.</summary>
        public int Tier { get; set; }

        /// <summary>To the node's zone, according to the topology.</summary>
        public double RoundTripMs { get; set; }

        /// <summary>Null until the node's first batch has come.</summary>
        public NodeStream Stream { get; private set; }

        public Standing Standing => Stream?.Standing ?? Standing.Unreachable;

        public bool IsUsable => Standing <= Standing.Slow;

        public bool IsOpening => _connection != null && Stream == null;

        /// <summary>How many connections have failed in a row.</summary>
        public int Failures { get; set; }

        public bool IsDue(double now) => _connection == null && now >= _since;

        public void Open(double now)
        {
            _since = now;
            _connection = _loop.Open(Node.Url, _owner.Hello, this);
        }

        /// <summary>Gives up on a connection that is taking too long to open.</summary>
        public void CheckOpening(double now, double ownPauseMs)
        {
            if (!IsOpening) return;
            _since = Math.Min(now, _since + ownPauseMs);
            if (now - _since >= ConnectTimeoutMs) OnClosed("it did not answer");
        }

        /// <summary>Closes it as if it had never been opened, and returns its stream if it had one.</summary>
        public NodeStream Reset()
        {
            NodeStream stream = Stream;
            _connection?.Close();
            _connection = null;
            Stream = null;
            _since = double.NegativeInfinity;
            Failures = 0;
            return stream;
        }

        /// <summary>Ends a connection that has failed. The pause before the next grows with each failure.</summary>
        public void Fail(Failure why)
        {
            int failures = Failures;
            NodeStream stream = Reset();
            _since = _loop.Now + why.RetryAfterMs + _random.Jitter(Math.Min(FirstReconnectMs * Math.Pow(2, failures), MaxReconnectMs));
            Failures = failures + 1;
            _owner.OnClosed(stream, why);
        }

        public void OnBytes()
        {
            if (Stream != null) _owner.OnBytes(Stream);
        }

        public void OnMessage(ProtoReader message)
        {
            try
            {
                var batch = new ReplyBatch(message);
                if (batch.Error != null) Fail(batch.Error);
                else if (Stream == null) OpenStream(batch);
                else _owner.OnBatch(Stream, batch, message);
            }
            catch (InvalidDataException malformed)
            {
                OnClosed(malformed.Message);
            }
        }

        public void OnClosed(string why) => Fail(Failure.Retryable(ErrorReason.Unreachable, $"{Node.Url}: {why}"));

        private void OpenStream(ReplyBatch first)
        {
            // The client may be further from its site than the topology supposes.
            double now = _loop.Now;
            double measuredMs = (now - _since) / (2 * HandshakeRoundTrips);
            Stream = new NodeStream(Node, _connection, new Keepalive(now, Math.Max(RoundTripMs, measuredMs)), _owner.Timers);
            Stream.Advise(first);
            Failures = 0;
            _owner.OnOpened();
        }
    }
}
