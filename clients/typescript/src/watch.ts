import type { Cluster } from "./cluster.js";
import type { Node } from "./homes.js";

const REVIEW_MILLIS = 200;
const FIRST_PROBE_MILLIS = 1_000;

/** Gives an attempt up once it looks stuck, unless a large message explains its wait and its node still serves. */
export class Watch {
  hasGivenUp = false;

  readonly #timer = setInterval(() => this.#review(), REVIEW_MILLIS);
  #reviewedAt = performance.now();
  #wasLate = false;
  #probe: "none" | "open" | "failed" = "none";

  constructor(
    private readonly cluster: Cluster,
    private readonly node: Node,
    private readonly failures: number,
    private readonly looksStuck: () => boolean,
    private readonly giveUp: () => void,
  ) {}

  stop(): void {
    clearInterval(this.#timer);
  }

  #review(): void {
    const now = performance.now();
    // After the event loop was blocked, timers run before the answers that came meanwhile are read.
    this.#wasLate = !this.#wasLate && now - this.#reviewedAt > 2 * REVIEW_MILLIS;
    this.#reviewedAt = now;
    if (this.#wasLate) return;
    this.cluster.refresh(true);
    if (!this.looksStuck()) return;
    if (this.#probe === "failed" || !this.node.connection.isTransferring) {
      this.hasGivenUp = true;
      this.giveUp();
    } else if (this.#probe === "none") void this.#ask();
  }

  async #ask(): Promise<void> {
    this.#probe = "open";
    const timeout = FIRST_PROBE_MILLIS * 2 ** Math.min(this.failures, 3);
    const dueAt = performance.now() + timeout;
    const serves = await this.cluster.stillServes(this.node, timeout);
    const wasBlocked = performance.now() > dueAt + REVIEW_MILLIS;
    this.#probe = serves || wasBlocked ? "none" : "failed";
  }
}
