import { BusyKeys, type Settings } from "./busy-keys.js";
import { Confirmations } from "./confirmations.js";
import type { Message } from "./consumers.js";
import * as encode from "./encode.js";
import { UnavailableError } from "./errors.js";
import type { Receipt } from "./model.js";
import { resumeTrace } from "./traces.js";

const POLL_MILLIS = 500;
const LONGEST_RETRY_MILLIS = 300_000;
const BUSY_KEY_RETRY_MILLIS = 500;
/** So many handlers that hang give up their places, but never the only one. */
const MOST_PASSED_OVER = 256;

export type Handler = (message: Message) => unknown;

export interface WorkOptions {
  /** How many messages it handles at once. The default is 16. */
  concurrency?: number;
  signal?: AbortSignal;
  /** Hears of each failed handler, with its message, and of each failed call. The default is `console.warn`. */
  onError?: (error: unknown, message?: Message) => void;
}

/** What a worker asks of the cluster, for its consumer. */
export interface WorkerCalls {
  receive(max: number, waitMillis: number): Promise<{ messages: Message[] } & Settings>;
  /** Gives the receipts that have ended. */
  confirm(receipts: string[]): Promise<string[]>;
  ack(receipts: Receipt[]): Promise<unknown>;
  nack(receipt: Receipt, how: { error?: string; delayMillis: number; unhandled?: boolean }): Promise<unknown>;
}

/** Anything can be thrown, and `String` itself throws for some of it. */
function describe(error: unknown): string {
  try {
    return String(error).slice(0, 500);
  } catch {
    return `an unprintable ${typeof error}`;
  }
}

/** See `Consumers.work`. */
export async function work(
  calls: WorkerCalls,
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
  const listener: (error: unknown, message?: Message) => unknown = options.onError ?? warn;
  const onError = (error: unknown, message?: Message) => {
    // It may throw, or be async and reject. Either would end the process.
    new Promise((resolve) => {
      resolve(listener(error, message));
    }).catch((failure: unknown) => {
      warn(`${describe(error)}; onError then failed with ${describe(failure)}`);
    });
  };
  if (!Number.isInteger(concurrency) || concurrency < 1) throw new TypeError("concurrency must be at least 1");

  // One call is under way at a time, so a busy worker's acknowledgements gather.
  const handled: Receipt[] = [];
  let lastCall: Promise<unknown> = Promise.resolve();
  const acknowledge = (receipt: Receipt) => {
    if (handled.push(receipt) === 1) lastCall = lastCall.then(() => calls.ack(handled.splice(0))).catch(onError);
    return lastCall;
  };

  const busyKeys = new BusyKeys();
  const handle = async (message: Message, settings: Settings) => {
    const release = await busyKeys.take(message, settings);
    if (!release)
      return calls.nack(message.receipt, { unhandled: true, delayMillis: BUSY_KEY_RETRY_MILLIS }).catch(onError);
    try {
      await resumeTrace(message.events[0], () => handler(message));
    } catch (error) {
      onError(error, message);
      const delayMillis = Math.min(1000 * 4 ** (message.attempt - 1), LONGEST_RETRY_MILLIS);
      return calls.nack(message.receipt, { error: describe(error), delayMillis }).catch(onError);
    } finally {
      release();
    }
    return acknowledge(message.receipt);
  };

  const confirmations = new Confirmations((receipts) => calls.confirm(receipts));
  const confirm = (messages: Message[]) =>
    confirmations.confirm(messages).catch(async (error: unknown) => {
      if (!closing.aborted) onError(error);
      await Promise.allSettled(messages.map(({ receipt }) => calls.nack(receipt, { unhandled: true, delayMillis: 0 })));
      return [];
    });

  const running = new Set<Promise<unknown>>();
  let onRoom: (() => void) | undefined;
  const poll = (max: number) =>
    calls.receive(max, POLL_MILLIS).catch((error: unknown) => {
      if (!(error instanceof UnavailableError)) throw error;
      if (!closing.aborted) onError(error);
      return { messages: [], orderBy: "", ackWithinMillis: 0 };
    });
  try {
    while (!signal?.aborted && !closing.aborted) {
      const room = concurrency + (concurrency > 1 ? Math.min(busyKeys.hung(), MOST_PASSED_OVER) : 0) - running.size;
      if (room <= 0) {
        const timer = setTimeout(() => onRoom?.(), POLL_MILLIS);
        await new Promise<void>((resolve) => (onRoom = resolve));
        clearTimeout(timer);
        continue;
      }
      const { messages, ...settings } = await poll(room);
      for (const message of messages.length > 0 ? await confirm(messages) : []) {
        const task = handle(message, settings).finally(() => {
          confirmations.forget(message);
          running.delete(task);
          onRoom?.();
        });
        running.add(task);
      }
    }
  } finally {
    await Promise.all(running).finally(() => {
      confirmations.close();
    });
  }
}
