import { UnavailableError } from "./errors.js";

/** The longest that Node's timers can wait. */
const LONGEST_TIMEOUT = 2 ** 31 - 1;

/** When a call stops trying: at its timeout, or once any of its signals aborts. */
export class Deadline {
  /** Why the call has no answer yet. */
  reason = "no node answered in time";

  #end: number;
  readonly #signals: readonly AbortSignal[];

  constructor(timeout: number, ...signals: (AbortSignal | undefined)[]) {
    if (typeof timeout !== "number" || !(timeout > 0)) throw new TypeError("timeout must be above 0 milliseconds");
    this.#end = performance.now() + timeout;
    this.#signals = signals.filter((signal) => signal !== undefined);
  }

  get remaining(): number {
    return Math.min(Math.max(0, this.#end - performance.now()), LONGEST_TIMEOUT);
  }

  get aborted(): boolean {
    return this.#signals.some((signal) => signal.aborted);
  }

  get passed(): boolean {
    return this.aborted || this.remaining === 0;
  }

  /** For a read, which has no answer in which to say that it gave up. */
  error(): unknown {
    return this.#signals.find((signal) => signal.aborted)?.reason ?? new UnavailableError(this.reason);
  }

  /** Returns the function that stops listening. AbortSignal.any would do, but leaks in Node 20. */
  onAbort(listener: () => void): () => void {
    for (const signal of this.#signals) signal.addEventListener("abort", listener);
    return () => this.#signals.forEach((signal) => signal.removeEventListener("abort", listener));
  }

  /** Waits before a retry. The jitter keeps a crowd of callers from coming back together. */
  backOff(failures: number, atLeast = 0): Promise<void> {
    const millis = Math.max(atLeast, Math.min(5 * 2 ** failures, 200)) * (1 + Math.random() / 2);
    // A timer can fire early. A last attempt with no time left would turn Refused into Unknown.
    const isLast = millis >= this.remaining;
    return new Promise((resolve) => {
      const wake = () => {
        clearTimeout(timer);
        stopListening();
        if (isLast) this.#end = -Infinity;
        resolve();
      };
      const timer = setTimeout(wake, this.aborted ? 0 : Math.min(millis, this.remaining));
      const stopListening = this.onAbort(wake);
    });
  }
}
