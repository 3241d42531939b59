import { InvalidError } from "./errors.js";
import { Ancestor_Followers, type Ancestor, type NodeStatus } from "./generated/kestrel/v1/admin_pb.js";

/**
 * The history that a client's positions belong to, and how far it has seen. It moves on to a later history only if all
 * of that is the same there, so whatever the client has handed out is true in `history`.
 */
export class Pin {
  /** The furthest position that this client has written or read. */
  lastSeen = 0n;

  readonly #wasGiven: boolean;
  readonly #ancestors = new Map<string, Ancestor>();
  /** The history of any position that the application holds and this client has not seen, if not the pinned one. */
  #origin?: Ancestor;
  #leastSeenBeyondOrigin?: bigint;
  /** Set for good once the client has crossed a fork that only readers may cross. */
  #afterALoss?: string;

  constructor(public history: string | undefined) {
    this.#wasGiven = history !== undefined;
  }

  /** An answer from a history that the client has left since may lie beyond the fork point, so then this throws. */
  see(position: bigint, history: string | undefined): void {
    if (history !== this.history) throw new Error("the cluster has begun a new history");
    if (position > this.lastSeen) this.lastSeen = position;
    if (!this.#origin || position <= this.#origin.sharedThrough) return;
    if (position <= (this.#leastSeenBeyondOrigin ?? position)) this.#leastSeenBeyondOrigin = position;
  }

  /** Takes a ready node's history if the client has none, or may carry on in it. */
  follow(node: NodeStatus): void {
    if (node.ready && node.history) this.history ??= node.history;
    const named = (history?: string) => node.ancestors.find((each) => each.history === history);
    const left = named(this.history);
    if (left && node.ready && allowsClient(left, node, this.lastSeen)) {
      const lossy = left.followers !== Ancestor_Followers.EVERYONE;
      if (lossy) {
        this.#afterALoss =
          `history: ${left.history} has ended in a restore or an accepted loss, and the cluster's is now ` +
          `${node.history}. Only subscriptions carry on. Drop the positions that callers hold, and connect afresh`;
      }
      if (this.#origin) this.#origin = named(this.#origin.history) ?? this.#origin;
      // A history is given for stored positions, and this client has seen nothing of how far those go.
      else if (lossy || (this.#wasGiven && this.lastSeen === 0n)) this.#origin = left;
      this.history = node.history;
    }
    if (node.history === this.history) node.ancestors.forEach((each) => this.#ancestors.set(each.history, each));
  }

  hasLeft(history: string): boolean {
    return this.#ancestors.has(history);
  }

  /** The history to which the positions in a new call belong. */
  get historyOfACall(): string | undefined {
    return this.#origin && this.#leastSeenBeyondOrigin === undefined ? this.#origin.history : this.history;
  }

  /** For a subscription that does not say. It is the pinned one only if this client can have handed the position out. */
  historyOf(checkpoint: bigint): string | undefined {
    const least = this.#leastSeenBeyondOrigin;
    const isOwn = least !== undefined && least <= checkpoint && checkpoint <= this.lastSeen;
    return !this.#origin || isOwn ? this.history : this.#origin.history;
  }

  /** As `admitReader`, for anything but a subscription. */
  admitCall(madeIn: string | undefined, positions: readonly (bigint | undefined)[]): void {
    if (this.#afterALoss) throw new InvalidError("OTHER_HISTORY", "history", this.#afterALoss);
    // If this client was running in `madeIn`, its caller may have a position of the new history from another client.
    if (madeIn !== this.#origin?.history) return;
    for (const position of positions) this.admitReader(madeIn, position ?? 0n);
  }

  /** Whether only plain vouches have followed `madeIn`, and their disks did not prove this position committed. */
  isUnproved(madeIn: string | undefined, position: bigint): boolean {
    const ancestor = this.#ancestors.get(madeIn ?? "");
    return ancestor?.followers === Ancestor_Followers.EVERYONE && position > ancestor.sharedThrough;
  }

  /** @throws InvalidError if a position of `madeIn` may mean other events in the pinned history */
  admitReader(madeIn: string | undefined, position: bigint): void {
    if (madeIn === undefined || madeIn === this.history) return;
    const ancestor = this.#ancestors.get(madeIn);
    if (ancestor && allowsReader(ancestor, position)) return;
    const why =
      ancestor && allowsReader(ancestor, 0n)
        ? `which is the same only up to ${ancestor.sharedThrough}`
        : "which does not take its place";
    const message = `${position} is a position of the history ${madeIn}. The cluster's is ${this.history}, ${why}.`;
    throw new InvalidError("OTHER_HISTORY", "after", `after: ${message} Drop what was built from it, and start over`);
  }
}

/** After plain vouches it goes by the fork points: no disk can prove the last commits before a power cut. */
function allowsClient(left: Ancestor, { ancestors }: NodeStatus, seen: bigint): boolean {
  const crossed = ancestors.slice(0, ancestors.indexOf(left) + 1);
  const isKept = crossed.every(({ fork }) => seen <= (fork?.position ?? 0n));
  return (left.followers === Ancestor_Followers.EVERYONE && isKept) || allowsReader(left, seen);
}

function allowsReader({ followers, sharedThrough }: Ancestor, checkpoint: bigint): boolean {
  return [Ancestor_Followers.READERS, Ancestor_Followers.EVERYONE].includes(followers) && checkpoint <= sharedThrough;
}
