// All that the SDK takes from its surroundings. Browsers, Node and the tests each provide it.

export interface Platform {
  /** Whether its sockets call `onBytes`. If not, nodes are asked to send large batches in parts. */
  readonly hearsBytes: boolean;
  /** Milliseconds on a clock that never goes back. */
  now(): number;
  /** From 0 up to 1. */
  random(): number;
  /** Calls `run` after `ms`, unless the function that it returns is called first. */
  setTimer(ms: number, run: () => void): () => void;
  /** Waits until one of the hosts has an address, so that no timer is charged for a slow resolver. */
  lookUp?(urls: readonly string[], signal: AbortSignal | undefined): Promise<void>;
  /** Makes an HTTP GET, and gives the body whatever its status. */
  get(url: string, headers: Record<string, string>, signal: AbortSignal): Promise<string>;
  /** Opens a WebSocket. No listener is called before this returns. */
  open(url: string, protocol: string, listeners: SocketListeners): Socket;
}

export interface Socket {
  readonly bufferedAmount: number;
  send(message: Uint8Array<ArrayBuffer>): void;
  close(): void;
}

export interface SocketListeners {
  onOpen(): void;
  /** Part of a message has come. Browsers cannot tell. */
  onBytes(): void;
  onMessage(message: Uint8Array): void;
  onClose(why: string): void;
}

/** What is the same in browsers and in Node. */
export const clock: Pick<Platform, "now" | "random" | "setTimer"> = {
  now: () => performance.now(),
  random: Math.random,
  setTimer(ms, run) {
    const timer = setTimeout(run, ms);
    return () => clearTimeout(timer);
  },
};

/** A time between half and all of `ms`, so that clients do not act in step. */
export const jitter = (platform: Platform, ms: number) => (ms * (1 + platform.random())) / 2;

/** Waits for `ms`, or until the signal is aborted. */
export function sleep(platform: Platform, ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    if (signal?.aborted) return resolve();
    const wake = () => {
      cancel();
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const cancel = platform.setTimer(ms, wake);
    signal?.addEventListener("abort", wake);
  });
}
