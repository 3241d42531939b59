import { setTimeout as sleep } from "node:timers/promises";
import type { Message } from "./consumers.js";

/** Enough for a handler to end whose append has just acknowledged its message. */
const LONGEST_WAIT_MILLIS = 100;
/** A handler counts as hung after twice `ackWithinMillis`, but never sooner than this. */
const LEAST_CLAIM_MILLIS = 15_000;
const DEFAULT_ACK_WITHIN_MILLIS = 30_000;

/** Of the consumer. A node of the previous release leaves them empty. */
export interface Settings {
  orderBy: string;
  ackWithinMillis: number;
}

/**
 * The messages and order keys that one worker's handlers are at. The leader keeps the order only while receipts hold,
 * and a handler can outlast its receipt: the leader may change, or its time run out. One that hangs loses its keys
 * in the end, or its message could never be tried again or parked.
 */
export class BusyKeys {
  readonly #busy = new Map<number | string, { freed: Promise<boolean>; until: number }>();

  /** Gives the function that releases them, or nothing if one of them stays busy. */
  async take({ position, events }: Message, { orderBy, ackWithinMillis }: Settings): Promise<(() => void) | undefined> {
    const tags = orderBy ? events.flatMap((event) => event.tags) : [];
    const keys = [position, ...tags.filter((tag) => tag.startsWith(orderBy))];
    const firstBusy = () =>
      keys.map((key) => this.#busy.get(key)).find((claim) => claim && claim.until > performance.now())?.freed;
    let timeIsUp: Promise<boolean> | undefined;
    for (let freed = firstBusy(); freed; freed = firstBusy()) {
      timeIsUp ??= sleep(LONGEST_WAIT_MILLIS, false);
      if (!(await Promise.race([freed, timeIsUp]))) return undefined;
    }
    let onFreed: (freed: boolean) => void;
    const freed = new Promise<boolean>((resolve) => (onFreed = resolve));
    const until = performance.now() + Math.max(LEAST_CLAIM_MILLIS, 2 * (ackWithinMillis || DEFAULT_ACK_WITHIN_MILLIS));
    for (const key of keys) this.#busy.set(key, { freed, until });
    return () => {
      for (const key of keys) if (this.#busy.get(key)?.freed === freed) this.#busy.delete(key);
      onFreed(true);
    };
  }
}
