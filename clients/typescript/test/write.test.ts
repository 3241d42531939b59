import { Fact } from "@kestrel/client";
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { describe, test } from "node:test";
import { Deadline } from "../src/deadline.js";
import { Invalid_Kind } from "../src/generated/kestrel/v1/store_pb.js";
import { answer, BREAK, HANG, HISTORY, scripted, stored } from "./scripted-node.js";

const sale = { type: "SeatSold", tags: ["seat:A1"] };
const facts = { sold: Fact.exists({ tags: ["seat:A1"] }) };
const buy = ({ sold }: { sold: boolean }) => (sold ? { reject: "taken" } : { append: sale });

const committed = answer("committed", { first: 7n, last: 7n });
const free = { head: 6n, matches: [{}] };
const taken = { head: 7n, matches: [{ events: [stored(7)] }] };

test("a resend is the same request, whatever the caller changes meanwhile", async (t) => {
  const { kestrel, requests } = await scripted(t, { append: [BREAK, answer("unknown"), answer("refused"), committed] });
  const event = { ...sale, tags: ["seat:A1"], data: new Uint8Array([1]) };
  const result = kestrel.append(event);
  event.data[0] = 2;
  event.tags.push("other");

  assert.equal((await result).kind, "committed");
  assert.equal(requests.length, 4);
  for (const { request, headers } of requests) {
    assert.deepEqual([request.key, request.neverSent], [(await result).key, false]);
    assert.deepEqual([request.events[0].tags, [...request.events[0].data]], [["seat:A1"], [1]]);
    assert.deepEqual(headers.get("kestrel-history"), [HISTORY]);
  }
  assert.equal(kestrel.lastSeen, 7);
});

test("Invalid does not undo an unanswered attempt", async (t) => {
  for (const kind of [Invalid_Kind.BEYOND_HEAD, Invalid_Kind.OTHER_HISTORY]) {
    const { kestrel, received, status } = await scripted(t, { append: [BREAK, answer("invalid", { kind })] });
    const inDoubt = kestrel.append(sale);
    await received(2);
    if (kind === Invalid_Kind.OTHER_HISTORY) status.history = randomUUID();
    assert.equal((await inDoubt).kind, "unknown");
    assert.equal((await kestrel.append(sale)).kind, "invalid");
  }
});

test("aborting or closing gives Unknown once the append is sent, and Refused before", async (t) => {
  const { kestrel, requests, received } = await scripted(t, { append: [HANG] });
  assert.equal((await kestrel.append(sale, { signal: AbortSignal.abort() })).kind, "refused");

  const controller = new AbortController();
  const aborted = kestrel.append(sale, { signal: controller.signal });
  await received(1);
  controller.abort();
  assert.deepEqual([(await aborted).kind, (await aborted).key], ["unknown", requests[0]!.request.key]);

  const closed = kestrel.append(sale);
  await received(requests.length + 1);
  kestrel.close();
  assert.equal((await closed).kind, "unknown");
  assert.equal((await kestrel.append(sale)).kind, "refused");
});

test("mistakes that would weaken an append are thrown, and nothing is sent", async (t) => {
  const { kestrel, requests } = await scripted(t, { append: [committed] });
  const mistakes: any[] = [
    { conditions: [{ query: { tags: ["a"] } }] },
    { condition: { query: { tag: "a" } } },
    { condition: { query: { tags: "a" } } },
    { condition: { query: { tags: [undefined] } } },
    { condition: { query: { tags: ["a"] }, after: NaN } },
    { condition: { tags: ["a"] } },
    { condition: null },
    { limits: [{ taken: { tags: ["a"] } }] },
    { key: "" },
    { key: "half a pair \ud83d" },
  ];
  for (const options of mistakes) await assert.rejects(kestrel.append(sale, options), TypeError);
  await assert.rejects(kestrel.append({ ...sale, data: new Map([["price", 80]]) }), TypeError);
  for (const verdict of [undefined, {}, { append: sale, reject: "no" }, { append: sale, limit: [] }] as any[]) {
    await assert.rejects(
      kestrel.decide({}, () => verdict),
      TypeError,
    );
  }
  await assert.rejects(kestrel.decide(new Map(Object.entries(facts)) as any, buy as any), TypeError);
  assert.deepEqual(requests, []);
});

test("limits in anything but an array are not dropped", async (t) => {
  const { kestrel, requests } = await scripted(t, { append: [committed, committed] });
  // As an iterator is, or a list of a library: its map gives no array.
  const lazy = (items: Iterable<unknown>): any => ({ map: (each: any) => lazy([...items].map(each)) });
  const limits = lazy([{ taken: { types: ["SeatSold"] }, atMost: 6 }]);

  await assert.rejects(kestrel.append(sale, { limits }), TypeError);
  await assert.rejects(
    kestrel.decide({}, () => ({ append: sale, limits })),
    TypeError,
  );
  assert.deepEqual(requests, []);
});

test("an append that is aborted at once is not sent", async (t) => {
  const { kestrel, requests } = await scripted(t, { append: [committed] });
  await kestrel.append(sale);
  const controller = new AbortController();
  const aborted = kestrel.append(sale, { signal: controller.signal });
  controller.abort();
  assert.deepEqual([(await aborted).kind, requests.length], ["refused", 1]);
});

test("a back-off that reaches the deadline leaves no time for another attempt, even if its timer is early", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const deadline = new Deadline(60_000);
  const waiting = deadline.backOff(0, 60_000);
  t.mock.timers.tick(60_000);
  await waiting;
  assert.ok(deadline.passed);
});

test("a decision is guarded from the head of its read, and made again after a conflict", async (t) => {
  const conflict = answer("conflict", { cause: { case: "brokenClause", value: { position: 7n } } });
  const { kestrel, requests } = await scripted(t, { read: [free, taken], append: [conflict] });
  assert.deepEqual(await kestrel.decide(facts, buy), { kind: "rejected", reason: "taken" });

  const [first, append, second] = requests.map(({ request }) => request);
  assert.deepEqual([first.atLeast, second.atLeast], [undefined, undefined]);
  assert.deepEqual([append.condition[0].after, append.condition[0].query.items[0].tags], [6n, ["seat:A1"]]);
});

describe("when time runs out", { concurrency: true }, () => {
  const timeout = 4_000;
  const longRefusal = answer("refused", { retryAfterMillis: 60_000 });

  for (const [name, first] of [
    ["a broken call", BREAK],
    ["Unknown", answer("unknown")],
    ["an answer that the client does not know", {}],
  ] as const) {
    test(`a refusal does not undo ${name}`, async (t) => {
      const { kestrel, requests } = await scripted(t, { append: [first, longRefusal] });
      assert.equal((await kestrel.append(sale, { timeout })).kind, "unknown");
      assert.equal(requests.length, 2);
    });
  }

  test("refusals alone are refused", async (t) => {
    const { kestrel, requests } = await scripted(t, { append: [longRefusal] });
    assert.equal((await kestrel.append(sale, { timeout })).kind, "refused");
    assert.equal(requests.length, 1);
  });

  test("a no is not reported until its key is closed", async (t) => {
    const { kestrel } = await scripted(t, { read: [taken], abandon: [BREAK, longRefusal] });
    assert.equal((await kestrel.decide(facts, buy, { key: "order-1", timeout })).kind, "unknown");
    assert.equal((await kestrel.decide(facts, buy, { key: "order-1", timeout })).kind, "refused");
  });

  test("a key that has committed events which cannot be read is neither a sale nor a no", async (t) => {
    const lookUp = [{ committed: { first: 7n, last: 7n } }];
    const { kestrel } = await scripted(t, { read: [taken, BREAK], abandon: [committed], lookUp });
    assert.equal((await kestrel.decide(facts, buy, { key: "order-1", timeout })).kind, "unknown");
  });
});

test("a balance is exact, however large", async (t) => {
  const balances = [2n ** 53n + 1n, 6n];
  const { kestrel } = await scripted(t, {
    append: balances.map((balance) => answer("declined", { balance, atMost: balance })),
  });
  for (const expected of [2n ** 53n + 1n, 6]) {
    const result = await kestrel.append({ type: "Paid" });
    assert.deepEqual(result.kind === "declined" && [result.balance, result.atMost], [expected, expected]);
  }
});

test("a request that is too large is invalid, wherever its bytes are", async (t) => {
  const { kestrel, requests } = await scripted(t, {}, { timeout: 3_000 });
  const text = "x".repeat(60_000);
  const result = await kestrel.append(Array.from({ length: 600 }, () => ({ type: "Imported", metadata: { text } })));
  assert.equal(result.kind === "invalid" && result.code, "TOO_LARGE");
  await assert.rejects(kestrel.read({ tags: Array.from({ length: 600 }, () => text) }), { code: "TOO_LARGE" });
  assert.deepEqual(requests, []);
});
