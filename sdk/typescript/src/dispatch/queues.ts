// The collections in which calls wait.

/** A lane keeps its turn while its values have waited this much longer than the next one's. */
const BEHIND_MS = 250;
/** No turn takes more values, or a flood would keep it. */
const LONGEST_TURN = 4;

/** First in, first out. The `shift` of a long array takes time in proportion to its length. */
class Queue<Value> {
  #incoming: Value[] = [];
  /** In reverse order. */
  #outgoing: Value[] = [];

  push(value: Value): void {
    this.#incoming.push(value);
  }

  unshift(value: Value): void {
    this.#outgoing.push(value);
  }

  shift(): Value | undefined {
    if (this.#outgoing.length === 0) {
      [this.#outgoing, this.#incoming] = [this.#incoming.reverse(), this.#outgoing];
    }
    return this.#outgoing.pop();
  }
}

/** Its lanes take turns, and each is first in, first out. Values may be deleted from anywhere. */
export class FairQueue<Value extends { readonly waitingSince: number }> {
  readonly #laneOf: (value: Value) => string;
  /** Invariant: each of these is in `#turns` once. Only its turn removes a lane that is empty. */
  readonly #lanes = new Map<string, Set<Value>>();
  #turns = new Queue<string>();
  #size = 0;
  /** How many values the present turn has taken. */
  #taken = 0;

  constructor(laneOf: (value: Value) => string) {
    this.#laneOf = laneOf;
  }

  get size(): number {
    return this.#size;
  }

  push(value: Value): void {
    const name = this.#laneOf(value);
    if (!this.#lanes.get(name)?.add(value)) {
      this.#lanes.set(name, new Set([value]));
      this.#turns.push(name);
    }
    this.#size++;
  }

  shift(): Value | undefined {
    const value = this.#peek();
    if (value === undefined) return undefined;
    const name = this.#turns.shift()!;
    const lane = this.#lanes.get(name)!;
    lane.delete(value);
    this.#size--;
    const [own] = lane;
    const next = this.#peek();
    const isBehind = own && next && next.waitingSince - own.waitingSince > BEHIND_MS;
    this.#taken = isBehind ? (this.#taken + 1) % LONGEST_TURN : 0;
    if (own === undefined) this.#lanes.delete(name);
    else if (this.#taken > 0) this.#turns.unshift(name);
    else this.#turns.push(name);
    return value;
  }

  /** The first value of the lane whose turn it is. */
  #peek(): Value | undefined {
    for (let name; (name = this.#turns.shift()) !== undefined;) {
      const [value] = this.#lanes.get(name)!;
      if (value !== undefined) {
        this.#turns.unshift(name);
        return value;
      }
      this.#lanes.delete(name);
    }
    return undefined;
  }

  delete(value: Value): void {
    if (!this.#lanes.get(this.#laneOf(value))?.delete(value) || --this.#size > 0) return;
    this.#lanes.clear();
    this.#turns = new Queue();
  }

  /** The values at the front of each lane, for as long as they pass the test. */
  leading(test: (value: Value) => boolean): Value[] {
    const values = [];
    for (const lane of this.#lanes.values()) {
      for (const value of lane) {
        if (!test(value)) break;
        values.push(value);
      }
    }
    return values;
  }
}

/** One timer for each value, to the millisecond. Those that are not due cost nothing. */
export class Timers<Value> {
  readonly #dueAt = new Map<Value, number>();
  readonly #buckets = new Map<number, Set<Value>>();
  /** No bucket is earlier than this. */
  #next: number;

  constructor(now: number) {
    this.#next = Math.floor(now);
  }

  /** Replaces the value's timer. */
  set(value: Value, at: number): void {
    this.clear(value);
    const ms = Math.max(Math.ceil(at), this.#next);
    this.#dueAt.set(value, ms);
    if (!this.#buckets.get(ms)?.add(value)) this.#buckets.set(ms, new Set([value]));
  }

  clear(value: Value): void {
    const ms = this.#dueAt.get(value);
    if (ms === undefined) return;
    this.#dueAt.delete(value);
    const bucket = this.#buckets.get(ms)!;
    bucket.delete(value);
    if (bucket.size === 0) this.#buckets.delete(ms);
  }

  /** Clears the timers that are due, and gives their values. */
  takeDue(now: number): Value[] {
    const due: Value[] = [];
    const take = (ms: number) => this.#buckets.get(ms)?.forEach((value) => due.push(value));
    if (now - this.#next < 1000) {
      for (let ms = this.#next; ms <= now; ms++) take(ms);
    } else {
      // A laptop that wakes up has hours to pass over.
      for (const ms of this.#buckets.keys()) if (ms <= now) take(ms);
    }
    this.#next = Math.floor(now) + 1;
    for (const value of due) this.clear(value);
    return due;
  }
}
