import type { Consumers, Message } from "./consumers.js";
import * as encode from "./encode.js";
import { UnavailableError } from "./errors.js";
import type { Receipt } from "./model.js";
import { resumeTrace } from "./traces.js";

const POLL_MILLIS = 500;
const LONGEST_RETRY_MILLIS = 300_000;

export type Handler = (message: Message) => unknown;

export interface WorkOptions {
  /** How many messages it handles at once. The default is 16. */
  concurrency?: number;
  signal?: AbortSignal;
  /** Hears of each failed handler, with its message, and of each failed call. The default is `console.warn`. */
  onError?: (error: unknown, message?: Message) => void;
}

/** See `Consumers.work`. */
export async function work(
  consumers: Consumers,
  consumer: string,
  handler: Handler,
  options: WorkOptions,
  closing: AbortSignal,
): Promise<void> {
  encode.checkFields("options", options, ["concurrency", "signal", "onError"]);
  const warn = (error: unknown) => {
    console.warn(`The worker of ${consumer}:`, error);
  };
  const { concurrency = 16, signal } = options;
  const onError: NonNullable<WorkOptions["onError"]> = options.onError ?? warn;
  if (!Number.isInteger(concurrency) || concurrency < 1) throw new TypeError("concurrency must be at least 1");

  // One call is under way at a time, so a busy worker's acknowledgements gather.
  const handled: Receipt[] = [];
  let lastCall: Promise<unknown> = Promise.resolve();
  const acknowledge = (receipt: Receipt) => {
    if (handled.push(receipt) === 1)
      lastCall = lastCall.then(() => consumers.ack(consumer, handled.splice(0))).catch(onError);
    return lastCall;
  };

  const handle = async (message: Message) => {
    try {
      await resumeTrace(message.events[0], () => handler(message));
    } catch (error) {
      onError(error, message);
      const delayMillis = Math.min(1000 * 4 ** (message.attempt - 1), LONGEST_RETRY_MILLIS);
      return consumers
        .nack(consumer, [message.receipt], { error: String(error).slice(0, 500), delayMillis })
        .catch(onError);
    }
    return acknowledge(message.receipt);
  };

  const running = new Set<Promise<unknown>>();
  let onRoom: (() => void) | undefined;
  const poll = (max: number) =>
    consumers.receive(consumer, { max, waitMillis: POLL_MILLIS }).catch((error: unknown) => {
      if (!(error instanceof UnavailableError)) throw error;
      if (!closing.aborted) onError(error);
      return [];
    });
  try {
    while (!signal?.aborted && !closing.aborted) {
      if (running.size === concurrency) {
        await new Promise<void>((resolve) => (onRoom = resolve));
        continue;
      }
      for (const message of await poll(concurrency - running.size)) {
        const task = handle(message).finally(() => {
          running.delete(task);
          onRoom?.();
        });
        running.add(task);
      }
    }
  } finally {
    await Promise.all(running);
  }
}
