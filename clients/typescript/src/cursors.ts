import { Ancestor_Cause, type Ancestor } from "./generated/kestrel/v1/admin_pb.js";

/** Far more events than a log will have, so a number from here on can only be a cursor. */
export const LEAST_BASE = 2n ** 50n;
const END = 2n ** 63n - 1n;

// Versions of a history's UUID. The previous release guarded its restores and accepted losses, but had no bases.
const WITH_BASE = "7";
const OF_PREVIOUS_RELEASE = "8";

const versionOf = (history: string): string | undefined => history[14];
const baseOf = (history: string): bigint => BigInt(`0x${history.slice(0, 8)}${history.slice(9, 13)}`) * 1000n;
const least = (a: bigint, b: bigint): bigint => (a < b ? a : b);

/** Whether its id says that a fork began it. */
export function hasParent(history: string): boolean {
  return versionOf(history) === WITH_BASE && parseInt(history.charAt(15), 16) >= 8;
}

/** The cursor `base + n` is the position `start + n`, as far as the position `keptThrough`. */
interface Range {
  base: bigint;
  start: bigint;
  keptThrough: bigint;
}

/**
 * One history's numbering. A cursor equals the position until the first fork, and jumps at each, so no fork gives it to
 * another event. This is a port of `Cursors` in api/model.
 */
export class Cursors {
  /** The last number below all bases that stands for the same position. */
  readonly plainThrough: bigint;
  /** The latest first. */
  readonly #ranges: Range[] = [];

  /** @param ancestors the parent first */
  constructor(
    readonly history: string,
    ancestors: readonly Ancestor[],
  ) {
    let plain = ancestors.length > 0 ? LEAST_BASE - 1n : END;
    let [kept, nextStart, child] = [END, END, history];
    for (const parent of ancestors) {
      const shared = parent.sharedThrough;
      const jumps = versionOf(child) === WITH_BASE;
      if (jumps) {
        // Otherwise a later fork has kept none of that history's own events.
        if (shared < nextStart) this.#ranges.push({ base: baseOf(child), start: shared, keptThrough: kept });
        nextStart = shared;
      }
      const isGuarded = jumps || (versionOf(child) === OF_PREVIOUS_RELEASE && parent.cause !== Ancestor_Cause.VOUCH);
      if (isGuarded && !parent.forgotten) [plain, kept] = [least(plain, shared), least(kept, shared)];
      else if (jumps) kept = least(kept, parent.fork?.position ?? 0n);
      child = parent.history;
    }
    this.plainThrough = plain;
  }

  of(position: bigint): number {
    const range = this.#ranges.find(({ start }) => position > start);
    return Number(range ? range.base + position - range.start : position);
  }

  /** Undefined if this history has not kept that cursor. The position may lie beyond the head. */
  find(cursor: bigint): bigint | undefined {
    if (cursor <= this.plainThrough) return cursor;
    const range = this.#ranges.find(
      ({ base, start, keptThrough }) => cursor >= base && cursor - base <= keptThrough - start,
    );
    return range && range.start + cursor - range.base;
  }
}
