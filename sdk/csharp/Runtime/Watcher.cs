using System;
using System.Threading;
using System.Threading.Tasks;

namespace Edgeward
{
    /// <summary>
    /// Gives a partition's changes in order, once, with transactions whole. Its only state is the version that it has
    /// reached, so moves and failures cannot confuse it, and there is nothing to dispose.
    /// </summary>
    public sealed class Watcher
    {
        /// <summary>Longer than a node holds a step that has no changes.</summary>
        private static readonly TimeSpan StepTimeout = TimeSpan.FromSeconds(8);
        private static readonly TimeSpan Pause = TimeSpan.FromMilliseconds(200);

        private readonly Partition _partition;
        private readonly Bytes _prefix;
        private int _isWaiting;

        internal Watcher(Partition partition, Bytes prefix, long? after)
        {
            _partition = partition.WithTimeout(StepTimeout);
            _prefix = prefix.ToArray();
            Position = after;
        }

        /// <summary>The version up to which it has given every change. It is null until it has begun.</summary>
        public long? Position { get; private set; }

        /// <summary>
        /// Waits for the next changes, or for a few seconds, through any passing failure. Without a position, it first returns
        /// a progress mark with the present version. A cancellation loses nothing, so it may be called again afterwards.
        /// </summary>
        /// <exception cref="EdgewardException">It was refused, such as with <see cref="ErrorReason.ChangesGone"/> after falling too far behind.</exception>
        /// <exception cref="InvalidOperationException">An earlier call has not ended.</exception>
        public async Task<Update> NextAsync(CancellationToken cancellationToken = default)
        {
            if (Interlocked.Exchange(ref _isWaiting, 1) == 1) throw new InvalidOperationException("A watcher takes one call at a time.");
            try
            {
                while (true)
                {
                    try
                    {
                        Update update = await _partition.WatchStepAsync(_prefix, Position, cancellationToken).ConfigureAwait(false);
                        if (Position > update.Through) return new Update(Position.Value, update.Changes);
                        Position = update.Through;
                        return update;
                    }
                    catch (EdgewardException failure) when (failure.Fate != Fate.Refused)
                    {
                        // The next step resumes from the same position.
                    }
                    await Task.Delay(Pause, cancellationToken).ConfigureAwait(false);
                }
            }
            finally
            {
                Volatile.Write(ref _isWaiting, 0);
            }
        }
    }
}
