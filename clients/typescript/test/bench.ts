// The TypeScript driver of `kestrel bench interfaces`. A line of input is a batch of calls, and one of output its answers.
import { EventEmitter, once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { crc32 } from "node:zlib";
import { Fact, Kestrel, type AppendResult, type NewEvent, type Outcome, type StoredEvent } from "@kestrel/client";

const TIMEOUT_MILLIS = 30_000;

/** Each operation is given the fields that it uses. */
interface Call {
  events: (NewEvent & { data: string })[];
  tag: string;
  history?: string;
  count: number;
  after: number;
  since: number;
  until: number;
  rule: string;
  pool: string;
  types: string[];
}

interface Batch {
  operation: string;
  calls: Call[];
  dueNanos: number[];
  callers: number;
}

type Answer = { endNanos: number } & ({ value: string } | { error: string });

const kestrel = new Kestrel(process.argv[2]!, { timeout: TIMEOUT_MILLIS });

function digest(events: StoredEvent[]): string {
  let sum = 0;
  for (const { position, type, tags, data } of events)
    sum = crc32(data, crc32(`${position} ${type} ${tags.join(" ")}`, sum));
  return `${events.length}/${sum}`;
}

function lastPosition(result: AppendResult | Outcome<never>): string {
  if (result.kind !== "committed") throw new Error(JSON.stringify(result));
  return String(result.last);
}

/** The live subscription that the calls of a batch share. */
class Feed {
  readonly end = new AbortController();
  readonly #events = new Map<number, StoredEvent>();
  readonly #arrivals = new EventEmitter().setMaxListeners(0);
  #reached = 0;
  #inOrder = true;

  constructor(call: Call) {
    this.#listen(call).catch((failure) => this.end.signal.aborted || console.error(failure));
  }

  async #listen({ tag, after }: Call): Promise<void> {
    for await (const event of kestrel.subscribe({ tags: [tag] }, { after, signal: this.end.signal })) {
      this.#inOrder &&= event.position > this.#reached;
      this.#reached = event.position;
      this.#events.set(event.position, event);
      this.#arrivals.emit(String(event.position));
    }
  }

  async delivered(last: number, count: number): Promise<string> {
    if (this.#reached < last) await once(this.#arrivals, String(last), { signal: AbortSignal.timeout(TIMEOUT_MILLIS) });
    const events: StoredEvent[] = [];
    for (let position = last - count + 1; position <= last; position++) {
      const event = this.#events.get(position);
      if (event) events.push(event);
      this.#events.delete(position);
    }
    return this.#inOrder ? digest(events) : "out of order";
  }
}

let feed: Feed | undefined;

const operations: Record<string, (call: Call) => Promise<string>> = {
  append: async ({ events }) => lastPosition(await kestrel.append(events)),

  "follow-up": async ({ events, tag, after }) =>
    lastPosition(await kestrel.append(events, { followUp: { afterMillis: after, events, unless: { tags: [tag] } } })),

  async charge({ events, tag }) {
    const limits = [{ taken: { tags: [tag] }, atMost: Number.MAX_SAFE_INTEGER, sum: true }];
    return lastPosition(await kestrel.append(events, { limits, notAfter: new Date(Date.now() + TIMEOUT_MILLIS) }));
  },

  async pick({ events, pool, count }) {
    const result = await kestrel.append(events, { pick: { pools: [pool], count } });
    return [lastPosition(result), ...(result.kind === "committed" ? (result.picked ?? []) : [])].join(" ");
  },

  sum: async ({ tag }) => String((await kestrel.sum({ tags: [tag] })).sum),

  async decide({ events, tag, history }) {
    const draft = events[0]!;
    const following = (last: StoredEvent | undefined, found: StoredEvent[]) => {
      const number = last ? parseInt(last.text()) : 0;
      const sum = found.reduce((soFar, { data }) => crc32(data, soFar), 0);
      return { append: { ...draft, data: `${number + 1} ${found.length}/${sum} ${draft.data}` } };
    };
    const latest = Fact.latest({ tags: [tag] });
    if (history === undefined) return lastPosition(await kestrel.decide({ latest }, (f) => following(f.latest, [])));
    const found = Fact.events({ tags: [history] });
    return lastPosition(await kestrel.decide({ latest, found }, (f) => following(f.latest, f.found)));
  },

  read: async ({ tag }) => digest((await kestrel.read({ tags: [tag] })).events),

  "by-time": async ({ tag, since, until }) =>
    digest((await kestrel.read({ tags: [tag] }, { since: new Date(since), until: new Date(until) })).events),

  async balances({ rule, tag, types }) {
    const { balances } = await kestrel.balances(rule, { prefix: tag, types });
    const names = crc32(balances.map((row) => row.tag + row.type).join(""));
    return `${balances.length}/${names}/${balances.reduce((sum, row) => sum + Number(row.balance) * row.position!, 0)}`;
  },

  async subscribe({ tag, count }) {
    const events: StoredEvent[] = [];
    for await (const event of kestrel.subscribe({ tags: [tag] }, { signal: AbortSignal.timeout(TIMEOUT_MILLIS) })) {
      if (events.push(event) === count) break;
    }
    return digest(events);
  },

  async follow(call) {
    feed ??= new Feed(call);
    const last = lastPosition(await kestrel.append(call.events));
    return `${last} ${await feed.delivered(Number(last), call.events.length)}`;
  },
};

async function run({ operation, calls, dueNanos, callers }: Batch): Promise<Answer[]> {
  const answers: Answer[] = [];
  const start = performance.now();
  const nanos = () => Math.round((performance.now() - start) * 1e6);
  let next = 0;
  const caller = async () => {
    for (let i = next++; i < calls.length; i = next++) {
      while (nanos() < dueNanos[i]!) await sleep((dueNanos[i]! - nanos()) / 1e6);
      try {
        const make = operations[operation];
        if (!make) throw new Error("the TypeScript driver has no such operation");
        answers[i] = { value: await make(calls[i]!), endNanos: nanos() };
      } catch (failure) {
        answers[i] = { error: String(failure), endNanos: nanos() };
      }
    }
  };
  await Promise.all(Array.from({ length: callers }, caller));
  feed?.end.abort();
  feed = undefined;
  return answers;
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify(await run(JSON.parse(line) as Batch)));
}
kestrel.close();
