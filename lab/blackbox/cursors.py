"""Cursors: a probe that keeps them and sends them back with no history, and its part of the check (P197 to P200)."""
import collections
import math
from collections.abc import Callable
from typing import Any

import wire

WAIT = 5.0  # seconds


class Probe:
    """It only records."""

    def __init__(self, load: Any, now: Callable[[], float], short: Callable[[list], list]) -> None:
        self.load, self.now, self.short = load, now, short
        self.bare = {n: wire.Http(f"{http.host}:{http.port}") for n, http in load.http.items()}
        self.kept: dict[str, list[tuple[int, int]]] = collections.defaultdict(list)  # positions and cursors, by history
        self.ancestors: dict[str, list[dict]] = {}  # as each node last told them

    async def read(self, node: str, bounds: dict, **meant: Any) -> list[dict]:
        heard: dict[str, str] = {}
        query, t0 = self.load.everything, self.now()
        status, answer = await self.bare[node].call("/v1/read?timeoutMillis=2000", {"query": query, "limit": 2, **bounds}, WAIT, heard=heard)
        events, history = answer.get("events", []), heard.get("kestrel-history")
        pairs = [(e["position"], e["cursor"]) for e in events if "cursor" in e]  # e82adefd gives none
        self.load.note("cursor", n=node, t0=t0, st=status, why=answer.get("kind"), head=answer.get("head"), history=history,
                       q=query, ev=self.short(events), pairs=pairs, **bounds, **meant)
        if pairs and bounds.get("backwards"):
            self.kept[history].append(pairs[0])
        return events

    async def probe(self, node: str) -> None:
        rand = self.load.rand
        style, ended = rand.random(), [a for a in self.ancestors.get(node, ()) if a["history"] in self.kept]
        if style < 0.4 or not self.kept:
            await self.read(node, {"backwards": True})
        elif style < 0.7 or not ended:
            history = rand.choice(sorted(self.kept))
            position, cursor = rand.choice(self.kept[history][-rand.choice([3, 10 ** 6]):])
            await self.read(node, {"after": cursor}, of=history, position=position)
        else:
            await self.send_a_lost_one(node, rand.choice(ended))

    async def send_a_lost_one(self, node: str, ancestor: dict) -> None:
        """The cursor that an ended history gave, or would have given, to an event beyond what was kept of it."""
        load, history = self.load, ancestor["history"]
        position = ancestor["sharedThrough"] + load.rand.choice([1, 1, 2, load.rand.randint(1, 3000)])
        known, its_cursor = self.kept[history][-1]
        cursor = its_cursor + position - known
        if load.rand.random() < 0.5:
            await self.read(node, {"after": cursor}, of=history, position=position, lost=True)
            return
        member = load.member([("Stale", [])], [{"query": {"items": [{"tags": ["k.untouched"]}]}, "after": cursor}])
        status, answer = await self.bare[node].call("/v1/append?timeoutMillis=2000", member, WAIT)
        load.note("lostGuard", n=node, st=status, why=answer.get("kind"), of=history, position=position, after=cursor)


def judge(c: Any) -> None:
    """`c` is what check.py has made of the record and the log."""
    shared = {(a["history"], child): a["sharedThrough"] for child, s in c.lineages.items() for a in s["ancestors"]}
    facts: collections.Counter = collections.Counter()
    for r in c.by["fenced"]:
        if not any(parent == r["history"] for parent, _ in shared) or not any(m["t0"] < r["t"] for m in c.words):
            c.bad("P200 a history that had not ended was refused", r)

    names, given = {}, collections.defaultdict(dict)
    for r in c.by["cursor"]:
        if any(c.hashes.get(position) != digest for position, digest in r["ev"]):
            c.bad("P15 read differs from the log", r)
        for position, cursor in r["pairs"]:
            if names.setdefault(cursor, position) != position or given[r["history"]].setdefault(position, cursor) != cursor:
                c.bad("P197 a cursor names two events, or an event has two", names[cursor], r)
    for history, cursors in given.items():
        rising = [cursors[position] for position in sorted(cursors)]
        if rising != sorted(rising) or rising[-1] >= 2 ** 53:
            c.bad("P197 cursors do not rise, or are too large", history)
    for (parent, child), through in shared.items():
        for position in given[parent].keys() & given[child].keys():
            if (given[parent][position] == given[child][position]) != (position <= through):
                c.bad("P197 a fork changed a kept cursor, or kept a lost one", parent, child, position)

    for r in c.by["cursor"] + c.by["lostGuard"]:
        if r["st"] <= 0 or r["st"] in (503, 504):
            continue
        if "of" not in r:
            if r["st"] != 200:
                c.bad("P42 a good read was called invalid", r)
        elif r["st"] != 200:
            facts["lostCursorsRefused"] += 1
            always_kept = min((through for (parent, _), through in shared.items() if parent == r["of"]), default=math.inf)
            if r["position"] <= always_kept or r["st"] != 422 or r["why"] not in ("other_history", "beyond_head"):
                c.bad("P198 a kept cursor was refused, or a lost one got a wrong refusal", r)
        elif r["k"] == "lostGuard" or r["history"] != r["of"] and r["position"] > shared.get((r["of"], r["history"]), -1):
            c.bad("P199 a lost cursor was taken", r)
        else:
            facts["cursorsAcrossForks"] += r["history"] != r["of"]
            if [position for position, _ in r["ev"]] != c.matching(r["q"], r["position"], r["head"])[:2]:
                c.bad("P198 a read went on from another event than its cursor's", r)
    c.by["facts"].append(facts)
