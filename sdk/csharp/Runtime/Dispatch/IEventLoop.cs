using System;
using Edgeward.Wire;

namespace Edgeward.Dispatch
{
    /// <summary>
    /// The one thread on which a client's dispatcher runs, with its clock and its sockets. The tests put a virtual
    /// clock and scripted nodes in its place. Other threads may use only <see cref="Now"/> and <see cref="TryPost"/>.
    /// </summary>
    internal interface IEventLoop
    {
        /// <summary>Monotonic milliseconds, as are all times in this namespace.</summary>
        double Now { get; }

        /// <summary>Calls <paramref name="turn"/> after every burst of work, and again by the time that it returns.</summary>
        /// <param name="turn">Returns when it is next due.</param>
        /// <param name="onStopped">Runs last, with the exception that stopped the loop, if one did.</param>
        void Start(Func<double> turn, Action<Exception> onStopped);

        /// <summary>Has the loop run this, in order, unless it has been stopped.</summary>
        bool TryPost(Action<object> work, object state);

        /// <summary>Begins to open a WebSocket. The listener is called on the loop, and never before this returns.</summary>
        IConnection Open(Uri node, byte[] hello, IConnectionListener listener);

        void Stop();
    }

    internal interface IConnection
    {
        /// <summary>What has been sent, and the network has not taken yet.</summary>
        int UnsentBytes { get; }

        /// <summary>Sends one message. It never blocks, throws or calls the listener.</summary>
        void Send(byte[] message, int count);

        /// <summary>After this the listener is not called again.</summary>
        void Close();
    }

    internal interface IConnectionListener
    {
        /// <summary>Only part of a message has come, which still shows that the node is alive.</summary>
        void OnBytes();

        /// <summary>The message is valid only until this returns.</summary>
        void OnMessage(ProtoReader message);

        void OnClosed(string why);
    }
}
