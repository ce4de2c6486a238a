using System;
using System.Threading;
using System.Threading.Tasks;
using Edgeward.Wire;
using RequestType = Edgeward.Wire.CallMessage.RequestCase;

namespace Edgeward.Dispatch
{
    /// <summary>The dispatcher's face to other threads. Callers encode their own requests, and post them to the event loop.</summary>
    internal sealed class Session
    {
        /// <summary>A batch may have 8 MiB, of which a little goes to the envelope.</summary>
        private const int MaxRequestBytes = (8 << 20) - 64;

        [ThreadStatic]
        private static ProtoWriter t_request;

        private readonly IEventLoop _loop;
        private readonly Dispatcher _dispatcher;
        private readonly Action<object> _start;
        private readonly int _maxCalls;

        /// <summary>The calls under way, including those that the loop has not taken yet.</summary>
        private int _calls;
        private volatile Failure _closed = Failure.Closed;

        public Session(IEventLoop loop, Random random, int maxCalls)
        {
            _loop = loop;
            _maxCalls = maxCalls;
            _dispatcher = new Dispatcher(loop, random, () => Interlocked.Decrement(ref _calls));
            _start = call => _dispatcher.Start((Call)call);
        }

        public ClientStatistics Statistics => _dispatcher.Statistics.Copy();

        /// <summary>Returns this thread's writer, emptied.</summary>
        public static ProtoWriter BeginRequest()
        {
            ProtoWriter request = t_request ?? (t_request = new ProtoWriter());
            request.Clear();
            return request;
        }

        public void Open(Topology topology, string site, string token)
        {
            Post(dispatcher => dispatcher.SetIdentity(topology, site, token));
            _loop.Start(_dispatcher.Turn, crash =>
            {
                if (crash != null) _closed = new Failure(ErrorReason.Closed, Fate.Refused, $"the client's thread has failed: {crash}");
                _dispatcher.Close(_closed);
            });
        }

        public void Close() => _loop.Stop();

        /// <summary>Has the loop do something with the dispatcher, unless the session has been closed.</summary>
        public bool Post(Action<Dispatcher> work) => _loop.TryPost(state => work(_dispatcher), null);

        /// <summary>Reads something from the dispatcher. The task is canceled if the session has been closed.</summary>
        public Task<T> AskAsync<T>(Func<Dispatcher, T> question)
        {
            var answer = new TaskCompletionSource<T>(TaskCreationOptions.RunContinuationsAsynchronously);
            if (!Post(dispatcher => answer.SetResult(question(dispatcher)))) answer.SetCanceled();
            return answer.Task;
        }

        /// <summary>Makes a call. Only a write has a request ID, which must be in its request too.</summary>
        public Task<T> CallAsync<T>(
            RequestType type, Route route, ProtoWriter request, WriteId id, TimeSpan timeout,
            Func<ReplyMessage, T> decode, CancellationToken cancellationToken, bool isPatient = false, Action<ReplyMessage> onPush = null)
        {
            var call = new Call<T>(type, route, request.ToArray(), id, _loop.Now, timeout.TotalMilliseconds, decode) { IsPatient = isPatient, OnPush = onPush };
            request.Clear();
            if (cancellationToken.IsCancellationRequested)
            {
                call.Cancel(cancellationToken);
            }
            else if (call.Size > MaxRequestBytes)
            {
                call.Abandon(new Failure(ErrorReason.RequestTooLarge, Fate.Refused, $"{call.Size} bytes are too many for one request"));
            }
            else if (Interlocked.Increment(ref _calls) > _maxCalls)
            {
                Refuse(call, Failure.Retryable(ErrorReason.Overloaded, "this client has too many calls under way"));
            }
            else
            {
                if (cancellationToken.CanBeCanceled) Observe(call, cancellationToken);
                if (!_loop.TryPost(_start, call)) Refuse(call, _closed);
            }
            return call.Task;
        }

        /// <summary>This is a method of its own so that a call without a token allocates no closure.</summary>
        private void Observe(Call call, CancellationToken token) =>
            call.Cancellation = token.Register(() => Post(dispatcher => dispatcher.Cancel(call, token)));

        private void Refuse(Call call, Failure why)
        {
            Interlocked.Decrement(ref _calls);
            call.Cancellation.Dispose();
            call.Abandon(why);
        }
    }
}
