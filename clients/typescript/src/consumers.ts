import { create, toBinary } from "@bufbuild/protobuf";
import type { DescMessage, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import type { Cluster } from "./cluster.js";
import type { Method } from "./connection.js";
import { Deadline } from "./deadline.js";
import * as decode from "./decode.js";
import * as encode from "./encode.js";
import * as wire from "./generated/kestrel/v1/consumers_pb.js";
import type { Lineage } from "./lineage.js";
import type { Query, Receipt, StoredEvent } from "./model.js";
import { repeat } from "./read.js";
import { work, type Handler, type WorkerCalls, type WorkOptions } from "./worker.js";

const { method } = wire.Consumers;
/** Well within the silence after which the leader takes a worker for dead. */
const CONFIRM_TIMEOUT_MILLIS = 10_000;

/** One append's events that match a consumer's query. */
export interface Message {
  receipt: Receipt;
  /** Counts from 1. */
  attempt: number;
  /** Of its first event. After a restore another event may have it, so it is no idempotency key. */
  position: number;
  cursor: number;
  events: StoredEvent[];
}

export interface ConsumerOptions {
  /** A cursor. */
  after?: number;
  /** A message waits for earlier ones on each of its tags that begin with this. */
  orderBy?: string;
  maxAttempts?: number;
  ackWithinMillis?: number;
  /** Whether a parked message goes on holding up the later ones on its tags. */
  strict?: boolean;
}

export interface ConsumerStatus {
  name: string;
  /** Every message through here is settled. */
  position: number;
  cursor: number;
  /** How many matching events are left, and the age of the oldest. */
  lagEvents: number;
  lagMillis: number;
  parked: number;
  /** The node is still counting a costly query's events, so the two lags are only upper bounds. */
  counting: boolean;
}

/** A message that has used up its attempts, with the positions of its first and last events. */
export interface ParkedMessage {
  position: number;
  /** Of its first event. `replay` and `discard` take this. */
  cursor: number;
  last: number;
  attempts: number;
  error: string;
}

interface Asking<O extends DescMessage> {
  timeout?: number;
  waitMillis?: number;
  reach?: (reply: MessageShape<O>) => bigint;
  /** The field of the request that holds its caller's cursor. */
  cursorIn?: "after" | "position";
}

/**
 * A consumer is a durable position in a query, whose work several processes share. Every call is retried until the
 * client's timeout. It then throws an `UnavailableError`, and may have taken effect.
 */
export class Consumers {
  constructor(
    private readonly cluster: Cluster,
    private readonly timeout: number,
    private readonly closing: AbortSignal,
  ) {}

  /** Creates a consumer, unless it exists. Only its `maxAttempts` and `ackWithinMillis` can change. */
  async put(name: string, query: Query, options: ConsumerOptions = {}): Promise<void> {
    encode.checkFields("options", options, ["after", "orderBy", "maxAttempts", "ackWithinMillis", "strict"]);
    const after = encode.wholeNumber("after", options.after ?? 0);
    await this.#ask(
      method.put,
      { ...options, name, query: encode.query(query), after, key: encode.newKey() },
      { cursorIn: "after" },
    );
  }

  /** Forgets its position and its parked messages. */
  async delete(consumer: string): Promise<void> {
    await this.#ask(method.delete, { consumer, key: encode.newKey() });
  }

  /** In the order of their names. */
  async list(): Promise<ConsumerStatus[]> {
    return (await this.#ask(method.list, {})).consumers.map((status) => ({
      name: status.consumer?.name ?? "",
      ...decode.place(status.position, this.cluster.pin.cursors),
      lagEvents: Number(status.lagEvents),
      lagMillis: Number(status.lagMillis),
      parked: Number(status.parked),
      counting: status.counting,
    }));
  }

  /**
   * Handles messages until the signal aborts or the client is closed. One is acknowledged when the handler resolves, and
   * tried again later if it throws. This waits out any outage, and for the handlers that are running. It throws an
   * `InvalidError` if there is no such consumer.
   */
  work(consumer: string, handler: Handler, options: WorkOptions = {}): Promise<void> {
    const worker = encode.newKey();
    let echo = "";
    const calls: WorkerCalls = {
      receive: (max, waitMillis) => this.#receive(consumer, worker, { max, waitMillis }),
      confirm: async (receipts) => {
        const answer = await this.#confirm({ consumer, worker, echo, receipts }, CONFIRM_TIMEOUT_MILLIS);
        echo = answer.echo;
        return answer.stale;
      },
      ack: (receipts) => this.ack(consumer, receipts),
      nack: ({ token }, how) => this.#ask(method.nack, { consumer, receipts: [token], ...how }),
    };
    return work(calls, consumer, handler, options, this.closing);
  }

  /** Waits up to `waitMillis` for the first message. Each must then be acknowledged or given back. */
  async receive(consumer: string, options: { max?: number; waitMillis?: number } = {}): Promise<Message[]> {
    const { waitMillis = 0 } = encode.checkFields("options", options, ["max", "waitMillis"]);
    const due = performance.now() + this.timeout + waitMillis;
    const { messages } = await this.#receive(consumer, "", options);
    const receipts = messages.map(({ receipt }) => receipt.token);
    // Unconfirmed ones count as attempts only if the caller says that they failed.
    if (receipts.length > 0)
      await this.#confirm({ consumer, receipts }, due - performance.now()).catch(() => undefined);
    return messages;
  }

  async #confirm(
    request: { consumer: string; receipts: string[]; worker?: string; echo?: string },
    mostMillis: number,
  ): Promise<{ stale: string[]; echo: string }> {
    const timeout = Math.min(this.timeout, Math.max(1, Math.ceil(mostMillis)));
    return this.#ask(method.confirm, request, { timeout });
  }

  async #receive(consumer: string, worker: string, { max, waitMillis }: { max?: number; waitMillis?: number }) {
    const request = { consumer, max, waitMillis, confirms: true, worker };
    const answer = await this.#ask(method.receive, request, { waitMillis, reach: furthestIn });
    const messages = answer.messages.map(({ receipt, attempt, events }): Message => ({
      receipt: { consumer, token: receipt },
      attempt,
      ...decode.place(events[0]!.position, this.cluster.pin.cursors),
      events: decode.events(events, this.cluster.pin.cursors),
    }));
    return { messages, orderBy: answer.orderBy, ackWithinMillis: answer.ackWithinMillis };
  }

  /** Gives, once the others have committed, the receipts that had ended. */
  async ack(consumer: string, receipts: readonly Receipt[]): Promise<Receipt[]> {
    const { stale } = await this.#ask(method.ack, { consumer, receipts: receipts.map(({ token }) => token) });
    return stale.map((token) => ({ consumer, token }));
  }

  /** Counts a failed attempt, and has the messages delivered again after the delay. It answers as `ack` does. */
  async nack(
    consumer: string,
    receipts: readonly Receipt[],
    options: { error?: string; delayMillis?: number } = {},
  ): Promise<Receipt[]> {
    encode.checkFields("options", options, ["error", "delayMillis"]);
    const request = { consumer, receipts: receipts.map(({ token }) => token), ...options };
    return (await this.#ask(method.nack, request)).stale.map((token) => ({ consumer, token }));
  }

  /** The oldest thousand after a cursor. */
  async parked(consumer: string, after = 0): Promise<ParkedMessage[]> {
    const { parked } = await this.#ask(
      method.listParked,
      { consumer, after: encode.wholeNumber("after", after) },
      { cursorIn: "after" },
    );
    return parked.map(({ position, last, attempts, error }) => ({
      ...decode.place(position, this.cluster.pin.cursors),
      last: Number(last),
      attempts,
      error,
    }));
  }

  /** Has the parked message with this cursor, or all, delivered again. Gives how many. */
  async replay(consumer: string, at?: number): Promise<number> {
    const position = at === undefined ? undefined : encode.wholeNumber("position", at);
    return Number(
      (await this.#ask(method.replay, { consumer, position, key: encode.newKey() }, { cursorIn: "position" })).messages,
    );
  }

  /** Gives the parked message with this cursor up for good, and says whether there was one. */
  async discard(consumer: string, at: number): Promise<boolean> {
    const position = encode.wholeNumber("position", at);
    return (
      (await this.#ask(method.discard, { consumer, position, key: encode.newKey() }, { cursorIn: "position" }))
        .messages > 0
    );
  }

  #ask<I extends DescMessage, O extends DescMessage>(
    call: Method<I, O>,
    request: MessageInitShape<I>,
    { timeout = this.timeout, waitMillis = 0, reach = () => 0n, cursorIn }: Asking<O> = {},
  ): Promise<MessageShape<O>> {
    // A field of the wrong type must throw here, where it is not taken for a fault of the network.
    toBinary<I>(call.input, create<I>(call.input, request));
    const deadline = new Deadline(timeout + waitMillis, this.closing);
    const cursor = cursorIn && (request as Partial<Record<typeof cursorIn, bigint>>)[cursorIn];
    const convert = (lineage: Lineage) =>
      cursor ? { ...request, [cursorIn]: lineage.positionOf(cursorIn, cursor) } : request;
    return repeat(this.cluster, call, convert, deadline, { reach, waitMillis });
  }
}

function furthestIn({ messages }: wire.Messages): bigint {
  return messages.map(({ events }) => events.at(-1)?.position ?? 0n).reduce((a, b) => (a > b ? a : b), 0n);
}
