import type { Message } from "./consumers.js";

const INTERVAL_MILLIS = 1000;

/**
 * Tells the leader which messages one worker is at, so that their attempts begin and their order keys stay its own.
 * One call is under way at a time, so that a list is newer than the answer that it echoes.
 */
export class Confirmations {
  readonly #held = new Set<string>();
  readonly #timer: NodeJS.Timeout;
  #lastCall: Promise<unknown> = Promise.resolve();
  #calls = 0;
  #mayBeAwaited = false;

  /** @param send gives the receipts that have ended */
  constructor(private readonly send: (receipts: string[]) => Promise<string[]>) {
    this.#timer = setInterval(() => {
      // The worker's receives report an outage.
      if (this.#mayBeAwaited && this.#calls === 0) this.#confirmInTurn([]).catch(() => undefined);
    }, INTERVAL_MILLIS).unref();
  }

  /** Gives those of the new messages on which the worker may begin. */
  async confirm(messages: Message[]): Promise<Message[]> {
    return messages.length === 0 ? [] : this.#confirmInTurn(messages);
  }

  forget({ receipt }: Message): void {
    this.#held.delete(receipt.token);
  }

  close(): void {
    clearInterval(this.#timer);
  }

  #confirmInTurn(messages: Message[]): Promise<Message[]> {
    this.#mayBeAwaited = true;
    this.#calls++;
    const call = this.#lastCall.then(async () => {
      const stale = new Set(await this.send([...this.#held, ...messages.map(({ receipt }) => receipt.token)]));
      const current = messages.filter(({ receipt }) => !stale.has(receipt.token));
      for (const { receipt } of current) this.#held.add(receipt.token);
      return current;
    });
    this.#lastCall = call.catch(() => undefined).then(() => this.#calls--);
    return call;
  }
}
