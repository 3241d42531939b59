import { InvalidError } from "./errors.js";
import { Ancestor_Followers, type Ancestor, type NodeStatus } from "./generated/kestrel/v1/admin_pb.js";

/** A position in a call, and its history if the caller has named that. */
export interface Given {
  position: bigint;
  history?: string;
}

/**
 * The history that a client's positions belong to, and how far it has seen. It moves on to a later history only if all
 * of that is the same there, so whatever the client has handed out is true in `history`.
 */
export class Pin {
  /** The furthest position that this client has written or read. */
  lastSeen = 0n;

  readonly #wasGiven: boolean;
  readonly #ancestors = new Map<string, Ancestor>();
  /** Of an entry that was committed at or after `lastSeen`, or 0 if the node did not say. */
  #lastSeenTerm = 0n;
  /**
   * The history of every position that a caller passes without one, if not the pinned one. That this client has handed
   * out the same number since says nothing about where the caller has it from.
   */
  #origin?: string;
  /** Set for good once the client has crossed a fork that only readers may cross. */
  #afterALoss?: string;

  constructor(public history: string | undefined) {
    this.#wasGiven = history !== undefined;
  }

  /** An answer from a history that the client has left since may lie beyond the fork point, so then this throws. */
  see(position: bigint, history: string | undefined, term = 0n): void {
    if (history !== this.history) throw new Error("the cluster has begun a new history");
    if (position < this.lastSeen || (position === this.lastSeen && this.#lastSeenTerm !== 0n)) return;
    this.lastSeen = position;
    this.#lastSeenTerm = term;
  }

  /** Takes a ready node's history if the client has none, or may carry on in it. */
  follow(node: NodeStatus): void {
    if (node.ready && node.history) this.history ??= node.history;
    const left = node.ancestors.find((each) => each.history === this.history);
    if (left && node.ready && allowsClient(left, node, this.lastSeen, this.#lastSeenTerm)) {
      const lossy = left.followers !== Ancestor_Followers.EVERYONE;
      if (lossy) {
        this.#afterALoss =
          `history: ${left.history} has ended in a restore or an accepted loss, and the cluster's is now ` +
          `${node.history}. Only subscriptions carry on. Drop the positions that callers hold, and connect afresh`;
      }
      // A history is given for stored positions, and this client has seen nothing of how far those go.
      if (lossy || (this.#wasGiven && this.lastSeen === 0n)) this.#origin ??= left.history;
      this.history = node.history;
    }
    if (node.history === this.history) node.ancestors.forEach((each) => this.#ancestors.set(each.history, each));
  }

  get term(): bigint {
    return this.#lastSeenTerm;
  }

  hasLeft(history: string): boolean {
    return this.#ancestors.has(history);
  }

  /** The history to which a caller's positions belong, unless it names another. */
  get historyOfACall(): string | undefined {
    return this.#origin ?? this.history;
  }

  /** As `admitReader`, for anything but a subscription. */
  admitCall(madeIn: string | undefined, positions: readonly Given[]): void {
    if (this.#afterALoss) throw new InvalidError("OTHER_HISTORY", "history", this.#afterALoss);
    // If this client was running in `madeIn`, its caller may have a position of the new history from another client.
    const otherwise = madeIn === this.#origin ? madeIn : undefined;
    for (const { position, history } of positions) this.admitReader(history ?? otherwise, position);
  }

  /** Whether only plain vouches have followed `madeIn`, and their disks did not prove this position committed. */
  isUnproved(madeIn: string | undefined, position: bigint): boolean {
    const ancestor = this.#ancestors.get(madeIn ?? "");
    return ancestor?.followers === Ancestor_Followers.EVERYONE && position > ancestor.sharedThrough;
  }

  /** @throws InvalidError if a position of `madeIn` may mean other events in the pinned history */
  admitReader(madeIn: string | undefined, position: bigint, term = 0n): void {
    if (madeIn === undefined || madeIn === this.history) return;
    const ancestor = this.#ancestors.get(madeIn);
    if (ancestor && (allowsReader(ancestor, position) || proves(ancestor, position, term))) return;
    const why =
      ancestor && allowsReader(ancestor, 0n)
        ? `which is the same only up to ${ancestor.sharedThrough}`
        : "which does not take its place";
    const message = `${position} is a position of the history ${madeIn}. The cluster's is ${this.history}, ${why}.`;
    const advice =
      "Drop what was built from it, and start over. If it is of the later history, as all that this client returns is, " +
      "give the client that one, or the call `history: kestrel.history`";
    throw new InvalidError("OTHER_HISTORY", "after", `after: ${message} ${advice}`);
  }
}

/**
 * No disk can prove the last commits before a power cut, so beyond `sharedThrough` the client brings the proof. Two logs
 * that each have an entry of one term at or after a position are both that leader's log up to there.
 */
function allowsClient(left: Ancestor, { ancestors }: NodeStatus, seen: bigint, term: bigint): boolean {
  if (left.followers !== Ancestor_Followers.EVERYONE || seen <= left.sharedThrough) return allowsReader(left, seen);
  if (left.terms.length > 0) return proves(left, seen, term);
  // A node of the previous release lists no terms, which leaves the operator's word.
  return ancestors.slice(0, ancestors.indexOf(left) + 1).every(({ fork }) => seen <= (fork?.position ?? 0n));
}

function proves({ terms }: Ancestor, seen: bigint, term: bigint): boolean {
  return terms.some((end) => end.term === term && seen <= end.position);
}

function allowsReader({ followers, sharedThrough }: Ancestor, checkpoint: bigint): boolean {
  return [Ancestor_Followers.READERS, Ancestor_Followers.EVERYONE].includes(followers) && checkpoint <= sharedThrough;
}
