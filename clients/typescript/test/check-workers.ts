// What a worker does when things go wrong, against the node at the given address. WorkersTest runs it.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Kestrel, type Message } from "@kestrel/client";

const kestrel = new Kestrel(process.argv[2] ?? "", { timeout: 120_000 });
const { consumers } = kestrel;

/** Works until it has handled a sale and then its refund. Gives the types of the messages, as their handlers ended. */
async function workThrough(name: string, onSale: (sale: Message, effects: string[]) => unknown): Promise<string[]> {
  await consumers.put(name, { tags: [name] }, { orderBy: "fan:", maxAttempts: 1, ackWithinMillis: 3_600_000 });
  for (const type of ["Sold", "Refunded"]) await kestrel.append({ type, tags: [name, "fan:ada"] });
  const effects: string[] = [];
  const stop = new AbortController();
  const handle = async (message: Message) => {
    const type = message.events[0]?.type ?? "";
    if (type === "Sold") await onSale(message, effects);
    if (type === "Refunded") stop.abort();
    effects.push(type);
  };
  const onError = (error: unknown) => {
    console.warn(String(error));
  };
  await consumers.work(name, handle, { signal: stop.signal, onError });
  return effects;
}

const outlastItsReceipt = async ({ receipt }: Message, effects: string[]) => {
  await consumers.ack("ts-order", [receipt]);
  await kestrel.append({ type: "Viewed", tags: ["ts-order", "fan:bob"] });
  do await sleep(500);
  while (!effects.includes("Viewed"));
};
assert.deepEqual(await workThrough("ts-order", outlastItsReceipt), ["Viewed", "Sold", "Refunded"]);

const throwWhatCannotBePrinted = () => {
  throw Object.create(null);
};
assert.deepEqual(await workThrough("ts-unprintable", throwWhatCannotBePrinted), ["Refunded"]);
assert.equal((await consumers.parked("ts-unprintable")).length, 1);

// A handler that hangs is passed over.
await consumers.put("ts-hung", { tags: ["ts-hung"] }, { maxAttempts: 1000, ackWithinMillis: 1000 });
await kestrel.append({ type: "Sold", tags: ["ts-hung"] });
const stop = new AbortController();
let begun = 0;
const hangOnce = async () => {
  if (++begun === 1) await sleep(60_000, undefined, { signal: stop.signal }).catch(() => undefined);
  stop.abort(begun);
};
await consumers.work("ts-hung", hangOnce, { signal: stop.signal });
assert.equal(stop.signal.reason, 2);

// A message arrives while a handler computes.
await consumers.put("ts-busy", { tags: ["ts-busy"] }, { maxAttempts: 1, ackWithinMillis: 3_600_000 });
const followUp = { afterMillis: 300, events: [{ type: "Released", tags: ["ts-busy"] }] };
await kestrel.append({ type: "Held" }, { followUp });
let answer = consumers.receive("ts-busy", { waitMillis: 500 });
await sleep(50);
Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2000);
for (let polls = 0; (await answer).length === 0; polls++) {
  assert.ok(polls < 120, "the message was lost");
  answer = consumers.receive("ts-busy", { waitMillis: 500 });
}
kestrel.close();
