// Turns the lines of the shared scenarios into calls. clients/README.md describes the protocol.
import { Fact, InvalidError, Kestrel, UnavailableError } from "@kestrel/client";
import type { AppendResult, Outcome, StoredEvent } from "@kestrel/client";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

type Json = Record<string, any>;

let kestrel!: Kestrel;

function reply(id: number, answer: Json): void {
  process.stdout.write(JSON.stringify({ id, ...answer }) + "\n");
}

function describeEvent(event: StoredEvent): Json {
  const { position, cursor, type, tags, amounts, lastOfAppend, writer = "" } = event;
  return { position, cursor, type, tags, data: event.text(), amounts, lastOfAppend, writer };
}

function describe(result: AppendResult | Outcome<string>, success = "committed"): Json {
  switch (result.kind) {
    case "committed":
      return { ...result, answer: success };
    case "declined":
      return { ...result, answer: "declined", reason: result.by === "pool" ? result.problem : result.by };
    case "rejected":
      return { answer: "declined", reason: result.reason };
    case "keyReused":
      return { answer: "keyReused" };
    case "invalid":
      return { answer: "invalid", kind: result.code, message: result.message };
    default:
      return { ...result, answer: result.kind };
  }
}

function release({ seat, releaseAfterMillis: afterMillis }: Json) {
  return afterMillis && { afterMillis, events: { type: "SeatReleased", tags: [seat] }, unless: { tags: [seat] } };
}

function buy(command: Json): Promise<Outcome<string>> {
  const { seat, fan, key, metadata, timeoutMillis: timeout } = command;
  const sale = {
    append: { type: "SeatSold", tags: [seat, fan], metadata },
    limits: [{ taken: { types: ["SeatSold"], tags: [fan] }, atMost: 2 }],
    followUp: release(command),
  };
  const sales = { types: ["SeatSold"], tags: [seat] };
  return kestrel.decide(
    { sold: Fact.exists(sales), newest: Fact.newest(sales) },
    ({ sold, newest }) => {
      if (sold !== (newest?.type === "SeatSold" && newest.position > 0)) throw new Error("the two facts disagree");
      return sold ? { reject: "taken" } : sale;
    },
    { key, timeout },
  );
}

function number(command: Json): Promise<Outcome<string>> {
  const { series, owner, needs = 0, throwsAt, invalidAt, key, timeoutMillis: timeout } = command;
  return kestrel.decide(
    { issued: Fact.count({ types: ["Numbered"], tags: [series] }) },
    ({ issued }) => {
      if (issued < needs) return null as never;
      if (issued === throwsAt) throw new Error("the series is full");
      if (issued === invalidAt) return { append: { type: "", tags: [series] } };
      return { append: { type: "Numbered", tags: [series, owner], data: String(issued + 1) } };
    },
    { key, timeout },
  );
}

async function run(command: Json): Promise<Json | undefined> {
  const { key, after, name, pick, timeoutMillis: timeout } = command;
  const [since, until] = [command.sinceMillis, command.untilMillis].map((at) => (at === undefined ? at : new Date(at)));
  switch (command.op) {
    case "connect": {
      const { addresses, history, token, authority } = command;
      kestrel = new Kestrel(addresses, { history, token, tls: authority && { ca: readFileSync(authority) } });
      return { answer: "connected" };
    }
    case "append": {
      const condition = command.condition.map((clause: Json) => ({ ...clause, query: clause.query.items }));
      if (command.afterARead) condition.push({ query: [], after: (await kestrel.count([])).cursor });
      const limits = command.limits.map(({ taken, returned, atMost, sum }: Json) => ({
        taken: taken.items,
        returned: returned?.items,
        atMost,
        sum,
      }));
      const events = command.events.map((event: Json) => ({ ...event, metadata: command.metadata }));
      const notAfter = "notAfterMillis" in command ? new Date(command.notAfterMillis) : undefined;
      const followUp = release(command);
      return describe(await kestrel.append(events, { condition, limits, notAfter, followUp, pick, key, timeout }));
    }
    case "setPool":
      return {
        answer: "changed",
        ...(await kestrel.pools.set({ name, rule: command.rule, rows: command.rows }, { key })),
      };
    case "removePool":
      return { answer: "changed", ...(await kestrel.pools.remove(name, { key })) };
    case "getPool": {
      const pool = await kestrel.pools.get(name);
      return pool ? { answer: "pool", ...pool } : { answer: "none" };
    }
    case "abandon":
      return describe(await kestrel.abandon(key, { timeout }));
    case "read": {
      const { events, head, cursor } = await kestrel.read(command.query.items, {
        after,
        since,
        until,
        consistency: command.consistency,
        timeout,
      });
      return { answer: "events", events: events.map(describeEvent), head, cursor };
    }
    case "sum":
      return { answer: "sum", sum: String((await kestrel.sum(command.query.items, { since, until, timeout })).sum) };
    case "balances": {
      const { rule, prefix, types } = command;
      const { balances, head } = await kestrel.balances(rule, { prefix, types, timeout });
      const lines = balances.map((row) => `${row.tag} ${row.balance} ${row.type ?? "-"} ${row.position ?? 0}`);
      return { answer: "balances", balances: lines, head };
    }
    case "buy":
      return describe(await buy(command), "accepted");
    case "number":
      return describe(await number(command), "accepted");
    case "subscribe":
      for await (const event of kestrel.subscribe(command.query.items, {
        after,
        since,
        history: command.history,
        term: command.term,
      })) {
        reply(command.id, { answer: "event", ...describeEvent(event) });
      }
      return undefined;
    case "state":
      return {
        answer: "state",
        history: kestrel.history ?? null,
        lastSeen: kestrel.lastSeen,
        term: kestrel.lastSeenTerm,
      };
    default:
      throw new Error(`unknown op ${command.op}`);
  }
}

function describeFailure(error: unknown): Json {
  if (error instanceof InvalidError) return { answer: "invalid", kind: error.code, message: error.message };
  if (error instanceof UnavailableError) return { answer: "refused", message: error.message };
  return { answer: "error", message: error instanceof Error ? error.stack : String(error) };
}

for await (const line of createInterface({ input: process.stdin })) {
  const command = JSON.parse(line);
  void run(command)
    .catch(describeFailure)
    .then((answer) => answer && reply(command.id, answer));
}
kestrel?.close();
