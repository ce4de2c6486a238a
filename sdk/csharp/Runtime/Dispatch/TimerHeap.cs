using System.Collections.Generic;

namespace Edgeward.Dispatch
{
    /// <summary>One timer for each call. Calls know their own positions, so setting or clearing one allocates nothing.</summary>
    internal sealed class TimerHeap
    {
        private readonly List<Call> _heap = new List<Call>();

        /// <summary>Replaces the call's timer.</summary>
        public void Set(Call call, double at)
        {
            call.DueAt = at;
            if (call.TimerIndex < 0)
            {
                call.TimerIndex = _heap.Count;
                _heap.Add(call);
            }
            Settle(call, call.TimerIndex);
        }

        public void Clear(Call call)
        {
            int index = call.TimerIndex;
            if (index < 0) return;
            call.TimerIndex = -1;
            Call last = _heap[_heap.Count - 1];
            _heap.RemoveAt(_heap.Count - 1);
            if (last != call) Settle(last, index);
        }

        /// <summary>Clears the earliest timer and returns its call, or returns null if none is due.</summary>
        public Call TakeDue(double now)
        {
            if (_heap.Count == 0 || _heap[0].DueAt > now) return null;
            Call call = _heap[0];
            Clear(call);
            return call;
        }

        private void Settle(Call call, int index)
        {
            while (index > 0 && _heap[(index - 1) / 2].DueAt > call.DueAt)
            {
                Put(_heap[(index - 1) / 2], index);
                index = (index - 1) / 2;
            }
            for (int child = 2 * index + 1; child < _heap.Count; child = 2 * index + 1)
            {
                if (child + 1 < _heap.Count && _heap[child + 1].DueAt < _heap[child].DueAt) child++;
                if (_heap[child].DueAt >= call.DueAt) break;
                Put(_heap[child], index);
                index = child;
            }
            Put(call, index);
        }

        private void Put(Call call, int index)
        {
            _heap[index] = call;
            call.TimerIndex = index;
        }
    }
}
