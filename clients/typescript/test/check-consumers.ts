// Each call about consumers, against the cluster at the given address. ConsumerGuideTest runs it.
import assert from "node:assert/strict";
import { InvalidError, Kestrel } from "@kestrel/client";

const kestrel = new Kestrel(process.argv[2] ?? "", { timeout: 120_000 });
const { consumers } = kestrel;
const tags = ["fan:ts"];
await consumers.put("ts", { tags }, { orderBy: "fan:", maxAttempts: 1, ackWithinMillis: 3_600_000, strict: true });
for (let i = 0; i < 20; i++) await kestrel.append({ type: "Viewed", tags });
const [first = 0, ...later] = (await kestrel.read({ tags })).events.map(({ position }) => position);

for (const again of [true, false]) {
  const receipts = (await consumers.receive("ts", { max: 10, waitMillis: 60_000 })).map(({ receipt }) => receipt);
  assert.deepEqual(await consumers.nack("ts", receipts, { error: "no" }), []);
  assert.deepEqual(await consumers.ack("ts", receipts), receipts);
  const late = await kestrel.append({ type: "Late" }, { ack: receipts[0] });
  assert.equal(late.kind === "declined" && late.by, "staleReceipt");
  const parked = { position: first, cursor: first, last: first, attempts: 1, error: "no" };
  assert.deepEqual(await consumers.parked("ts"), [parked]);
  assert.ok(again ? await consumers.replay("ts") : await consumers.discard("ts", first));
}

const seen: number[] = [];
const stop = new AbortController();
const note = ({ position }: { position: number }) => {
  if (seen.push(position) === later.length) stop.abort();
};
await consumers.work("ts", note, { signal: stop.signal });
assert.deepEqual(seen, later);
assert.deepEqual(
  (await consumers.list()).map(({ name, lagEvents }) => [name, lagEvents]),
  [["ts", 0]],
);
await consumers.delete("ts");
await assert.rejects(consumers.work("ts", note), InvalidError);
kestrel.close();
