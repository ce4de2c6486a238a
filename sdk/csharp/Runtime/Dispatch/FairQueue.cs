using System.Collections.Generic;
using System.Linq;

namespace Edgeward.Dispatch
{
    /// <summary>Waiting calls, which leave in turns by partition, and in order within each partition.</summary>
    internal sealed class FairQueue
    {
        /// <summary>A partition keeps its turn while its calls have waited this much longer than the next one's.</summary>
        private const double BehindMs = 250;
        /// <summary>No turn takes more calls, or a flood would keep it.</summary>
        private const int LongestTurn = 4;

        /// <summary>No lane is empty.</summary>
        private readonly LinkedList<LinkedList<Call>> _turns = new LinkedList<LinkedList<Call>>();
        private readonly Dictionary<Route, LinkedListNode<LinkedList<Call>>> _lanes = new Dictionary<Route, LinkedListNode<LinkedList<Call>>>();
        /// <summary>How many calls the present turn has taken.</summary>
        private int _taken;

        public bool IsEmpty => _turns.Count == 0;

        public void Enqueue(Call call)
        {
            if (!_lanes.TryGetValue(call.Route, out var lane))
            {
                lane = _turns.AddLast(new LinkedList<Call>());
                _lanes.Add(call.Route, lane);
            }
            call.QueueEntry = lane.Value.AddLast(call);
        }

        public Call Dequeue()
        {
            var lane = _turns.First;
            _turns.RemoveFirst();
            _turns.AddLast(lane);
            Call call = lane.Value.First.Value;
            Remove(call);
            bool isBehind = lane.Value.Count > 0
                && _turns.First.Value.First.Value.WaitingSince - lane.Value.First.Value.WaitingSince > BehindMs;
            _taken = isBehind ? (_taken + 1) % LongestTurn : 0;
            if (_taken > 0)
            {
                _turns.Remove(lane);
                _turns.AddFirst(lane);
            }
            return call;
        }

        public bool Contains(Call call) => _lanes.TryGetValue(call.Route, out var lane) && lane.Value == call.QueueEntry?.List;

        public void Remove(Call call)
        {
            var lane = _lanes[call.Route];
            lane.Value.Remove(call.QueueEntry);
            call.QueueEntry = null;
            if (lane.Value.Count > 0) return;
            _turns.Remove(lane);
            _lanes.Remove(call.Route);
        }

        public List<Call> ToList() => _turns.SelectMany(lane => lane).ToList();

        public List<Call> WaitingSinceBefore(double time) =>
            _turns.SelectMany(lane => lane.TakeWhile(call => call.WaitingSince < time)).ToList();
    }
}
