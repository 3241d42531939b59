import { Kestrel } from "@kestrel/client";
import assert from "node:assert/strict";
import { promises as dns } from "node:dns";
import { once } from "node:events";
import { createServer, type Socket } from "node:net";
import { test, type TestContext } from "node:test";
import { answer, HISTORY, scripted } from "./scripted-node.js";

const SALE = [{ type: "SeatSold", tags: ["seat:A1"] }];

/** A healthy node on 127.0.0.1, and a client whose one name for it has these addresses. */
async function named(t: TestContext, addresses: string[]) {
  const node = await scripted(t, { append: [answer("committed", { first: 5n, last: 5n })] });
  const port = Number(node.address.split(":")[1]);
  node.status.members = [{ id: "n1", grpcAddress: node.address, voter: true }];
  t.mock.method(dns, "lookup", async () => addresses.map((address) => ({ address, family: 4 })));
  const kestrel = new Kestrel(`voters.test:${port}`, { timeout: 60_000 });
  t.after(() => kestrel.close());
  return { kestrel, port, node };
}

async function frozenAt(t: TestContext, port: number, host = "127.0.0.2") {
  const sockets: Socket[] = [];
  const server = createServer((socket) => sockets.push(socket.on("error", () => {}))).listen(port, host);
  t.after(() => {
    sockets.forEach((socket) => socket.destroy());
    server.close();
  });
  await once(server, "listening");
  return server;
}

test("a name's first address may be a node that is not ready", async (t) => {
  const { kestrel, port } = await named(t, ["127.0.0.2", "127.0.0.1"]);
  const empty = await scripted(t, { append: [answer("refused")] }, {}, {}, { host: "127.0.0.2", port });
  Object.assign(empty.status, { ready: false, history: "" });

  assert.equal((await kestrel.append(SALE)).kind, "committed");
});

test("also if only the name leads to the ready node", async (t) => {
  const { kestrel, port, node } = await named(t, ["127.0.0.2", "127.0.0.3", "127.0.0.1"]);
  node.status.members = [];
  const unready = [];
  for (const host of ["127.0.0.2", "127.0.0.3"]) {
    const empty = await scripted(t, { append: [answer("refused")] }, {}, {}, { host, port });
    Object.assign(empty.status, { ready: false, history: "" });
    unready.push(empty.requests);
  }
  const givenAHistory = new Kestrel(`voters.test:${port}`, { timeout: 60_000, history: HISTORY });
  t.after(() => givenAHistory.close());

  for (const client of [kestrel, givenAHistory]) {
    await client.append(SALE, { timeout: 5_000 }); // It connects.
    for (let sale = 0; sale < 30; sale++)
      assert.equal((await client.append(SALE, { timeout: 1_000 })).kind, "committed");
  }
  assert.deepEqual(unready, [[], []]);
});

test("a name that lists two clusters is refused, unless one of them is named", async (t) => {
  const { kestrel, port, node } = await named(t, ["127.0.0.1", "127.0.0.2", "127.0.0.3"]);
  await frozenAt(t, port);
  const script = { append: [answer("committed", { first: 1n, last: 1n })] };
  const other = await scripted(t, script, {}, {}, { host: "127.0.0.3", port });
  other.status.history = HISTORY.replace(/1$/, "2");
  const second = `${other.status.history}@voters.test:${port}`;

  const { message } = (await kestrel.append(SALE)) as { message: string };
  assert.ok(message?.includes("different clusters") && message.includes(`${second} (at 127.0.0.3)`), message);

  const meant = new Kestrel(second, { timeout: 60_000 });
  t.after(() => meant.close());
  assert.equal((await meant.append(SALE)).kind, "committed");
  assert.deepEqual([node.requests.length, other.requests.length], [0, 1]);
});

for (const [kind, paused, ancestors] of [
  ["a rehearsal", ["127.0.0.2"], [{ history: HISTORY.replace(/1$/, "2"), sameCluster: false }]],
  ["an unrelated cluster", ["127.0.0.2", "127.0.0.3"], []],
] as const) {
  test(`a name does not lead to ${kind} while its other hosts are paused`, async (t) => {
    const { kestrel, port, node } = await named(t, ["127.0.0.1", ...paused]);
    node.status.ancestors = ancestors;
    for (const host of paused) await frozenAt(t, port, host);

    assert.equal((await kestrel.append(SALE, { timeout: 3_000 })).kind, "refused");
    assert.deepEqual(node.requests, []);

    const meant = new Kestrel(`${HISTORY}@voters.test:${port}`, { timeout: 60_000 });
    t.after(() => meant.close());
    assert.equal((await meant.append(SALE)).kind, "committed");
  });
}

test("a name's first address may be frozen", async (t) => {
  const { kestrel, port } = await named(t, ["127.0.0.2", "127.0.0.1"]);
  await frozenAt(t, port);

  assert.equal((await kestrel.append(SALE)).kind, "committed");
});

test("a name is looked up again while its old address stays silent", async (t) => {
  const addresses = ["127.0.0.2"];
  const { kestrel, port } = await named(t, addresses);
  (await frozenAt(t, port)).once("connection", () => (addresses[0] = "127.0.0.1"));

  assert.equal((await kestrel.append(SALE)).kind, "committed");
});
