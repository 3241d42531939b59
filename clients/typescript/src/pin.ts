import { Cursors } from "./cursors.js";
import { InvalidError } from "./errors.js";
import { Ancestor_Followers, type Ancestor, type NodeStatus } from "./generated/kestrel/v1/admin_pb.js";
import { allowsReader, Lineage, proves, type Crossing } from "./lineage.js";

const UNFORKED = new Cursors("", []);

/**
 * The history that a client is in, and how far it has seen. It moves on to a later history only if all of that is the
 * same there, so whatever the client has handed out is true in `history`.
 */
export class Pin {
  /** The furthest position that this client has written or read. */
  lastSeen = 0n;

  readonly #given: string | undefined;
  /** Undefined until a ready node of the pinned history has listed its ancestors. */
  #lineage?: Lineage;
  #crossings: readonly Crossing[] = [];
  /** Of an entry that was committed at or after `lastSeen`, or 0 if the node did not say. */
  #lastSeenTerm = 0n;
  /** Set for good once the client has crossed a fork that only readers may cross. */
  #afterALoss?: string;

  constructor(public history: string | undefined) {
    this.#given = history;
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
    if (!node.ready || !node.history) return;
    const left = node.ancestors.find((each) => each.history === this.history);
    if (left && allowsClient(left, node, this.lastSeen, this.#lastSeenTerm)) {
      if (left.followers !== Ancestor_Followers.EVERYONE) {
        this.#afterALoss =
          `history: ${left.history} has ended in a restore or an accepted loss, and the cluster's is now ` +
          `${node.history}. Only subscriptions carry on. Drop the positions that callers hold, and connect afresh`;
      }
      if (this.#lineage) this.#crossings = [...this.#crossings, { left: this.cursors, seen: this.lastSeen }];
    } else if ((this.history ?? node.history) !== node.history) return;
    this.history = node.history;
    this.#lineage = new Lineage(node.history, node.ancestors, this.#crossings, this.#given);
  }

  /** A node is chosen only once it is known. */
  get lineage(): Lineage {
    if (!this.#lineage) throw new Error("no ready node has listed the ancestors of its history");
    return this.#lineage;
  }

  /** For positions that this client has already seen, which hold in whichever history it is in by now. */
  get cursors(): Cursors {
    return this.#lineage?.cursors ?? UNFORKED;
  }

  get term(): bigint {
    return this.#lastSeenTerm;
  }

  hasLeft(history: string): boolean {
    return this.#lineage?.ancestor(history) !== undefined;
  }

  /** For anything but a subscription. */
  admitCall(): void {
    if (this.#afterALoss) throw new InvalidError("OTHER_HISTORY", "history", this.#afterALoss);
  }
}

/** No disk can prove the last commits before a power cut, so beyond `sharedThrough` the client brings the proof. */
function allowsClient(left: Ancestor, { ancestors }: NodeStatus, seen: bigint, term: bigint): boolean {
  if (left.followers !== Ancestor_Followers.EVERYONE || seen <= left.sharedThrough) return allowsReader(left, seen);
  if (left.terms.length > 0) return proves(left, seen, term);
  // A node that lists no terms leaves the operator's word.
  return ancestors.slice(0, ancestors.indexOf(left) + 1).every(({ fork }) => seen <= (fork?.position ?? 0n));
}
