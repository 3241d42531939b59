import { setTimeout as sleep } from "node:timers/promises";
import type { Message } from "./consumers.js";

/** Enough for a handler to end whose append has just acknowledged its message. */
const LONGEST_WAIT_MILLIS = 100;
/** A handler counts as hung after twice `ackWithinMillis`, but never sooner than this. */
const LEAST_CLAIM_MILLIS = 15_000;

/** Of the consumer. */
export interface Settings {
  orderBy: string;
  ackWithinMillis: number;
}

/**
 * The messages and order keys that one worker's handlers are at. The leader lets a key go once its message is
 * acknowledged, which a handler may do before it ends. One that hangs loses its keys in the end, and leaves it to the
 * leader what may run beside it.
 */
export class BusyKeys {
  readonly #busy = new Map<number | string, { freed: Promise<boolean>; until: number }[]>();

  /** How many handlers count as hung. */
  hung(): number {
    const now = performance.now();
    let count = 0;
    for (const [key, claims] of this.#busy)
      if (typeof key === "number") count += claims.filter(({ until }) => until <= now).length;
    return count;
  }

  /** Gives the function that releases them, or nothing if one of them stays busy. */
  async take({ position, events }: Message, { orderBy, ackWithinMillis }: Settings): Promise<(() => void) | undefined> {
    const tags = orderBy ? events.flatMap((event) => event.tags) : [];
    const keys = [position, ...new Set(tags.filter((tag) => tag.startsWith(orderBy)))];
    const claimsOn = (key: number | string) => this.#busy.get(key) ?? [];
    const firstBusy = () => keys.flatMap(claimsOn).find((claim) => claim.until > performance.now())?.freed;
    let timeIsUp: Promise<boolean> | undefined;
    for (let freed = firstBusy(); freed; freed = firstBusy()) {
      timeIsUp ??= sleep(LONGEST_WAIT_MILLIS, false);
      if (!(await Promise.race([freed, timeIsUp]))) return undefined;
    }
    let onFreed: (freed: boolean) => void;
    const freed = new Promise<boolean>((resolve) => (onFreed = resolve));
    const until = performance.now() + Math.max(LEAST_CLAIM_MILLIS, 2 * ackWithinMillis);
    for (const key of keys) this.#busy.set(key, [...claimsOn(key), { freed, until }]);
    return () => {
      for (const key of keys) {
        const others = claimsOn(key).filter((claim) => claim.freed !== freed);
        if (others.length > 0) this.#busy.set(key, others);
        else this.#busy.delete(key);
      }
      onFreed(true);
    };
  }
}
