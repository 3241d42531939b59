import { create } from "@bufbuild/protobuf";
import type { Cluster } from "./cluster.js";
import type { Cursors } from "./cursors.js";
import type { Deadline } from "./deadline.js";
import { asOf } from "./decode.js";
import * as wire from "./generated/kestrel/v1/store_pb.js";
import type { Balance, Balances } from "./model.js";
import { notGoingBack, type Convert } from "./read.js";
import { resuming } from "./stream.js";

/** The balances under a prefix, as of the head of the first page. If a node fails, another carries on from the last tag. */
export async function* balancePages(
  cluster: Cluster,
  query: { rule: string; prefix: string; types: string[] },
  atLeast: Convert<bigint | undefined>,
  deadline: () => Deadline,
): AsyncGenerator<Balances, void> {
  let resume: wire.BalanceBookmark | undefined;
  const pages = resuming(cluster, {
    method: wire.Store.method.balances,
    request() {
      cluster.pin.admitCall();
      if (resume) return { ...query, resume };
      return { ...query, atLeast: notGoingBack(cluster.pin.lastSeen, atLeast(cluster.pin.lineage)) };
    },
    reach: (page) => page.head,
    keepsUp: () => true,
    finite: true,
    deadline,
  });
  for await (const page of pages) {
    resume ??= create(wire.BalanceBookmarkSchema, { head: page.head, rule: page.rule });
    resume.afterTag = page.tags.at(-1) ?? resume.afterTag;
    if (page.tags.length > 0 || page.last) yield decode(page, cluster.pin.cursors);
    if (page.last) return;
  }
}

function decode(page: wire.BalancePage, cursors: Cursors): Balances {
  const balances = page.tags.map((tag, row): Balance => {
    const large = page.largeBalances[row];
    const balance = large === undefined ? page.balances[row]! : BigInt(large);
    const position = page.positions[row]!;
    if (position === 0n) return { tag, balance };
    const type = page.typeNames[page.types[row]!]!;
    return { tag, balance, type, position: Number(position), cursor: cursors.of(position) };
  });
  return { balances, ...asOf(page.head, cursors) };
}
