import { setTimeout as sleep } from "node:timers/promises";
import type { Message } from "./consumers.js";

/** Enough for a handler to end whose append has just acknowledged its message. */
const LONGEST_WAIT_MILLIS = 100;

/**
 * The messages and order keys that one worker's handlers are at. The leader keeps the order only while receipts hold,
 * and a handler can outlast its receipt: the leader may change, or its time run out.
 */
export class BusyKeys {
  /** Each resolves when its key is released. */
  readonly #busy = new Map<number | string, Promise<boolean>>();

  /** Gives the function that releases them, or nothing if one of them stays busy. */
  async take({ position, events }: Message, orderBy: string): Promise<(() => void) | undefined> {
    const tags = orderBy ? events.flatMap((event) => event.tags) : [];
    const keys = [position, ...tags.filter((tag) => tag.startsWith(orderBy))];
    const firstBusy = () => keys.map((key) => this.#busy.get(key)).find((freed) => freed !== undefined);
    let timeIsUp: Promise<boolean> | undefined;
    for (let freed = firstBusy(); freed; freed = firstBusy()) {
      timeIsUp ??= sleep(LONGEST_WAIT_MILLIS, false);
      if (!(await Promise.race([freed, timeIsUp]))) return undefined;
    }
    let onFreed: (freed: boolean) => void;
    const freed = new Promise<boolean>((resolve) => (onFreed = resolve));
    for (const key of keys) this.#busy.set(key, freed);
    return () => {
      for (const key of keys) this.#busy.delete(key);
      onFreed(true);
    };
  }
}
