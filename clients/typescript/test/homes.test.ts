import { Kestrel } from "@kestrel/client";
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Connection } from "../src/connection.js";
import { NodeStatus_Role, type NodeStatus } from "../src/generated/kestrel/v1/admin_pb.js";
import { forStream, home, isOutranked, Node } from "../src/homes.js";
import { answer, HANG, HISTORY, scripted } from "./scripted-node.js";

/** The first leads. */
function voters(count: number): Node[] {
  const nodes = Array.from({ length: count }, (_, n) => new Node(`n${n}`, { connected: true } as Connection));
  elect(nodes, nodes[0]!, 1n);
  return nodes;
}

function elect(nodes: Node[], leader: Node, term: bigint): void {
  const members = nodes.map(({ address }) => ({ id: address, voter: true }));
  for (const node of nodes) {
    const role = node === leader ? NodeStatus_Role.LEADER : NodeStatus_Role.FOLLOWER;
    node.status = { ready: true, leader: leader.address, role, term, members } as NodeStatus;
  }
}

function drawn(draw: () => Node | undefined): string[] {
  const all = Array.from({ length: 2_000 }, () => draw()!.address);
  const distinct = [...new Set(all)].sort();
  for (const one of distinct) assert.ok(all.filter((a) => a === one).length > (0.7 * all.length) / distinct.length);
  return distinct;
}

test("clients spread evenly, and spare the leader", () => {
  assert.deepEqual(
    drawn(() => home(voters(3))),
    ["n1", "n2"],
  );
  assert.deepEqual(
    drawn(() => home(voters(5))),
    ["n1", "n2", "n3", "n4"],
  );
});

test("the leader of three takes clients while a follower is lost", () => {
  const withoutOne = () => {
    const nodes = voters(3);
    nodes[1]!.status = undefined;
    return home(nodes);
  };
  assert.deepEqual(drawn(withoutOne), ["n0", "n2"]);
});

test("a client keeps its home although calls fail in an election", () => {
  const nodes = voters(2);
  const own = home(nodes)!;
  nodes.forEach((leader, n) => {
    own.noteFailure();
    elect(nodes, leader, BigInt(2 + n));
    assert.equal(home(nodes), own);
    assert.ok(!isOutranked(nodes, own));
  });
});

test("a client keeps its first choice while the other two take turns to lead", () => {
  const nodes = voters(3);
  const own = nodes.reduce((a, b) => (a.lot < b.lot ? a : b));
  const others = nodes.filter((node) => node !== own);
  [...others, ...others].forEach((leader, n) => {
    own.noteFailure();
    elect(nodes, leader, BigInt(2 + n));
    assert.equal(home(nodes), own);
    assert.ok(!isOutranked(nodes, own));
  });
});

test("a home that has missed an election is left, also by the attempts that wait there", () => {
  const nodes = voters(3);
  const own = home(nodes)!;
  const others = nodes.filter((node) => node !== own);
  elect(others, others[0]!, 2n);
  assert.notEqual(home(nodes), own);
  assert.ok(isOutranked(nodes, own));
});

test("subscriptions keep off the leader while two followers serve", () => {
  const nodes = voters(3);
  assert.deepEqual(
    drawn(() => forStream(nodes)),
    ["n1", "n2"],
  );
  nodes[2]!.status = undefined;
  assert.deepEqual(
    drawn(() => forStream(nodes)),
    ["n0", "n1"],
  );
});

test("voters that say they are well but refuse every append are passed over", async (t) => {
  const answers = [answer("refused"), answer("refused"), answer("committed", { first: 1n, last: 1n })];
  const nodes = await Promise.all(answers.map((step) => scripted(t, { append: [step] })));
  const members = nodes.map(({ address }, n) => ({ id: `n${n}`, grpcAddress: address, voter: true }));
  nodes.forEach(({ status }, n) =>
    Object.assign(status, { node: `n${n}`, leader: "n0", role: Number(n === 0), members }),
  );
  const kestrel = new Kestrel(nodes[0]!.address, { timeout: 20_000 });
  t.after(() => kestrel.close());
  assert.equal((await kestrel.append({ type: "SeatSold" })).kind, "committed");
});

test("a home that says it is well but answers no read is left within two seconds, and for long", async (t) => {
  // They share a script, so the first to be asked is the one that hangs.
  const read = [{ matches: [{}] }, HANG, { matches: [{}] }] as const;
  const script = { read: [...read] };
  const nodes = await Promise.all([scripted(t, script), scripted(t, script)]);
  const members = nodes.map(({ address }, n) => ({ id: `n${n}`, grpcAddress: address, voter: true }));
  nodes.forEach(({ status }, n) =>
    Object.assign(status, { node: `n${n}`, leader: "n0", role: Number(n === 0), members }),
  );
  const kestrel = new Kestrel(`${HISTORY}@${nodes.map(({ address }) => address).join()}`, { timeout: 20_000 });
  t.after(() => kestrel.close());
  await kestrel.count({ tags: ["seat:A1"] });
  const stuck = nodes.find(({ requests }) => requests.length > 0)!;

  await kestrel.count({ tags: ["seat:A1"] }, { timeout: 2_000 });

  const now = performance.now.bind(performance);
  t.mock.method(performance, "now", () => now() + 20_000);
  await kestrel.count({ tags: ["seat:A1"] });
  assert.equal(stuck.requests.length, 2);
});

test("a client keeps to its own zone, unless only the leader of five serves there", () => {
  function seenFrom(zone: string): Node[] {
    const zones = ["a", "b", "b", "c", "c"];
    const nodes = zones.map((_, n) => new Node(`n${n}`, { connected: true } as Connection, zone));
    elect(nodes, nodes[0]!, 1n);
    nodes.forEach((node, n) => (node.status!.details = { tree: { zone: zones[n]! } }));
    return nodes;
  }
  for (const pick of [home, forStream]) {
    assert.deepEqual(
      drawn(() => pick(seenFrom("b"))),
      ["n1", "n2"],
    );
    assert.deepEqual(
      drawn(() => pick(seenFrom("a"))),
      ["n1", "n2", "n3", "n4"],
    );
    const nodes = seenFrom("b");
    nodes[1]!.noteFailure();
    assert.equal(pick(nodes), nodes[2]);
    nodes[2]!.noteFailure();
    assert.ok(nodes.indexOf(pick(nodes)!) > 2);
  }
  assert.throws(() => new Kestrel("localhost:1", { zone: "eu west" }), /a zone's name/);
});

test("calls and streams leave a voter that another names as slow, until none does", () => {
  const nodes = voters(5);
  const own = home(nodes)!;
  own.status!.node = "own";
  nodes[0]!.status!.details = { slowVoters: [{ id: "own", part: "disk" }] };
  assert.notEqual(home(nodes), own);
  assert.ok(!drawn(() => forStream(nodes)).includes(own.address));
  assert.ok(!isOutranked(nodes, own));

  nodes[0]!.status!.details = { slowVoters: [] };
  assert.equal(home(nodes), own);
});
