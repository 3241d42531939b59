import { InvalidError, Kestrel, UnavailableError, type StoredEvent } from "@kestrel/client";
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { BREAK, HANG, HISTORY, scripted, stored } from "./scripted-node.js";

async function positions(events: AsyncIterable<StoredEvent> | StoredEvent[], most = Infinity): Promise<number[]> {
  const seen: number[] = [];
  for await (const { position } of events) if (seen.push(position) === most) break;
  return seen;
}

test("a read that is cut short is finished as of its first head", async (t) => {
  const { kestrel, requests } = await scripted(t, {
    read: [
      { head: 9n, matches: [{ events: [stored(8)], truncated: true }] },
      { head: 20n, matches: [{ events: [stored(5), stored(3)], truncated: true }] },
    ],
  });
  const { events, head, truncated } = await kestrel.read([], { backwards: true, limit: 3 });
  assert.deepEqual([await positions(events), head, truncated], [[8, 5, 3], 9, true]);
  const { selections, atLeast } = requests[1]!.request;
  assert.deepEqual([selections[0].before, selections[0].limit, atLeast], [8n, 2n, 9n]);
});

test("a scan carries on where it broke, as of its first head", async (t) => {
  const page = (head: bigint, position: number) => ({ head, matches: { events: [stored(position)] } });
  const { kestrel, requests } = await scripted(t, {
    scan: [[page(9n, 2), { head: 9n, searchedTo: 4n }, HANG], [page(20n, 6)]],
  });
  assert.deepEqual(await positions(kestrel.scan([])), [2, 6]);
  const { selection, atLeast } = requests[1]!.request;
  assert.deepEqual([selection.after, selection.before, atLeast], [4n, 10n, 9n]);
});

test("a scan that cannot finish throws, and never looks whole", async (t) => {
  const { kestrel } = await scripted(t, { scan: [[{ head: 9n, matches: { events: [stored(2)] } }, BREAK], [BREAK]] });
  await assert.rejects(positions(kestrel.scan([], { timeout: 500 })), UnavailableError);
});

test("a subscription resumes after its last progress, and says why", async (t) => {
  const { kestrel, requests } = await scripted(t, {
    read: [{ head: 9n }],
    subscribe: [
      [{ events: [stored(2)], through: 2n }, { through: 5n }],
      [{ events: [stored(6)], through: 6n }, HANG],
    ],
  });
  const reasons: string[] = [];
  assert.deepEqual(await positions(kestrel.subscribe([], { onRetry: (why) => reasons.push(why) }), 2), [2, 6]);
  assert.equal(requests.at(-1)!.request.after, 5n);
  assert.match(reasons[0]!, /ended the stream/);
});

test("a subscription throws when it is aborted, and ends when the client is closed", async (t) => {
  const { kestrel, received } = await scripted(t, { read: [{ head: 9n }], subscribe: [HANG] });
  const controller = new AbortController();
  const aborted = positions(kestrel.subscribe([], { signal: controller.signal }));
  const closed = positions(kestrel.subscribe([]));
  await received(4);
  controller.abort();
  await assert.rejects(aborted, { name: "AbortError" });
  kestrel.close();
  assert.deepEqual(await closed, []);
});

test("a subscription beyond the head, or to a dead address, is not silent", async (t) => {
  const { kestrel } = await scripted(t, { read: [{ head: 9n }] });
  await assert.rejects(positions(kestrel.subscribe([], { after: 10 })), InvalidError);

  const nowhere = new Kestrel("127.0.0.1:1", { timeout: 1_000 });
  t.after(() => nowhere.close());
  await assert.rejects(positions(nowhere.subscribe([])), { name: "UnavailableError", message: /127\.0\.0\.1:1/ });
});

test("a restore is noticed beside a replica of the old history", { timeout: 60_000 }, async (t) => {
  const voter = await scripted(t, {});
  const replica = await scripted(t, {});
  voter.status.history = "0194a3c0-0000-7000-8000-000000000002";
  Object.assign(replica.status, { ready: false, role: 0 });
  const kestrel = new Kestrel([voter.address, replica.address], { history: HISTORY, timeout: 30_000 });
  t.after(() => kestrel.close());
  await assert.rejects(kestrel.read([]), { code: "OTHER_HISTORY" });
});

/** Three voters that have no leader and fail every read, and a client that knows them. */
async function leaderless(t: TestContext, ...otherAddresses: string[]) {
  const voters = await Promise.all([0, 1, 2].map(() => scripted(t, { read: [BREAK] })));
  const members = voters.map(({ address }, n) => ({ id: `n${n}`, grpcAddress: address, voter: true }));
  voters.forEach(({ status }, n) => Object.assign(status, { node: `n${n}`, role: 0, members }));
  const seeds = [...voters.map(({ address }) => address), ...otherAddresses];
  const kestrel = new Kestrel(seeds, { history: HISTORY, timeout: 30_000 });
  t.after(() => kestrel.close());
  return { kestrel, voters };
}

const ANOTHER_CLUSTER = { history: "0194a3c0-0000-7000-8000-000000000002", role: 1 };

test("addresses of another cluster are not believed while the client's own has no leader", async (t) => {
  const stray = await scripted(t, {});
  const { kestrel, voters } = await leaderless(t, stray.address);
  for (const { status } of [stray, voters[2]!]) Object.assign(status, ANOTHER_CLUSTER);
  await assert.rejects(kestrel.read([], { timeout: 5_000 }), { name: "UnavailableError" });
});

test("one voter that a restore has left behind does not hide it", async (t) => {
  const { kestrel, voters } = await leaderless(t);
  for (const { status } of voters.slice(1)) Object.assign(status, ANOTHER_CLUSTER);
  await assert.rejects(kestrel.read([]), { code: "OTHER_HISTORY" });
});

test("more subscriptions than a connection carries are all served", { timeout: 60_000 }, async (t) => {
  const script = { read: [{ head: 1n }], subscribe: [[{ through: 1n }, HANG]] };
  const { kestrel } = await scripted(t, script, {}, { "grpc.max_concurrent_streams": 1_010 });
  for (let opened = 0; opened < 1_100; opened += 50) {
    await Promise.all(Array.from({ length: 50 }, () => kestrel.subscribeInBatches([]).next()));
  }
});

test("a subscription waits longer for each delivery that is slow to arrive", { timeout: 120_000 }, async (t) => {
  const slow = [{ through: 0n }, 2_500, { through: 1n, events: [stored(1)] }, HANG];
  const { kestrel } = await scripted(t, { read: [{ head: 1n }], subscribe: [slow] });
  assert.equal((await kestrel.subscribe([]).next()).value?.position, 1);
});
