using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Net;
using System.Net.Sockets;
using System.Threading;
using System.Threading.Tasks;
using Edgeward.Dispatch;

namespace Edgeward.Net
{
    /// <summary>A client's one thread, which waits for all its sockets and for the work that other threads post.</summary>
    internal sealed class SocketLoop : IEventLoop
    {
        private readonly Dialer _dialer;
        private readonly Stopwatch _clock = Stopwatch.StartNew();
        private readonly List<WebSocketConnection> _connections = new List<WebSocketConnection>();
        private readonly List<Socket> _readable = new List<Socket>();
        private readonly List<Socket> _writable = new List<Socket>();
        private readonly byte[] _datagram = new byte[1];
        private readonly Queue<Work> _taken = new Queue<Work>();

        /// <summary>It guards the fields that follow.</summary>
        private readonly object _gate = new object();
        private readonly Queue<Work> _posted = new Queue<Work>();
        private bool _isWaiting;
        private bool _isStopped;

        /// <summary>Only a socket can interrupt <see cref="Socket.Select"/>, so this one sends datagrams to itself.</summary>
        private Socket _alarm = OpenAlarm();

        public SocketLoop(Dialer dialer)
        {
            _dialer = dialer;
        }

        public double Now => _clock.Elapsed.TotalMilliseconds;

        public void Start(Func<double> turn, Action<Exception> onStopped) =>
            new Thread(() => Run(turn, onStopped)) { Name = "Edgeward", IsBackground = true }.Start();

        public bool TryPost(Action<object> work, object state) => TryPost(new Work(work, state), isLast: false);

        public void Stop() => TryPost(new Work(state => { }, null), isLast: true);

        public IConnection Open(Uri node, byte[] hello, IConnectionListener listener)
        {
            var connection = new WebSocketConnection(listener);
            _connections.Add(connection);
            Task.Run(() => connection.OpenAsync(_dialer, node, hello, this));
            return connection;
        }

        private static Socket OpenAlarm()
        {
            var alarm = new Socket(AddressFamily.InterNetwork, SocketType.Dgram, ProtocolType.Udp);
            alarm.Bind(new IPEndPoint(IPAddress.Loopback, 0));
            alarm.Connect(alarm.LocalEndPoint);
            alarm.Blocking = false;
            return alarm;
        }

        private bool TryPost(Work work, bool isLast)
        {
            Socket alarm;
            lock (_gate)
            {
                if (_isStopped) return false;
                _posted.Enqueue(work);
                _isStopped = isLast;
                if (!_isWaiting) return true;
                _isWaiting = false;
                alarm = _alarm;
            }
            try
            {
                // If this fails, the work waits for the next tick.
                alarm.Send(_datagram, 0, 1, SocketFlags.None, out SocketError ignored);
            }
            catch (ObjectDisposedException)
            {
                // The loop has woken by itself, and has stopped or has replaced the alarm.
            }
            return true;
        }

        private void Run(Func<double> turn, Action<Exception> onStopped)
        {
            Exception crash = null;
            try
            {
                while (RunPosted()) Poll(turn());
            }
            catch (Exception exception)
            {
                // Callers would wait for good if the thread merely ended.
                crash = exception;
                Stop();
                RunPosted();
            }
            finally
            {
                onStopped(crash);
                _alarm.Dispose();
            }
        }

        /// <summary>Returns whether more may come.</summary>
        private bool RunPosted()
        {
            bool isStopped;
            lock (_gate)
            {
                while (_posted.Count > 0) _taken.Enqueue(_posted.Dequeue());
                isStopped = _isStopped;
            }
            while (_taken.Count > 0) _taken.Dequeue().Run();
            return !isStopped;
        }

        private void Poll(double until)
        {
            _connections.RemoveAll(connection => connection.IsClosed);
            _readable.Clear();
            _writable.Clear();
            _readable.Add(_alarm);
            foreach (WebSocketConnection connection in _connections)
            {
                if (connection.Socket == null) continue;
                _readable.Add(connection.Socket);
                if (connection.UnsentBytes > 0) _writable.Add(connection.Socket);
            }

            int waitMs = (int)Math.Ceiling(Math.Max(0, until - Now));
            lock (_gate)
            {
                if (_posted.Count > 0) waitMs = 0;
                _isWaiting = waitMs > 0;
            }
            Socket.Select(_readable, _writable.Count > 0 ? _writable : null, null, 1000 * waitMs);
            lock (_gate) _isWaiting = false;

            if (_readable.Contains(_alarm)) ResetAlarm();
            for (int i = 0; i < _connections.Count; i++) _connections[i].Poll(_readable.Contains(_connections[i].Socket));
        }

        private void ResetAlarm()
        {
            _alarm.Receive(_datagram, 0, 1, SocketFlags.None, out SocketError error);
            if (error == SocketError.Success || error == SocketError.WouldBlock) return;

            // A phone may take an app's sockets away while it is suspended.
            _alarm.Dispose();
            lock (_gate) _alarm = OpenAlarm();
        }

        private struct Work
        {
            private readonly Action<object> _action;
            private readonly object _state;

            public Work(Action<object> action, object state)
            {
                _action = action;
                _state = state;
            }

            public void Run() => _action(_state);
        }
    }
}
