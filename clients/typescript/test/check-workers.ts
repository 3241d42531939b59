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
kestrel.close();
