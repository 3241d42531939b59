import { create } from "@bufbuild/protobuf";
import { Kestrel, type KestrelOptions } from "@kestrel/client";
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Ancestor_Followers, NodeStatusSchema, NodeStatus_Role } from "../src/generated/kestrel/v1/admin_pb.js";
import { Invalid_Kind } from "../src/generated/kestrel/v1/store_pb.js";
import { Pin } from "../src/pin.js";
import { answer, BREAK, HANG, HISTORY, scripted } from "./scripted-node.js";

const { EVERYONE, READERS, NOBODY } = Ancestor_Followers;
const NEW = "0194a3c0-0000-7000-8000-000000000002";
const sale = { type: "SeatSold" };
const committed = answer("committed", { first: 6n, last: 6n });
const stopped = { code: "OTHER_HISTORY" };

function forked(sharedThrough: bigint, followers: Ancestor_Followers) {
  return {
    history: NEW,
    ancestors: [{ history: HISTORY, sharedThrough, followers, sameCluster: followers !== NOBODY }],
  };
}

function connect(t: TestContext, list: string, options: KestrelOptions = {}) {
  const kestrel = new Kestrel(list, { timeout: 60_000, ...options });
  t.after(() => kestrel.close());
  return kestrel;
}

async function two(t: TestContext) {
  const [own, other] = [await scripted(t, { append: [committed] }), await scripted(t, { append: [committed] })];
  return { own, other, both: `${other.address},${own.address}` };
}

test("nodes of two clusters in one list are an error, whether or not they are ready", async (t) => {
  const { own, other, both } = await two(t);
  other.status.history = NEW;
  for (const ready of [true, false]) {
    own.status.ready = ready;
    assert.match(((await connect(t, both).append(sale)) as { message: string }).message, /different clusters/);
  }
  assert.deepEqual([own.requests, other.requests], [[], []]);
});

test("a replica that a restore has left behind is no second cluster", async (t) => {
  const { own, other, both } = await two(t);
  Object.assign(own.status, forked(5n, NOBODY));
  Object.assign(other.status, { ready: false, role: NodeStatus_Role.REPLICA });
  const { message } = (await connect(t, both).append(sale)) as { message: string };
  assert.ok(message.endsWith(`answers at ${own.address}, give ${NEW}@${both}`), message);
});

test("several addresses need the id, though only one answers", async (t) => {
  const { other } = await two(t);
  const list = `127.0.0.1:1,${other.address}`;
  const { message } = (await connect(t, list).append(sale)) as { message: string };
  assert.ok(message.endsWith(`answers at ${other.address}, give ${HISTORY}@${list}`), message);
  assert.deepEqual(other.requests, []);
});

test("a name outlasts a vouch, but does not pass to a rehearsal", async (t) => {
  const { own, other, both } = await two(t);
  Object.assign(own.status, forked(5n, EVERYONE));
  Object.assign(other.status, forked(5n, NOBODY), { history: NEW.replace(/2$/, "3") });
  assert.equal((await connect(t, `${HISTORY}@${both}`).append(sale)).kind, "committed");
  await assert.rejects(connect(t, `${HISTORY}@${other.address}`).read([]), stopped);
  assert.deepEqual(other.requests, []);
});

test("among events that no disk proves committed, a client carries on and a reader does not", () => {
  const pin = new Pin(HISTORY);
  pin.see(5n, HISTORY);
  const parent = { history: HISTORY, sharedThrough: 4n, fork: { position: 5n }, followers: EVERYONE };
  pin.follow(create(NodeStatusSchema, { ready: true, history: NEW, ancestors: [parent] }));
  assert.equal(pin.history, NEW);
  assert.throws(() => {
    pin.lineage.requireKept(HISTORY, 5n);
  }, stopped);
});

test("unless it has stored the term that proves them", async (t) => {
  const { kestrel, status } = await scripted(t, { read: [{ head: 6n }], subscribe: [[{ through: 6n }, HANG]] });
  const parent = { history: HISTORY, sharedThrough: 4n, followers: EVERYONE, terms: [{ term: 7n, position: 5n }] };
  Object.assign(status, { history: NEW, ancestors: [parent] });
  const first = (term: number) => kestrel.subscribeInBatches([], { after: 5, history: HISTORY, term }).next();
  assert.equal((await first(7)).value?.through, 6);
  await assert.rejects(first(8), stopped);
});

test("a subscription with no event to compare keeps the term of its progress", async (t) => {
  const { kestrel, status } = await scripted(t, {
    read: [{ head: 4n }],
    append: [answer("invalid", { kind: Invalid_Kind.OTHER_HISTORY }), committed],
    subscribe: [
      [{ through: 5n, appliedTerm: 7n }, BREAK],
      [{ through: 6n }, HANG],
    ],
  });
  const batches = kestrel.subscribeInBatches([], { after: 4 });
  assert.equal((await batches.next()).value?.through, 5);
  const parent = { history: HISTORY, sharedThrough: 3n, followers: EVERYONE, terms: [{ term: 7n, position: 5n }] };
  Object.assign(status, { history: NEW, ancestors: [parent] });
  assert.equal((await kestrel.append(sale)).kind, "committed");
  assert.equal((await batches.next()).value?.through, 6);
});

test("a list that cannot be meant is refused at once", () => {
  for (const list of ["prod@a:1", "@a:1", `${HISTORY}@`, "a:1,", `${HISTORY}@a:1,${NEW}@b:1`]) {
    assert.throws(() => new Kestrel(list), TypeError);
  }
});

for (const [shared, followers, appended, subscriptionGoesOn] of [
  [5n, EVERYONE, "committed", true],
  [4n, EVERYONE, "invalid", false],
  [5n, READERS, "invalid", true],
  [5n, NOBODY, "invalid", false],
] as const) {
  test(`a client at 5, and a fork at ${shared} that ${Ancestor_Followers[followers]} may follow`, async (t) => {
    const { kestrel, status } = await scripted(t, {
      read: [{ head: 0n }],
      append: [answer("invalid", { kind: Invalid_Kind.OTHER_HISTORY }), committed],
      subscribe: [
        [{ through: 5n }, BREAK],
        [{ through: 6n }, HANG],
      ],
    });
    const batches = kestrel.subscribeInBatches([]);
    assert.equal((await batches.next()).value?.through, 5);
    Object.assign(status, forked(shared, followers));

    assert.equal((await kestrel.append(sale)).kind, appended);
    if (subscriptionGoesOn) assert.equal((await batches.next()).value?.through, 6);
    else await assert.rejects(batches.next(), stopped);
    assert.equal(kestrel.history, subscriptionGoesOn ? NEW : HISTORY);
  });
}

test("an append that is turned away is not in doubt, though the client has moved on meanwhile", async (t) => {
  let turnAway!: (reply: object) => void;
  const { kestrel, status, received } = await scripted(t, { append: [new Promise((resolve) => (turnAway = resolve))] });
  const result = kestrel.append(sale);
  await received(1);
  Object.assign(status, forked(5n, READERS));
  while (kestrel.history !== NEW) await new Promise((resolve) => setTimeout(resolve, 5));

  turnAway(answer("invalid", { kind: Invalid_Kind.OTHER_HISTORY }));

  assert.equal((await result).kind, "invalid");
});

test("stored positions are judged in the history that the client was given", async (t) => {
  const script = { read: [{ head: 5n, matches: [{}] }], lookUp: [{}], subscribe: [[{ through: 5n }, HANG]] };
  const { kestrel, status } = await scripted(t, script, { history: HISTORY });
  Object.assign(status, forked(2n, EVERYONE));
  await assert.rejects(kestrel.read([], { after: 3 }), stopped);
  assert.equal((await kestrel.append(sale, { condition: { query: [], after: 3 } })).kind, "invalid");
  const { head } = await kestrel.read([]);
  await assert.rejects(kestrel.subscribeInBatches([], { after: 3 }).next(), stopped);
  for (const options of [{ after: 2 }, { after: head, history: NEW }, { after: 3, history: NEW }]) {
    assert.equal((await kestrel.subscribeInBatches([], options).next()).value?.through, 5);
  }
  await assert.rejects(kestrel.subscribeInBatches([], { after: head }).next(), stopped);
  assert.equal((await kestrel.append(sale, { condition: { query: [], after: head } })).kind, "invalid");
});

test("a late answer of the old history is dropped", () => {
  const pin = new Pin(HISTORY);
  pin.follow({ ready: true, ...forked(5n, EVERYONE) } as Parameters<Pin["follow"]>[0]);
  assert.throws(() => pin.see(9n, HISTORY));
  assert.deepEqual([pin.history, pin.lastSeen], [NEW, 0n]);
});

test("a client that was idle until after a vouch takes cursors of the new history", () => {
  const pin = new Pin(undefined);
  pin.follow({ ready: true, history: HISTORY, ancestors: [] } as unknown as Parameters<Pin["follow"]>[0]);
  pin.follow({ ready: true, ...forked(2n, EVERYONE) } as Parameters<Pin["follow"]>[0]);
  assert.equal(pin.lineage.positionOf("after", BigInt(pin.cursors.of(3n))), 3n);
});

test("a client that was given an earlier history takes back its own positions if their history is named", async (t) => {
  const script = { read: [{ head: 5n, matches: [{}] }], append: [committed], lookUp: [{}] };
  const { kestrel, status } = await scripted(t, script, { history: HISTORY });
  Object.assign(status, forked(2n, EVERYONE));
  const { head } = await kestrel.read([]);
  const condition = { query: [], after: head };
  assert.equal((await kestrel.append(sale, { condition, history: kestrel.history })).kind, "committed");
  assert.equal((await kestrel.append(sale, { condition })).kind, "invalid");
  await assert.rejects(kestrel.read([], { after: head, history: HISTORY }), stopped);
});

test("a call that names the history of a stored position is judged on any client", async (t) => {
  const { kestrel, status } = await scripted(t, { append: [committed], lookUp: [{}] });
  Object.assign(status, forked(2n, EVERYONE));
  const sell = async (after: number) =>
    (await kestrel.append(sale, { condition: { query: [], after }, history: HISTORY })).kind;
  assert.deepEqual([await sell(2), await sell(3)], ["committed", "invalid"]);
});

test("a client that was given an earlier history takes back the cursor of its own head", async (t) => {
  const script = { read: [{ head: 5n, matches: [{}] }], append: [committed] };
  const { kestrel, status } = await scripted(t, script, { history: HISTORY });
  Object.assign(status, forked(2n, EVERYONE));
  const { cursor } = await kestrel.read([]);
  assert.equal((await kestrel.append(sale, { condition: { query: [], after: cursor } })).kind, "committed");
});

test("its refusal says how a call names the history of such a position", async (t) => {
  const { kestrel, status } = await scripted(t, { read: [{ head: 5n, matches: [{}] }] }, { history: HISTORY });
  Object.assign(status, forked(2n, EVERYONE));
  const { head } = await kestrel.read([]);
  await assert.rejects(kestrel.read([], { after: head }), { message: /`history: kestrel\.history`/ });
});
