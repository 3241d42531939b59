import { create } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { test } from "node:test";
import { NodeStatus_Role, NodeStatusSchema } from "../src/generated/kestrel/v1/admin_pb.js";
import { Unheard } from "../src/unheard.js";

// Each letter is an address.
for (const [given, voters, silent, rehearsal, taken] of [
  ["abc", "a", "", true, false],
  ["abc", "abx", "c", true, false],
  ["abc", "abx", "", true, false],
  ["abcd", "abc", "", true, true],
  ["abcr", "abc", "r", true, true],
  ["abcrs", "ars", "bc", true, false],
  ["abcd", "abc", "d", true, false],
  ["abc", "a", "bc", false, false],
  ["ars", "abc", "rs", false, true],
] as const) {
  test(`the list ${given} is ${taken ? "" : "not "}taken for ${voters} beside the silent [${silent}]`, () => {
    const status = create(NodeStatusSchema, {
      node: "a",
      history: "h",
      details: { tree: { knownAddresses: ["r", "s"] } },
      members: [...voters].map((id) => ({ id, grpcAddress: id, voter: true })),
      ancestors: rehearsal ? [{ sameCluster: false }] : [],
    });
    const unheard = new Unheard([...given], new Map([["a", status]]), [...silent]);
    assert.equal(unheard.doubtAbout("h") === undefined, taken);
  });
}

test("hung replicas may have other names, or be unknown to another", () => {
  for (const [answering, silent, role] of [
    ["A", ["R", "S"], NodeStatus_Role.FOLLOWER],
    ["a", ["t", "u"], NodeStatus_Role.REPLICA],
  ] as const) {
    const members = [{ id: "a", grpcAddress: "a", voter: role !== NodeStatus_Role.REPLICA }];
    const status = create(NodeStatusSchema, {
      node: "a",
      history: "h",
      role,
      members,
      details: { tree: { knownAddresses: ["r", "s"] } },
    });
    assert.equal(
      new Unheard([answering, ...silent], new Map([[answering, status]]), silent).doubtAbout("h"),
      undefined,
    );
  }
});
