import { Cursors, LEAST_BASE } from "./cursors.js";
import { InvalidError } from "./errors.js";
import { Ancestor_Followers, type Ancestor } from "./generated/kestrel/v1/admin_pb.js";
import type { Selection } from "./generated/kestrel/v1/store_pb.js";

/** A history that the client has left. It did so only because the positions up to `seen` were kept. */
export interface Crossing {
  left: Cursors;
  seen: bigint;
}

/** A history and its ancestors, and what a caller's number means there. */
export class Lineage {
  readonly cursors: Cursors;
  /**
   * A fork of an earlier release made no jump. Beyond one, only the history that the client was given tells that a
   * number may be from before it.
   */
  readonly #storedIn: Ancestor | undefined;

  /** @param ancestors the parent first */
  constructor(
    readonly history: string,
    private readonly ancestors: readonly Ancestor[],
    private readonly crossings: readonly Crossing[],
    given: string | undefined,
  ) {
    this.cursors = new Cursors(history, ancestors);
    const ranThere = (crossings[0]?.seen ?? 0n) > 0n;
    this.#storedIn = ranThere ? undefined : ancestors.find((each) => each.history === given && !each.forgotten);
  }

  ancestor(history: string | undefined): Ancestor | undefined {
    return this.ancestors.find((each) => each.history === history);
  }

  /**
   * A number is a cursor, unless its history is `named`.
   * @param term of an entry that was committed at or after it, or 0
   * @throws InvalidError if it may mean other events in this history
   */
  positionOf(field: string, number: bigint, named?: string, term = 0n): bigint {
    if (named === undefined || number >= LEAST_BASE) return this.#positionOfCursor(field, number, term);
    const wasSeen = this.crossings.some(({ left, seen }) => left.history === named && number <= seen);
    if (!wasSeen) this.requireKept(named, number, term);
    return number;
  }

  /** A `before` rests on the position below it, which is the last that the read takes in. */
  selection(given: Selection, named?: string): Selection {
    const after = this.positionOf("after", given.after, named);
    const before = given.before ? this.positionOf("before", given.before - 1n, named) + 1n : given.before;
    return { ...given, after, before };
  }

  /** @throws InvalidError if a position of that history may mean other events in this one */
  requireKept(named: string, position: bigint, term = 0n): void {
    const ancestor = this.ancestor(named);
    if (named === this.history || (ancestor && allowsReader(ancestor, position, term))) return;
    const why =
      ancestor && allowsReader(ancestor, 0n)
        ? `which is the same only up to ${ancestor.sharedThrough}`
        : "which does not take its place";
    const message = `${position} is a position of the history ${named}. The cluster's is ${this.history}, ${why}.`;
    const advice =
      "Drop what was built from it, and start over. If it is of the later history, as all that this client returns is, " +
      "give the client that one, or the call `history: kestrel.history`";
    throw new InvalidError("OTHER_HISTORY", "after", `after: ${message} ${advice}`);
  }

  /** Whether only plain vouches have followed that history, and their disks did not prove this position committed. */
  isUnproved(named: string | undefined, position: bigint): boolean {
    const ancestor = this.ancestor(named);
    return ancestor?.followers === Ancestor_Followers.EVERYONE && position > ancestor.sharedThrough;
  }

  #positionOfCursor(field: string, cursor: bigint, term: bigint): bigint {
    const position = this.cursors.find(cursor) ?? this.#keptByAVouch(cursor, term);
    if (position === undefined) throw this.#refusal(field, cursor);
    if (this.#storedIn && cursor < LEAST_BASE) this.requireKept(this.#storedIn.history, position, term);
    return position;
  }

  /** No disk can prove the last commits before a power cut, so the client or its caller must. */
  #keptByAVouch(cursor: bigint, term: bigint): bigint | undefined {
    for (const { left, seen } of this.crossings) {
      const position = left.find(cursor);
      if (position !== undefined && position <= seen) return position;
    }
    for (const [index, ancestor] of this.ancestors.entries()) {
      const earlier = this.ancestors.slice(index + 1);
      // The later fork then hides where that history's own cursors began.
      if (earlier[0] && earlier[0].sharedThrough >= ancestor.sharedThrough) continue;
      const position = new Cursors(ancestor.history, earlier).find(cursor);
      if (position !== undefined && proves(ancestor, position, term)) return position;
    }
    return undefined;
  }

  #refusal(field: string, cursor: bigint): InvalidError {
    const remedy =
      cursor >= LEAST_BASE
        ? "It is of events that a restore, a vouch or an accepted loss may have lost. Drop what was built from them, " +
          "and read again"
        : this.#remedyForAPosition(cursor);
    const message = `${field}: ${cursor} is no cursor of the history ${this.history}. ${remedy}`;
    return new InvalidError("OTHER_HISTORY", field, message);
  }

  /** It offers to forget no more than it must, and no cursor where an earlier release's fork has given none. */
  #remedyForAPosition(sent: bigint): string {
    const ended = this.ancestors.find(({ sharedThrough }) => sent > sharedThrough);
    const name =
      this.cursors.of(sent) === Number(sent) ? "Name" : "Send the `cursor` that came with the position, or name";
    return (
      `A restore, a vouch or an accepted loss may have given the positions beyond ${this.cursors.plainThrough} to ` +
      `other events. ${name} its history, as in \`history: kestrel.history\`. Or, once no caller holds a position from ` +
      `before, start the nodes with --forget-history ${ended?.history}`
    );
  }
}

/** Two logs that each have an entry of one term at or after a position are both that leader's log up to there. */
export function proves({ terms }: Ancestor, seen: bigint, term: bigint): boolean {
  return terms.some((end) => end.term === term && seen <= end.position);
}

export function allowsReader(ancestor: Ancestor, checkpoint: bigint, term = 0n): boolean {
  const isFollowed = [Ancestor_Followers.READERS, Ancestor_Followers.EVERYONE].includes(ancestor.followers);
  return isFollowed && (checkpoint <= ancestor.sharedThrough || proves(ancestor, checkpoint, term));
}
