// Generated from edgeward.proto by scripts/generate-wire. Do not edit.

using System;

namespace Edgeward.Wire
{
    internal struct StreamHelloMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string token = null, string site = null, bool? inParts = null) =>
            to.Text(1, token).Text(2, site).Boolean(3, inParts);
    }

    internal struct CallBatchMessage
    {
        public const int CallsField = 1;
        public static ProtoWriter Encode(ProtoWriter to, bool? ping = null, long? demand = null) =>
            to.Boolean(2, ping).Integer(3, demand);
    }

    internal struct TransferRecordMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null, Bytes? key = null, Bytes? value = null, long? version = null, string sourceKeyspace = null, Bytes? sourceKey = null) =>
            to.Text(1, keyspace).Blob(2, partition).Blob(3, key).Blob(4, value).Integer(5, version).Text(6, sourceKeyspace).Blob(7, sourceKey);
        public string Keyspace => _keyspace.Text();
        public Bytes Partition => _partition.Blob();
        public Bytes Key => _key.Blob();
        public Bytes Value => _value.Blob();
        public long Version => _version.Integer;
        public string SourceKeyspace => _sourceKeyspace.Text();
        public Bytes SourceKey => _sourceKey.Blob();
        private readonly ProtoReader _keyspace;
        private readonly ProtoReader _partition;
        private readonly ProtoReader _key;
        private readonly ProtoReader _value;
        private readonly ProtoReader _version;
        private readonly ProtoReader _sourceKeyspace;
        private readonly ProtoReader _sourceKey;
        public TransferRecordMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _keyspace = from; break;
                    case 2: _partition = from; break;
                    case 3: _key = from; break;
                    case 4: _value = from; break;
                    case 5: _version = from; break;
                    case 6: _sourceKeyspace = from; break;
                    case 7: _sourceKey = from; break;
                }
            }
        }
    }

    internal struct CallMessage
    {
        public enum RequestCase { None = 0, Get = 3, Put = 4, Delete = 5, Scan = 6, Transact = 7, Outcome = 8, Watch = 9, CreatePartition = 10, DeletePartition = 11, ExpirePartition = 12, Locate = 13, Move = 14, Pin = 15, Count = 20, IssuePartition = 17, Trade = 21, Feed = 22 }
        public static ProtoWriter Encode(ProtoWriter to, long? tag = null, int? timeoutMs = null, bool? trace = null) =>
            to.Integer(1, tag).Integer(2, timeoutMs).Boolean(16, trace);
    }

    internal struct GetRequestMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null, Bytes? key = null, int? maxAgeMs = null, long? atLeast = null) =>
            to.Text(1, keyspace).Blob(2, partition).Blob(3, key).Integer(4, maxAgeMs).Integer(5, atLeast);
    }

    internal struct PutRequestMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null, Bytes? requestId = null, Bytes? key = null, Bytes? value = null, long? ttlMs = null) =>
            to.Text(1, keyspace).Blob(2, partition).Blob(3, requestId).Blob(4, key).Blob(5, value).Integer(6, ttlMs);
    }

    internal struct DeleteRequestMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null, Bytes? requestId = null, Bytes? key = null) =>
            to.Text(1, keyspace).Blob(2, partition).Blob(3, requestId).Blob(4, key);
    }

    internal struct ScanRequestMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null, Bytes? start = null, Bytes? end = null, Bytes? prefix = null, int? limit = null, bool? reverse = null, int? maxAgeMs = null, long? atLeast = null) =>
            to.Text(1, keyspace).Blob(2, partition).Blob(3, start).Blob(4, end).Blob(5, prefix).Integer(6, limit).Boolean(7, reverse).Integer(8, maxAgeMs).Integer(9, atLeast);
    }

    internal struct TransactRequestMessage
    {
        public const int ConditionsField = 4;
        public const int ActionsField = 5;
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null, Bytes? requestId = null) =>
            to.Text(1, keyspace).Blob(2, partition).Blob(3, requestId);
    }

    internal struct OutcomeRequestMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null, Bytes? requestId = null) =>
            to.Text(1, keyspace).Blob(2, partition).Blob(3, requestId);
    }

    internal struct WatchRequestMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null, Bytes? prefix = null, long? after = null, int? credit = null) =>
            to.Text(1, keyspace).Blob(2, partition).Blob(3, prefix).Integer(4, after).Integer(5, credit);
    }

    internal struct CreatePartitionRequestMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null, string site = null) =>
            to.Text(1, keyspace).Blob(2, partition).Text(3, site);
    }

    internal struct DeletePartitionRequestMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null, Bytes? requestId = null) =>
            to.Text(1, keyspace).Blob(2, partition).Blob(3, requestId);
    }

    internal struct ExpirePartitionRequestMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null, Bytes? requestId = null, long? ttlMs = null) =>
            to.Text(1, keyspace).Blob(2, partition).Blob(3, requestId).Integer(4, ttlMs);
    }

    internal struct LocateRequestMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null) =>
            to.Text(1, keyspace).Blob(2, partition);
    }

    internal struct MoveRequestMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null, string site = null, long? moveId = null) =>
            to.Text(1, keyspace).Blob(2, partition).Text(3, site).Integer(4, moveId);
    }

    internal struct PinRequestMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null, string site = null, long? moveId = null) =>
            to.Text(1, keyspace).Blob(2, partition).Text(3, site).Integer(4, moveId);
    }

    internal struct CountRequestMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? partition = null, Bytes? start = null, Bytes? end = null, Bytes? prefix = null, int? maxAgeMs = null, long? atLeast = null) =>
            to.Text(1, keyspace).Blob(2, partition).Blob(3, start).Blob(4, end).Blob(5, prefix).Integer(6, maxAgeMs).Integer(7, atLeast);
    }

    internal struct IssuePartitionRequestMessage
    {
        public const int ActionsField = 6;
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, Bytes? prefix = null, Bytes? requestId = null, string zone = null, long? lifetimeMs = null) =>
            to.Text(1, keyspace).Blob(2, prefix).Blob(3, requestId).Text(4, zone).Integer(5, lifetimeMs);
    }

    internal struct TradeRequestMessage
    {
        public const int PartsField = 2;
        public static ProtoWriter Encode(ProtoWriter to, Bytes? requestId = null, int? decider = null) =>
            to.Blob(1, requestId).Integer(3, decider);
    }

    internal struct FeedRequestMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string keyspace = null, string group = null, long? consumer = null, int? node = null, Bytes? receipt = null, int? leaseMs = null, string queue = null, int? limit = null) =>
            to.Text(1, keyspace).Text(2, group).Integer(3, consumer).Integer(4, node).Blob(5, receipt).Integer(6, leaseMs).Text(7, queue).Integer(8, limit);
    }

    internal struct ConditionMessage
    {
        public enum TestCase { None = 0, Exists = 3, Version = 4, Value = 5, Integer = 6 }
        public static ProtoWriter Encode(ProtoWriter to, Bytes? key = null, int? compare = null, bool? exists = null, long? version = null, Bytes? value = null, long? integer = null) =>
            to.Blob(1, key).Integer(2, compare).Boolean(3, exists).Integer(4, version).Blob(5, value).Signed(6, integer);
    }

    internal struct ActionMessage
    {
        public enum KindCase { None = 0, Put = 1, Delete = 2, Add = 3, Get = 4, Max = 5, DeleteRange = 6, Enqueue = 7 }
    }

    internal struct ActionPutMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, Bytes? key = null, Bytes? value = null, long? ttlMs = null) =>
            to.Blob(1, key).Blob(2, value).Integer(3, ttlMs);
    }

    internal struct ActionDeleteMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, Bytes? key = null) =>
            to.Blob(1, key);
    }

    internal struct ActionAddMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, Bytes? key = null, long? delta = null) =>
            to.Blob(1, key).Signed(2, delta);
    }

    internal struct ActionGetMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, Bytes? key = null) =>
            to.Blob(1, key);
    }

    internal struct ActionMaxMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, Bytes? key = null, long? value = null) =>
            to.Blob(1, key).Signed(2, value);
    }

    internal struct ActionDeleteRangeMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, Bytes? start = null, Bytes? end = null, Bytes? prefix = null, int? limit = null) =>
            to.Blob(1, start).Blob(2, end).Blob(3, prefix).Integer(4, limit);
    }

    internal struct ActionEnqueueMessage
    {
        public static ProtoWriter Encode(ProtoWriter to, string queue = null, Bytes? payload = null, long? delayMs = null) =>
            to.Text(1, queue).Blob(2, payload).Integer(3, delayMs);
    }

    internal struct ReplyBatchMessage
    {
        public const int RepliesField = 1;
        public const int DownField = 11;
        public T[] ReadReplies<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(1, read);
        public long CatalogVersion => _catalogVersion.Integer;
        public bool Avoid => _avoid.Boolean;
        public bool Pong => _pong.Boolean;
        public long CallLimit => _callLimit.Integer;
        public int MaxWaitMs => _maxWaitMs.Int32;
        public bool Slow => _slow.Boolean;
        public bool Receiving => _receiving.Boolean;
        public int MinTimeMs => _minTimeMs.Int32;
        public int DestinationLimit => _destinationLimit.Int32;
        public T[] ReadDown<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(11, read);
        public bool CutOff => _cutOff.Boolean;
        public Bytes Part => _part.Blob();
        public Bytes LastPart => _lastPart.Blob();
        public ErrorMessage? Error => _error.Field == 15 ? new ErrorMessage(_error.Message()) : (ErrorMessage?)null;
        private readonly ProtoReader _catalogVersion;
        private readonly ProtoReader _avoid;
        private readonly ProtoReader _pong;
        private readonly ProtoReader _callLimit;
        private readonly ProtoReader _maxWaitMs;
        private readonly ProtoReader _slow;
        private readonly ProtoReader _receiving;
        private readonly ProtoReader _minTimeMs;
        private readonly ProtoReader _destinationLimit;
        private readonly ProtoReader _cutOff;
        private readonly ProtoReader _part;
        private readonly ProtoReader _lastPart;
        private readonly ProtoReader _error;
        private readonly ProtoReader _allFields;
        public ReplyBatchMessage(ProtoReader from) : this()
        {
            _allFields = from;
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 2: _catalogVersion = from; break;
                    case 3: _avoid = from; break;
                    case 4: _pong = from; break;
                    case 5: _callLimit = from; break;
                    case 6: _maxWaitMs = from; break;
                    case 7: _slow = from; break;
                    case 8: _receiving = from; break;
                    case 9: _minTimeMs = from; break;
                    case 10: _destinationLimit = from; break;
                    case 16: _cutOff = from; break;
                    case 13: _part = from; break;
                    case 14: _lastPart = from; break;
                    case 15: _error = from; break;
                }
            }
        }
    }

    internal struct ReplyMessage
    {
        public const int TraceField = 15;
        public enum ResponseCase { None = 0, Error = 2, Get = 3, Write = 4, Scan = 5, Outcome = 6, Watch = 7, Location = 8, Count = 12, Issued = 9, Feed = 13 }
        public long Tag => _tag.Integer;
        public ErrorMessage? Error => _response.Field == 2 ? new ErrorMessage(_response.Message()) : (ErrorMessage?)null;
        public GetResponseMessage? Get => _response.Field == 3 ? new GetResponseMessage(_response.Message()) : (GetResponseMessage?)null;
        public WriteResponseMessage? Write => _response.Field == 4 ? new WriteResponseMessage(_response.Message()) : (WriteResponseMessage?)null;
        public ScanResponseMessage? Scan => _response.Field == 5 ? new ScanResponseMessage(_response.Message()) : (ScanResponseMessage?)null;
        public OutcomeResponseMessage? Outcome => _response.Field == 6 ? new OutcomeResponseMessage(_response.Message()) : (OutcomeResponseMessage?)null;
        public WatchResponseMessage? Watch => _response.Field == 7 ? new WatchResponseMessage(_response.Message()) : (WatchResponseMessage?)null;
        public LocationMessage? Location => _response.Field == 8 ? new LocationMessage(_response.Message()) : (LocationMessage?)null;
        public CountResponseMessage? Count => _response.Field == 12 ? new CountResponseMessage(_response.Message()) : (CountResponseMessage?)null;
        public IssuePartitionResponseMessage? Issued => _response.Field == 9 ? new IssuePartitionResponseMessage(_response.Message()) : (IssuePartitionResponseMessage?)null;
        public FeedResponseMessage? Feed => _response.Field == 13 ? new FeedResponseMessage(_response.Message()) : (FeedResponseMessage?)null;
        public T[] ReadTrace<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(15, read);
        public int? Successor => _successor.Field == 14 ? _successor.Int32 : (int?)null;
        public bool More => _more.Boolean;
        private readonly ProtoReader _tag;
        public ResponseCase Response => (ResponseCase)_response.Field;
        private readonly ProtoReader _response;
        private readonly ProtoReader _successor;
        private readonly ProtoReader _more;
        private readonly ProtoReader _allFields;
        public ReplyMessage(ProtoReader from) : this()
        {
            _allFields = from;
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _tag = from; break;
                    case 2: _response = from; break;
                    case 3: _response = from; break;
                    case 4: _response = from; break;
                    case 5: _response = from; break;
                    case 6: _response = from; break;
                    case 7: _response = from; break;
                    case 8: _response = from; break;
                    case 12: _response = from; break;
                    case 9: _response = from; break;
                    case 13: _response = from; break;
                    case 14: _successor = from; break;
                    case 16: _more = from; break;
                }
            }
        }
    }

    internal struct ErrorMessage
    {
        public int Reason => _reason.Int32;
        public int Fate => _fate.Int32;
        public string Message => _message.Text();
        public int? Leader => _leader.Field == 4 ? _leader.Int32 : (int?)null;
        public string RequestId => _requestId.Text();
        public int RetryAfterMs => _retryAfterMs.Int32;
        private readonly ProtoReader _reason;
        private readonly ProtoReader _fate;
        private readonly ProtoReader _message;
        private readonly ProtoReader _leader;
        private readonly ProtoReader _requestId;
        private readonly ProtoReader _retryAfterMs;
        public ErrorMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _reason = from; break;
                    case 2: _fate = from; break;
                    case 3: _message = from; break;
                    case 4: _leader = from; break;
                    case 5: _requestId = from; break;
                    case 6: _retryAfterMs = from; break;
                }
            }
        }
    }

    internal struct GetResponseMessage
    {
        public long Version => _version.Integer;
        public int? Leader => _leader.Field == 2 ? _leader.Int32 : (int?)null;
        public ItemMessage? Item => _item.Field == 3 ? new ItemMessage(_item.Message()) : (ItemMessage?)null;
        public int? AgeMs => _ageMs.Field == 4 ? _ageMs.Int32 : (int?)null;
        private readonly ProtoReader _version;
        private readonly ProtoReader _leader;
        private readonly ProtoReader _item;
        private readonly ProtoReader _ageMs;
        public GetResponseMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _version = from; break;
                    case 2: _leader = from; break;
                    case 3: _item = from; break;
                    case 4: _ageMs = from; break;
                }
            }
        }
    }

    internal struct WriteResponseMessage
    {
        public const int ResultsField = 4;
        public long Version => _version.Integer;
        public int? Leader => _leader.Field == 2 ? _leader.Int32 : (int?)null;
        public bool Applied => _applied.Boolean;
        public int? FailedCondition => _failedCondition.Field == 3 ? _failedCondition.Int32 : (int?)null;
        public T[] ReadResults<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(4, read);
        private readonly ProtoReader _version;
        private readonly ProtoReader _leader;
        private readonly ProtoReader _applied;
        private readonly ProtoReader _failedCondition;
        private readonly ProtoReader _allFields;
        public WriteResponseMessage(ProtoReader from) : this()
        {
            _allFields = from;
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _version = from; break;
                    case 2: _leader = from; break;
                    case 5: _applied = from; break;
                    case 3: _failedCondition = from; break;
                }
            }
        }
    }

    internal struct ScanResponseMessage
    {
        public const int ItemsField = 3;
        public long Version => _version.Integer;
        public int? Leader => _leader.Field == 2 ? _leader.Int32 : (int?)null;
        public T[] ReadItems<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(3, read);
        public Bytes? Next => _next.Field == 4 ? _next.Blob() : (Bytes?)null;
        public int? AgeMs => _ageMs.Field == 5 ? _ageMs.Int32 : (int?)null;
        private readonly ProtoReader _version;
        private readonly ProtoReader _leader;
        private readonly ProtoReader _next;
        private readonly ProtoReader _ageMs;
        private readonly ProtoReader _allFields;
        public ScanResponseMessage(ProtoReader from) : this()
        {
            _allFields = from;
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _version = from; break;
                    case 2: _leader = from; break;
                    case 4: _next = from; break;
                    case 5: _ageMs = from; break;
                }
            }
        }
    }

    internal struct OutcomeResponseMessage
    {
        public enum OutcomeCase { None = 0, Written = 3, Rejected = 4 }
        public long Version => _version.Integer;
        public int? Leader => _leader.Field == 2 ? _leader.Int32 : (int?)null;
        public WriteResponseMessage? Written => _outcome.Field == 3 ? new WriteResponseMessage(_outcome.Message()) : (WriteResponseMessage?)null;
        public ErrorMessage? Rejected => _outcome.Field == 4 ? new ErrorMessage(_outcome.Message()) : (ErrorMessage?)null;
        private readonly ProtoReader _version;
        private readonly ProtoReader _leader;
        public OutcomeCase Outcome => (OutcomeCase)_outcome.Field;
        private readonly ProtoReader _outcome;
        public OutcomeResponseMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _version = from; break;
                    case 2: _leader = from; break;
                    case 3: _outcome = from; break;
                    case 4: _outcome = from; break;
                }
            }
        }
    }

    internal struct WatchResponseMessage
    {
        public const int ChangesField = 3;
        public long Through => _through.Integer;
        public int? Leader => _leader.Field == 2 ? _leader.Int32 : (int?)null;
        public T[] ReadChanges<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(3, read);
        private readonly ProtoReader _through;
        private readonly ProtoReader _leader;
        private readonly ProtoReader _allFields;
        public WatchResponseMessage(ProtoReader from) : this()
        {
            _allFields = from;
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _through = from; break;
                    case 2: _leader = from; break;
                }
            }
        }
    }

    internal struct LocationMessage
    {
        public const int LiveIntentsField = 7;
        public const int ElectionZonesField = 8;
        public const int MovesField = 11;
        public long Version => _version.Integer;
        public int Leader => _leader.Int32;
        public string Site => _site.Text();
        public string Zone => _zone.Text();
        public long Bytes => _bytes.Integer;
        public BallotMessage? Ballot => _ballot.Field == 6 ? new BallotMessage(_ballot.Message()) : (BallotMessage?)null;
        public T[] ReadLiveIntents<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(7, read);
        public T[] ReadElectionZones<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(8, read);
        public bool Whole => _whole.Boolean;
        public string Pinned => _pinned.Field == 10 ? _pinned.Text() : (string)null;
        public T[] ReadMoves<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(11, read);
        public long ResultBytes => _resultBytes.Integer;
        private readonly ProtoReader _version;
        private readonly ProtoReader _leader;
        private readonly ProtoReader _site;
        private readonly ProtoReader _zone;
        private readonly ProtoReader _bytes;
        private readonly ProtoReader _ballot;
        private readonly ProtoReader _whole;
        private readonly ProtoReader _pinned;
        private readonly ProtoReader _resultBytes;
        private readonly ProtoReader _allFields;
        public LocationMessage(ProtoReader from) : this()
        {
            _allFields = from;
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _version = from; break;
                    case 2: _leader = from; break;
                    case 3: _site = from; break;
                    case 4: _zone = from; break;
                    case 5: _bytes = from; break;
                    case 6: _ballot = from; break;
                    case 9: _whole = from; break;
                    case 10: _pinned = from; break;
                    case 12: _resultBytes = from; break;
                }
            }
        }
    }

    internal struct CountResponseMessage
    {
        public long Version => _version.Integer;
        public int? Leader => _leader.Field == 2 ? _leader.Int32 : (int?)null;
        public long Count => _count.Integer;
        public int? AgeMs => _ageMs.Field == 4 ? _ageMs.Int32 : (int?)null;
        private readonly ProtoReader _version;
        private readonly ProtoReader _leader;
        private readonly ProtoReader _count;
        private readonly ProtoReader _ageMs;
        public CountResponseMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _version = from; break;
                    case 2: _leader = from; break;
                    case 3: _count = from; break;
                    case 4: _ageMs = from; break;
                }
            }
        }
    }

    internal struct IssuePartitionResponseMessage
    {
        public Bytes Partition => _partition.Blob();
        public long EndsAtMs => _endsAtMs.Integer;
        public WriteResponseMessage? Write => _write.Field == 3 ? new WriteResponseMessage(_write.Message()) : (WriteResponseMessage?)null;
        private readonly ProtoReader _partition;
        private readonly ProtoReader _endsAtMs;
        private readonly ProtoReader _write;
        public IssuePartitionResponseMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _partition = from; break;
                    case 2: _endsAtMs = from; break;
                    case 3: _write = from; break;
                }
            }
        }
    }

    internal struct FeedResponseMessage
    {
        public const int RecordsField = 1;
        public const int WaitingEditionsField = 7;
        public const int CoversField = 8;
        public const int TimersField = 9;
        public T[] ReadRecords<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(1, read);
        public int? Leader => _leader.Field == 2 ? _leader.Int32 : (int?)null;
        public Bytes Receipt => _receipt.Blob();
        public int? WaitingPartitions => _waitingPartitions.Field == 4 ? _waitingPartitions.Int32 : (int?)null;
        public long KeptBytes => _keptBytes.Integer;
        public long LagMs => _lagMs.Integer;
        public T[] ReadWaitingEditions<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(7, read);
        public T[] ReadCovers<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(8, read);
        public T[] ReadTimers<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(9, read);
        private readonly ProtoReader _leader;
        private readonly ProtoReader _receipt;
        private readonly ProtoReader _waitingPartitions;
        private readonly ProtoReader _keptBytes;
        private readonly ProtoReader _lagMs;
        private readonly ProtoReader _allFields;
        public FeedResponseMessage(ProtoReader from) : this()
        {
            _allFields = from;
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 2: _leader = from; break;
                    case 3: _receipt = from; break;
                    case 4: _waitingPartitions = from; break;
                    case 5: _keptBytes = from; break;
                    case 6: _lagMs = from; break;
                }
            }
        }
    }

    internal struct SpanMessage
    {
        public int Stage => _stage.Int32;
        public int Micros => _micros.Int32;
        private readonly ProtoReader _stage;
        private readonly ProtoReader _micros;
        public SpanMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _stage = from; break;
                    case 2: _micros = from; break;
                }
            }
        }
    }

    internal struct ItemMessage
    {
        public Bytes Key => _key.Blob();
        public Bytes Value => _value.Blob();
        public long Version => _version.Integer;
        public long? ExpiresAtMs => _expiresAtMs.Field == 4 ? _expiresAtMs.Integer : (long?)null;
        private readonly ProtoReader _key;
        private readonly ProtoReader _value;
        private readonly ProtoReader _version;
        private readonly ProtoReader _expiresAtMs;
        public ItemMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _key = from; break;
                    case 2: _value = from; break;
                    case 3: _version = from; break;
                    case 4: _expiresAtMs = from; break;
                }
            }
        }
    }

    internal struct ActionResultMessage
    {
        public enum KindCase { None = 0, Existed = 1, Sum = 2, Got = 3, Max = 4, DeletedRange = 5 }
        public bool? Existed => _kind.Field == 1 ? _kind.Boolean : (bool?)null;
        public long? Sum => _kind.Field == 2 ? _kind.Signed : (long?)null;
        public ActionResultGotMessage? Got => _kind.Field == 3 ? new ActionResultGotMessage(_kind.Message()) : (ActionResultGotMessage?)null;
        public ActionResultMaxMessage? Max => _kind.Field == 4 ? new ActionResultMaxMessage(_kind.Message()) : (ActionResultMaxMessage?)null;
        public ActionResultDeletedRangeMessage? DeletedRange => _kind.Field == 5 ? new ActionResultDeletedRangeMessage(_kind.Message()) : (ActionResultDeletedRangeMessage?)null;
        public KindCase Kind => (KindCase)_kind.Field;
        private readonly ProtoReader _kind;
        public ActionResultMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _kind = from; break;
                    case 2: _kind = from; break;
                    case 3: _kind = from; break;
                    case 4: _kind = from; break;
                    case 5: _kind = from; break;
                }
            }
        }
    }

    internal struct ChangeMessage
    {
        public const int EditsField = 2;
        public long Version => _version.Integer;
        public T[] ReadEdits<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(2, read);
        private readonly ProtoReader _version;
        private readonly ProtoReader _allFields;
        public ChangeMessage(ProtoReader from) : this()
        {
            _allFields = from;
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _version = from; break;
                }
            }
        }
    }

    internal struct BallotMessage
    {
        public int Generation => _generation.Int32;
        public int Round => _round.Int32;
        public int Candidate => _candidate.Int32;
        public int Hop => _hop.Int32;
        private readonly ProtoReader _generation;
        private readonly ProtoReader _round;
        private readonly ProtoReader _candidate;
        private readonly ProtoReader _hop;
        public BallotMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _generation = from; break;
                    case 2: _round = from; break;
                    case 3: _candidate = from; break;
                    case 4: _hop = from; break;
                }
            }
        }
    }

    internal struct IntentMessage
    {
        public const int DataGroupsField = 2;
        public const int WitnessGroupsField = 3;
        public BallotMessage? Ballot => _ballot.Field == 1 ? new BallotMessage(_ballot.Message()) : (BallotMessage?)null;
        public T[] ReadDataGroups<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(2, read);
        public T[] ReadWitnessGroups<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(3, read);
        private readonly ProtoReader _ballot;
        private readonly ProtoReader _allFields;
        public IntentMessage(ProtoReader from) : this()
        {
            _allFields = from;
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _ballot = from; break;
                }
            }
        }
    }

    internal struct MoveRecordMessage
    {
        public long UnixMs => _unixMs.Integer;
        public int From => _from.Int32;
        public int To => _to.Int32;
        public int Cause => _cause.Int32;
        private readonly ProtoReader _unixMs;
        private readonly ProtoReader _from;
        private readonly ProtoReader _to;
        private readonly ProtoReader _cause;
        public MoveRecordMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _unixMs = from; break;
                    case 2: _from = from; break;
                    case 3: _to = from; break;
                    case 4: _cause = from; break;
                }
            }
        }
    }

    internal struct FeedRecordMessage
    {
        public const int PartnersField = 9;
        public const int EditsField = 10;
        public const int ItemsField = 14;
        public const int ProvisionalKeysField = 20;
        public int Event => _event.Int32;
        public Bytes Partition => _partition.Blob();
        public long Edition => _edition.Integer;
        public long Version => _version.Integer;
        public long TimeMs => _timeMs.Integer;
        public string Subject => _subject.Text();
        public string RequestId => _requestId.Text();
        public string TradeId => _tradeId.Text();
        public T[] ReadPartners<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(9, read);
        public T[] ReadEdits<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(10, read);
        public long After => _after.Integer;
        public Bytes Start => _start.Blob();
        public Bytes? End => _end.Field == 13 ? _end.Blob() : (Bytes?)null;
        public T[] ReadItems<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(14, read);
        public bool WasEmpty => _wasEmpty.Boolean;
        public long Step => _step.Integer;
        public long? ExpiresAtMs => _expiresAtMs.Field == 17 ? _expiresAtMs.Integer : (long?)null;
        public long? ProvisionalTtlMs => _provisionalTtlMs.Field == 18 ? _provisionalTtlMs.Integer : (long?)null;
        public string Pinned => _pinned.Field == 19 ? _pinned.Text() : (string)null;
        public T[] ReadProvisionalKeys<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(20, read);
        public long? TradesSum => _tradesSum.Field == 21 ? _tradesSum.Integer : (long?)null;
        public long HeldFor => _heldFor.Integer;
        private readonly ProtoReader _event;
        private readonly ProtoReader _partition;
        private readonly ProtoReader _edition;
        private readonly ProtoReader _version;
        private readonly ProtoReader _timeMs;
        private readonly ProtoReader _subject;
        private readonly ProtoReader _requestId;
        private readonly ProtoReader _tradeId;
        private readonly ProtoReader _after;
        private readonly ProtoReader _start;
        private readonly ProtoReader _end;
        private readonly ProtoReader _wasEmpty;
        private readonly ProtoReader _step;
        private readonly ProtoReader _expiresAtMs;
        private readonly ProtoReader _provisionalTtlMs;
        private readonly ProtoReader _pinned;
        private readonly ProtoReader _tradesSum;
        private readonly ProtoReader _heldFor;
        private readonly ProtoReader _allFields;
        public FeedRecordMessage(ProtoReader from) : this()
        {
            _allFields = from;
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _event = from; break;
                    case 2: _partition = from; break;
                    case 3: _edition = from; break;
                    case 4: _version = from; break;
                    case 5: _timeMs = from; break;
                    case 6: _subject = from; break;
                    case 7: _requestId = from; break;
                    case 8: _tradeId = from; break;
                    case 11: _after = from; break;
                    case 12: _start = from; break;
                    case 13: _end = from; break;
                    case 15: _wasEmpty = from; break;
                    case 16: _step = from; break;
                    case 17: _expiresAtMs = from; break;
                    case 18: _provisionalTtlMs = from; break;
                    case 19: _pinned = from; break;
                    case 21: _tradesSum = from; break;
                    case 22: _heldFor = from; break;
                }
            }
        }
    }

    internal struct TimerMessage
    {
        public Bytes Partition => _partition.Blob();
        public Bytes Key => _key.Blob();
        public Bytes Payload => _payload.Blob();
        public long DueMs => _dueMs.Integer;
        public int Attempt => _attempt.Int32;
        private readonly ProtoReader _partition;
        private readonly ProtoReader _key;
        private readonly ProtoReader _payload;
        private readonly ProtoReader _dueMs;
        private readonly ProtoReader _attempt;
        public TimerMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _partition = from; break;
                    case 2: _key = from; break;
                    case 3: _payload = from; break;
                    case 4: _dueMs = from; break;
                    case 5: _attempt = from; break;
                }
            }
        }
    }

    internal struct ActionResultGotMessage
    {
        public ItemMessage? Item => _item.Field == 1 ? new ItemMessage(_item.Message()) : (ItemMessage?)null;
        private readonly ProtoReader _item;
        public ActionResultGotMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _item = from; break;
                }
            }
        }
    }

    internal struct ActionResultMaxMessage
    {
        public long Value => _value.Signed;
        public bool Raised => _raised.Boolean;
        private readonly ProtoReader _value;
        private readonly ProtoReader _raised;
        public ActionResultMaxMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _value = from; break;
                    case 2: _raised = from; break;
                }
            }
        }
    }

    internal struct ActionResultDeletedRangeMessage
    {
        public int Count => _count.Int32;
        public bool More => _more.Boolean;
        private readonly ProtoReader _count;
        private readonly ProtoReader _more;
        public ActionResultDeletedRangeMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _count = from; break;
                    case 2: _more = from; break;
                }
            }
        }
    }

    internal struct EditMessage
    {
        public int Kind => _kind.Int32;
        public Bytes Key => _key.Blob();
        public Bytes Value => _value.Blob();
        public bool Expired => _expired.Boolean;
        public long? ExpiresAtMs => _expiresAtMs.Field == 5 ? _expiresAtMs.Integer : (long?)null;
        public Bytes? OldValue => _oldValue.Field == 6 ? _oldValue.Blob() : (Bytes?)null;
        public bool? OldValueOmitted => _oldValueOmitted.Field == 7 ? _oldValueOmitted.Boolean : (bool?)null;
        public long? ProvisionalTtlMs => _provisionalTtlMs.Field == 8 ? _provisionalTtlMs.Integer : (long?)null;
        private readonly ProtoReader _kind;
        private readonly ProtoReader _key;
        private readonly ProtoReader _value;
        private readonly ProtoReader _expired;
        private readonly ProtoReader _expiresAtMs;
        private readonly ProtoReader _oldValue;
        private readonly ProtoReader _oldValueOmitted;
        private readonly ProtoReader _provisionalTtlMs;
        public EditMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _kind = from; break;
                    case 2: _key = from; break;
                    case 3: _value = from; break;
                    case 4: _expired = from; break;
                    case 5: _expiresAtMs = from; break;
                    case 6: _oldValue = from; break;
                    case 7: _oldValueOmitted = from; break;
                    case 8: _provisionalTtlMs = from; break;
                }
            }
        }
    }

    internal struct IntentGroupMessage
    {
        public const int NodesField = 1;
        public T[] ReadNodes<T>(Func<ProtoReader, T> read) => _allFields.ReadAll(1, read);
        private readonly ProtoReader _allFields;
        public IntentGroupMessage(ProtoReader from) : this()
        {
            _allFields = from;
        }
    }

    internal struct FeedRecordPartnerMessage
    {
        public string Keyspace => _keyspace.Text();
        public Bytes Partition => _partition.Blob();
        private readonly ProtoReader _keyspace;
        private readonly ProtoReader _partition;
        public FeedRecordPartnerMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _keyspace = from; break;
                    case 2: _partition = from; break;
                }
            }
        }
    }

    internal struct FeedRecordProvisionalMessage
    {
        public Bytes Key => _key.Blob();
        public long TtlMs => _ttlMs.Integer;
        private readonly ProtoReader _key;
        private readonly ProtoReader _ttlMs;
        public FeedRecordProvisionalMessage(ProtoReader from) : this()
        {
            while (from.MoveNext())
            {
                switch (from.Field)
                {
                    case 1: _key = from; break;
                    case 2: _ttlMs = from; break;
                }
            }
        }
    }

}
