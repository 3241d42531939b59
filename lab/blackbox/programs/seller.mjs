// seller.mjs ADDRESSES MODULE: sells through the TypeScript client, and prints each outcome. See applications.py.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

const { Fact, Kestrel, UnavailableError } = await import(process.argv[3]);
const client = new Kestrel(process.argv[2].split(","));
const say = (record) => console.log(JSON.stringify(record));
const below = (bound) => Math.floor(Math.random() * bound);
const count = (type, tag) => Fact.count({ types: [type], tags: [tag] });

function decide(order, timeout) {
  const [key, seat, fan] = [`order-${order}`, `c.seat:${Math.floor(order / 6)}`, `c.fan:${Math.floor(order / 60)}-${order % 2}`];
  const facts = { booked: count("Booked", seat), released: count("Released", seat), bought: count("Booked", fan) };
  const logic = ({ booked, released, bought }) => {
    if (order % 5 === 0 && booked > released) return { append: { type: "Released", tags: ["c.all", seat], data: key } };
    if (order % 5 && booked === released && bought < 4) return { append: { type: "Booked", tags: ["c.all", seat, fan], data: key } };
    return { reject: "no" };
  };
  return client.decide(facts, logic, { key, timeout });
}

async function sell() {
  for (;;) {
    const [order, timeout] = [Math.floor(Date.now() * 0.06) + below(30), [20, 300, 3000][below(3)]];
    const data = Math.random() < 0.7 ? `order-${order}` : randomUUID();
    const result = await (data.startsWith("order") ? decide(order, timeout) : client.append({ type: "Noted", tags: ["c.all"], data }, { timeout }));
    say({ k: "call", data, o: { committed: "ok", rejected: "no", declined: "no" }[result.kind] ?? result.kind, first: result.first ?? null });
    try {
      if (result.kind === "committed")
        say({ k: "read", floor: result.first, head: (await client.read({ tags: ["c.all"] }, { limit: 1, consistency: "any", timeout: 1000 })).head });
    } catch (error) {
      if (!(error instanceof UnavailableError)) throw error;
    }
    await sleep(100);
  }
}

for (let i = 0; i < 4; i++) sell();
for await (const event of client.subscribe({ tags: ["c.all"] }, { after: 0 }))
  say({ k: "sub", position: event.position, data: Buffer.from(event.data).toString() });
