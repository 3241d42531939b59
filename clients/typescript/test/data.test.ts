import assert from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { answer, scripted } from "./scripted-node.js";

const committed = answer("committed", { first: 7n, last: 7n });

class Fields {
  price = 80;
}

class Hidden {
  #cents = 8_000;
  get price() {
    return this.#cents / 100;
  }
}

class Basket extends Array<string> {
  #promoCode = "VIP";
  get promoCode() {
    return this.#promoCode;
  }
}

test("an array, a date or a URL with a field of its own is refused", async (t) => {
  const { kestrel, requests } = await scripted(t, { append: [committed] });
  const lossy = [
    new Basket(),
    Object.assign([1], { "01": 80 }),
    Object.assign(new Date(0), { zone: "Europe/Paris" }),
    Object.assign(new URL("http://localhost/"), { title: "Tickets" }),
  ];
  for (const value of lossy) await assert.rejects(kestrel.append({ type: "Order", data: { value } }), TypeError);
  assert.deepEqual(requests, []);
});

test("a sum can be given as an amount, if it is small enough", async (t) => {
  const { kestrel } = await scripted(t, { append: [committed] });
  const charge = (amount: bigint) =>
    kestrel.append({ type: "Charged", tags: ["card:9"], amounts: { "card:9": amount } });

  await assert.rejects(charge(2n ** 53n), TypeError);
  assert.equal((await charge(2n ** 53n - 1n)).kind, "committed");
});

test("data that JSON would change is refused at any depth, and the error says where", async (t) => {
  const { kestrel, requests } = await scripted(t, { append: [committed] });
  const lossy: unknown[] = [
    ...[new Set(["A1"]), new Map([["A1", 80]]), new WeakMap(), new Hidden(), new Error("no"), /A\d/, new Date(NaN)],
    ...[NaN, Infinity, -Infinity, 80n, Symbol("A1"), () => 80, Promise.resolve(80), Object(NaN), ["A1"].values()],
    ...[new ArrayBuffer(1), new Float64Array([NaN]), new URLSearchParams("a=1"), Object.create({ price: 80 })],
    ...[[undefined], new Array(1), Object.assign([1], { price: 80 }), { [Symbol("price")]: 80 }],
    ...[{ toJSON: () => undefined }, { toJSON: () => new Set([1]) }, runInNewContext("new Set([1])")],
  ];
  for (const value of lossy) {
    await assert.rejects(kestrel.append({ type: "Order", data: value }), TypeError);
    const data = { lines: [{ value }] };
    const where = { name: "TypeError", message: /^data\.lines\[0]\.value/ };
    await assert.rejects(kestrel.append({ type: "Order", data }), where);
    await assert.rejects(
      kestrel.decide({}, () => ({ append: { type: "Order", data } })),
      where,
    );
  }
  assert.deepEqual(requests, []);
});

test("data that JSON can hold has the bytes of JSON.stringify, so a resend stays a duplicate", async (t) => {
  const { kestrel, requests } = await scripted(t, { append: [committed] });
  const shared = { seat: "A1" };
  const data = {
    plain: [null, true, 0.1, 2 ** 60, "half a pair \ud83d", shared, shared, { "": 1, 2: 3 }, Object.create(null)],
    absent: undefined,
    instances: [new Date(0), new URL("http://localhost/"), new Fields(), Buffer.from([1])],
    elsewhere: runInNewContext("({ seats: ['A1'] })"),
  };
  await kestrel.append({ type: "Order", data });
  assert.equal(Buffer.from(requests[0]!.request.events[0].data).toString(), JSON.stringify(data));
});

test("metadata that would lose an entry is refused", async (t) => {
  const { kestrel, requests } = await scripted(t, { append: [committed] });
  const lossy = [new Hidden(), Object.create({ a: "1" }), { [Symbol("a")]: "1" }];
  for (const metadata of lossy) await assert.rejects(kestrel.append({ type: "Order", metadata }), TypeError);
  assert.deepEqual(requests, []);
});
