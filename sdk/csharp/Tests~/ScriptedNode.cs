using System;
using System.Collections.Generic;
using System.Linq;
using Edgeward.Dispatch;
using Edgeward.Wire;
using RequestType = Edgeward.Wire.CallMessage.RequestCase;

namespace Edgeward.Tests
{
    /// <summary>One <c>Call</c> as a scripted node received it.</summary>
    internal sealed class Attempt
    {
        public Attempt(int node, ProtoReader call)
        {
            RequestType type = new[] { RequestType.Put, RequestType.Get, RequestType.Move, RequestType.Pin, RequestType.Watch }.Single(it => call.Find((int)it).IsPresent);
            ProtoReader request = call.Find((int)type).Message();
            Assert.True(type != RequestType.Put || request.Find(3).Text() != "", "a write has no request ID");
            if (type == RequestType.Move || type == RequestType.Pin) MoveId = request.Find(4).Integer;
            Assert.True(MoveId != 0, "a move or pin has no ID");
            ResponseField = type == RequestType.Put ? 4 : type == RequestType.Get ? 3 : type == RequestType.Watch ? 7 : 8;
            Node = node;
            Tag = call.Find(1).Integer;
            TimeoutMs = call.Find(2).Integer;
            Request = call.Find((int)type).Blob();
            Label = request.Find(type == RequestType.Put ? 4 : type == RequestType.Pin ? 2 : 3).Text();
            Name = Label.Split('/')[0];
        }

        public int Node { get; }

        public long Tag { get; }

        public int ResponseField { get; }

        public long TimeoutMs { get; }

        public Bytes Request { get; }

        public long? MoveId { get; }

        /// <summary>The call's name and number.</summary>
        public string Label { get; }

        public string Name { get; }
    }

    /// <summary>A node that opens streams, answers pings, and otherwise does only what a test tells it.</summary>
    internal sealed class ScriptedNode : IConnection
    {
        private readonly Action<Attempt> _onAttempt;
        private readonly Queue<byte[]> _unread = new Queue<byte[]>();
        private IConnectionListener _listener;
        private bool _isGreetingDue;
        private long _received;
        private long _callLimit = long.MaxValue;
        private long _destinationLimit;
        private bool _silent;
        private bool _avoid;
        private bool _slow;
        private bool _cutOff;
        private bool _deaf;
        private bool _receiving;
        private long _maxWaitMs;
        private long _minTimeMs;
        private Json _refusal;

        public ScriptedNode(int id, Action<Attempt> onAttempt)
        {
            Id = id;
            _onAttempt = onAttempt;
        }

        public int Id { get; }

        public bool IsOpen { get; private set; }

        public long Demand { get; private set; }

        public int Pings { get; set; }

        /// <summary>The token and the site of the latest hello.</summary>
        public string Hello { get; private set; }

        public int UnsentBytes { get; set; }

        /// <summary>Reads a name such as REASON_TIMED_OUT.</summary>
        public static T ParseEnum<T>(Json name) => (T)Enum.Parse(typeof(T), string.Concat(name.Text.Split('_').Skip(1)), true);

        public IConnection Accept(byte[] hello, IConnectionListener listener)
        {
            var fields = new ProtoReader(hello, 0, hello.Length);
            Hello = $"{fields.Find(1).Text()} {fields.Find(2).Text()}";
            _listener = listener;
            _isGreetingDue = true;
            _received = 0;
            return this;
        }

        void IConnection.Send(byte[] message, int count) => _unread.Enqueue(message.Take(count).ToArray());

        void IConnection.Close()
        {
            _listener = null;
            _unread.Clear();
            IsOpen = false;
        }

        public void Break() => _listener.OnClosed("it was reset");

        /// <summary>Does the table's step <c>close</c>.</summary>
        public void Close(Json error)
        {
            if (error.IsNull)
            {
                Break();
                return;
            }
            ProtoWriter why = new ProtoWriter().Integer(1, (int)ParseEnum<ErrorReason>(error["reason"])).Integer(2, (int)ParseEnum<Fate>(error["fate"]));
            ProtoWriter batch = new ProtoWriter().Blob(15, (Bytes)why.Integer(6, error["retry_after_ms"].Integer).ToArray());
            _listener.OnMessage(new ProtoReader(batch.Buffer, 0, batch.Length));
        }

        /// <summary>Does the table's step <c>set</c>.</summary>
        public void Set(Json step)
        {
            bool wasSilent = _silent;
            if (!step["silent"].IsNull) _silent = step["silent"].Boolean;
            if (!step["avoid"].IsNull) _avoid = step["avoid"].Boolean;
            if (!step["cut_off"].IsNull) _cutOff = step["cut_off"].Boolean;
            if (!step["deaf"].IsNull) _deaf = step["deaf"].Boolean;
            if (!step["slow"].IsNull) _slow = step["slow"].Boolean;
            if (!step["max_wait_ms"].IsNull) _maxWaitMs = step["max_wait_ms"].Integer;
            if (!step["receiving"].IsNull) _receiving = step["receiving"].Boolean;
            if (!step["min_time_ms"].IsNull) _minTimeMs = step["min_time_ms"].Integer;
            if (!step["destination_limit"].IsNull) _destinationLimit = step["destination_limit"].Integer;
            if (!step["room"].IsNull) _callLimit = _received + step["room"].Integer;
            if (!step["refuse"].IsNull) _refusal = step["refuse"];
            ProtoWriter batch = new ProtoWriter().Boolean(4, wasSilent);
            foreach (Json node in step["down"].Items) batch.Integer(11, node.Integer);
            Say(batch);
        }

        public void Reply(Attempt attempt, long? leader, Json error, long? successor = null, bool more = false)
        {
            var response = new ProtoWriter();
            if (error.IsNull)
            {
                response.Integer(2, leader);
            }
            else
            {
                response.Integer(1, (int)ParseEnum<ErrorReason>(error["reason"])).Integer(2, (int)ParseEnum<Fate>(error["fate"]));
                response.Integer(4, error["leader"].IsNull ? leader : error["leader"].Integer).Integer(6, error["retry_after_ms"].Integer);
            }
            ProtoWriter reply = new ProtoWriter().Integer(1, attempt.Tag).Blob(error.IsNull ? attempt.ResponseField : 2, (Bytes)response.ToArray());
            Say(new ProtoWriter().Blob(1, (Bytes)reply.Integer(14, successor).Integer(16, more ? 1 : 0).ToArray()));
        }

        public void Read()
        {
            if (_isGreetingDue) Say(new ProtoWriter());
            _isGreetingDue = false;
            while (_unread.Count > 0)
            {
                byte[] message = _unread.Dequeue();
                var batch = new ProtoReader(message, 0, message.Length);
                bool hasPing = batch.Find(2).Boolean;
                Demand = Math.Max(Demand, batch.Find(3).Integer);
                while (batch.MoveNext())
                {
                    if (batch.Field != 1) continue;
                    var attempt = new Attempt(Id, batch.Message());
                    _received++;
                    _onAttempt(attempt);
                    if (!_refusal["reason"].IsNull) Reply(attempt, null, _refusal);
                }
                if (!hasPing || _deaf) continue;
                Pings++;
                Say(new ProtoWriter().Boolean(4, true));
            }
        }

        public void Say(ProtoWriter batch)
        {
            if (_silent || _listener == null) return;
            IsOpen = true;
            batch.Boolean(3, _avoid).Integer(5, _callLimit).Integer(6, _maxWaitMs).Boolean(7, _slow).Boolean(8, _receiving).Integer(9, _minTimeMs);
            batch.Boolean(16, _cutOff);
            batch.Integer(10, _destinationLimit);
            _listener.OnMessage(new ProtoReader(batch.Buffer, 0, batch.Length));
        }
    }
}
