import { create, type MessageInitShape } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Cursors } from "../src/cursors.js";
import { Ancestor_Cause, Ancestor_Followers, AncestorSchema } from "../src/generated/kestrel/v1/admin_pb.js";
import type { Ancestor } from "../src/generated/kestrel/v1/admin_pb.js";
import { Lineage } from "../src/lineage.js";
import { answer, HANG, HISTORY, scripted, stored } from "./scripted-node.js";

const SECOND = "01a3185c-5000-7800-8000-000000000002";
const THIRD = "01a3185c-5001-7800-8000-000000000003";
const PREVIOUS_RELEASES = "3f1c2a9e-7b1d-8c44-9a55-0e6f7a8b9c0d";
const BASE = 1_800_000_000_000_000;
const LATER_BASE = BASE + 1_000;
const RESTORED = { cause: Ancestor_Cause.RESTORE, followers: Ancestor_Followers.READERS };
const sale = { type: "SeatSold" };
const stopped = { code: "OTHER_HISTORY" };

function left(history: string, shared: bigint, fork = shared, more: object = {}): Ancestor {
  const fields: MessageInitShape<typeof AncestorSchema> = {
    history,
    sharedThrough: shared,
    fork: { position: fork },
    cause: Ancestor_Cause.VOUCH,
    followers: Ancestor_Followers.EVERYONE,
    sameCluster: true,
  };
  return create(AncestorSchema, { ...fields, ...more });
}

function found(history: string, ancestors: Ancestor[], ...cursors: number[]): (bigint | undefined)[] {
  return cursors.map((cursor) => new Cursors(history, ancestors).find(BigInt(cursor)));
}

/** Its log ends at 5. */
async function forked(t: TestContext, history: string, ancestors: Ancestor[], given?: string, key: object = {}) {
  const page = { head: 5n, appliedTerm: 7n, matches: { events: [stored(5)] } };
  const node = await scripted(
    t,
    {
      append: [{ ...answer("committed", { first: 5n, last: 5n }), appliedTerm: 7n }],
      read: [{ ...page, matches: [page.matches] }],
      lookUp: [{ head: 5n, ...key }],
      scan: [[page]],
      subscribe: [[{ through: 5n, events: [stored(5)] }, HANG]],
    },
    { history: given },
  );
  Object.assign(node.status, { history, ancestors });
  return { ...node, sent: () => node.requests.at(-1)!.request };
}

test("a fork below an earlier one keeps none of its cursors", () => {
  const ancestors = [left(SECOND, 5n, 12n), left(HISTORY, 5n, 10n, RESTORED)];
  assert.deepEqual(found(THIRD, ancestors, 5, LATER_BASE + 1), [5n, 6n]);
  assert.deepEqual(found(THIRD, ancestors, 6, BASE, BASE + 1), [undefined, undefined, undefined]);
});

test("a refusal offers only what helps", () => {
  const ancestors = [left(PREVIOUS_RELEASES, 20n, 20n, RESTORED), left(HISTORY, 10n, 10n, RESTORED)];
  assert.throws(() => new Lineage(SECOND, ancestors, [], undefined).positionOf("after", 15n), {
    message: new RegExp(`Name its history.*--forget-history ${HISTORY}`),
  });
});

test("forgetting a history lets positions pass until the next fork", () => {
  const forgotten = left(HISTORY, 10n, 10n, { ...RESTORED, forgotten: true });
  assert.deepEqual(found(SECOND, [forgotten], 99), [99n]);
  const later = [left(SECOND, 20n, 22n), forgotten];
  assert.deepEqual(found(THIRD, later, 20, 21, BASE + 10, BASE + 11), [20n, undefined, 20n, undefined]);
  const allForgotten = [left(SECOND, 20n, 22n, { forgotten: true }), forgotten];
  assert.deepEqual(found(THIRD, allForgotten, BASE + 12, BASE + 13), [22n, undefined]);
});

test("of earlier releases' forks, only the previous one's losses are guarded", () => {
  const restored = left(HISTORY, 10n, 10n, RESTORED);
  assert.deepEqual(found(PREVIOUS_RELEASES, [restored], 10, 11), [10n, undefined]);
  assert.deepEqual(found(PREVIOUS_RELEASES, [left(HISTORY, 10n)], 11), [11n]);
  assert.deepEqual(found(crypto.randomUUID(), [restored], 11), [11n]);
});

for (const given of [undefined, HISTORY, SECOND]) {
  test(`every number is a cursor, for a client that was given the history ${given}`, async (t) => {
    const { kestrel, sent } = await forked(t, SECOND, [left(HISTORY, 2n)], given);
    const after = BASE + 1;

    const read = await kestrel.read([], { after: 2, before: after, consistency: { atLeast: BASE + 2 } });
    assert.deepEqual([sent().selections[0].after, sent().selections[0].before, sent().atLeast], [2n, 3n, 4n]);
    assert.deepEqual([read.cursor, read.events[0]?.cursor, kestrel.lastSeenCursor], [BASE + 3, BASE + 3, BASE + 3]);
    assert.equal((await kestrel.append(sale, { condition: { query: [], after: read.cursor } })).kind, "committed");
    assert.equal(sent().condition[0].after, 5n);
    assert.equal((await kestrel.scan([], { after }).next()).value?.cursor, BASE + 3);
    assert.equal(sent().selection.after, 3n);
    assert.equal((await kestrel.subscribeInBatches([], { after }).next()).value?.cursor, BASE + 3);
    assert.equal(sent().after, 3n);
    await kestrel.count([], { after: 3, history: SECOND });

    assert.equal((await kestrel.append(sale, { condition: { query: [], after: 3 } })).kind, "invalid");
    await assert.rejects(kestrel.read([], { after: 3 }), stopped);
    await assert.rejects(kestrel.count([], { before: 4 }), stopped);
    await assert.rejects(kestrel.lookUp("key", { consistency: { atLeast: 3 } }), stopped);
    await assert.rejects(kestrel.scan([], { after: 3 }).next(), stopped);
    await assert.rejects(kestrel.subscribe([], { after: 3 }).next(), stopped);
    await assert.rejects(kestrel.consumers.put("mail", [], { after: 3 }), stopped);
    await assert.rejects(kestrel.consumers.parked("mail", 3), stopped);
    await assert.rejects(kestrel.consumers.replay("mail", 3), stopped);
    await assert.rejects(kestrel.consumers.discard("mail", 3), stopped);
  });
}

test("a resend is answered by its key, though its cursor is refused", async (t) => {
  const { kestrel, sent } = await forked(t, SECOND, [left(HISTORY, 2n)], undefined, { committed: { last: 5n } });

  assert.equal((await kestrel.append(sale, { condition: { query: [], after: 3 }, key: "used" })).kind, "committed");
  assert.equal(sent().condition[0].after, 0n);
});

test("a cursor of the last unproved commits needs its term", async (t) => {
  const vouched = left(SECOND, 3n, 4n, { terms: [{ term: 7n, position: 4n }] });
  const { kestrel, sent } = await forked(t, THIRD, [vouched, left(HISTORY, 2n)]);
  const after = BASE + 2;

  await assert.rejects(kestrel.subscribe([], { after, term: 8 }).next(), stopped);
  assert.equal((await kestrel.subscribe([], { after, term: 7 }).next()).value?.cursor, LATER_BASE + 2);
  assert.equal(sent().after, 4n);
});

test("a node that has yet to learn its ancestors is not used", async (t) => {
  const { kestrel, requests } = await forked(t, SECOND, []);

  assert.equal((await kestrel.append(sale, { condition: { query: [], after: 3 }, timeout: 300 })).kind, "refused");
  assert.deepEqual(requests, []);
});
