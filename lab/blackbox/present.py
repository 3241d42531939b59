"""Balances by prefix and reads by time: probes that ask for them, and their part of the check (P211 to P216)."""
import asyncio
import bisect
import collections
import contextlib
import itertools
import math
import time
from collections.abc import Callable
from typing import Any

import wire

DEADLINE = 2.0  # seconds
CHECKOUT_RULES = ("cards", "floors", "one-a-hold")


def consistency(mode: str | int) -> dict:
    return {"consistency": mode} if isinstance(mode, str) else {"atLeast": mode}


class Probe:
    """It only records."""

    def __init__(self, load: Any, now: Callable[[], float], short: Callable[[list], list]) -> None:
        self.load, self.now, self.short, self.rand = load, now, short, load.rand
        self.stamps: list[int] = []  # timestamps that events really have

    def some_balances(self) -> dict:
        """Mostly of tags that are changing now."""
        rand, age = self.rand, self.now() - self.load.began
        seats = f"k.rseat:{int(age * 30 + 12) // rand.choice([10, 100])}"
        choices = [{"rule": "one-a-seat", "prefix": seats}] * 6 + [{"rule": "six-a-fan", "prefix": f"k.rfan:{int(age * 4) // 10}"}] * 3
        choices += [{"rule": "one-a-seat", "prefix": f"k.rseat:old{rand.randrange(1, 100)}"}, {"rule": "six-a-fan"}]
        choices += [{"rule": f"dial-{dial}"} for dial in range(3)] + [{"rule": name} for name in CHECKOUT_RULES if self.load.checkout]
        asked = {"rule": "one-a-seat"} if rand.random() < 0.01 else rand.choice(choices)
        return {**asked, **rand.choice([{}, {}, {"types": ["Freed"]}, {"types": ["Held", "Charged", "Paid"]}])}

    async def balances(self, node: str) -> None:
        """Callers who ask together share the work, so one question is often sent again while it is being answered."""
        asked = self.some_balances()
        delays = [0, *(self.rand.random() * 0.03 for _ in range(self.rand.choice([0, 0, 2])))]
        await asyncio.gather(*(self.ask_for_balances(node, asked, delay) for delay in delays))

    async def ask_for_balances(self, node: str, asked: dict, delay: float) -> None:
        await asyncio.sleep(delay)
        load = self.load
        mode, t0 = self.rand.choice(["fresh", load.mode()]), self.now()
        if load.grpc and self.rand.random() < 0.5:
            status, answer = await load.grpc[node].balances({**asked, **consistency(mode)}, DEADLINE)
            call = {"n": node, "via": "grpc", "t0": t0, "t1": self.now(), "st": status}
        else:
            status, answer, call = await load.ask(node, "/v1/balances", {**asked, **consistency(mode)})
        if status != 200:
            load.note("balances", asked=asked, mode=mode, err=answer.get("message"), **call)
            return
        more = {"resumed": await self.resume(asked, answer)} if "rule" in answer and self.rand.random() < 0.5 else {}
        load.note("balances", asked=asked, mode=mode, head=answer["head"], rows=rows_of(answer), **call, **more)

    async def resume(self, asked: dict, first: dict) -> dict:
        """Carries on from the middle of an answer, later and on any node, as if its stream had broken there."""
        await asyncio.sleep(self.rand.choice([0, 0.05, 1]))
        node, after = self.rand.choice(self.load.nodes), self.rand.choice(["", *(row["tag"] for row in first["balances"])])
        bookmark = {"head": first["head"], "rule": first["rule"], "afterTag": after}
        status, answer = await self.load.grpc[node].balances({**asked, "resume": bookmark}, DEADLINE)
        said = {"head": answer["head"], "rows": rows_of(answer)} if status == 200 else {"err": answer.get("message")}
        return {"n": node, "t1": self.now(), "st": status, "after": after, **said}

    def some_time(self) -> int:
        """An event's own timestamp, a millisecond beside it, or about now."""
        if not self.stamps or self.rand.random() < 0.2:
            return int(time.time() * 1000) + self.rand.choice([-300, -20, 0, 20, 300])
        return self.rand.choice(self.stamps[-self.rand.choice([4, 10 ** 6]):]) + self.rand.choice([-1, 0, 0, 1])

    def some_selection(self, mode: str | int) -> dict:
        rand, load = self.rand, self.load
        times = dict(zip(("since", "until"), map(wire.iso, sorted([self.some_time(), self.some_time()]))))
        if rand.random() < 0.4:
            del times[rand.choice(["since", "until"])]
        bounds = rand.choice([{}, {}, {"before": rand.randint(2, load.seen + 2)}, {} if mode == "any" else {"after": rand.randint(0, load.seen)}])
        kind = rand.choice([{"count": True}, {"newest": True}, {"limit": 5}, {"limit": 5, "backwards": True}])
        query = rand.choice([load.everything, load.wide_query()])
        if load.checkout and rand.random() < 0.2:
            kind, query = {"sum": True}, {"items": [{"tags": [load.checkout.recent("card", 0.2, 2)]}]}
        return {"query": query, **times, **bounds, **kind}

    async def by_time(self, node: str) -> None:
        load = self.load
        status, answer, _ = await load.ask(node, "/v1/read", {"query": load.everything, "backwards": True, "limit": 1, "consistency": "any"})
        if status == 200:
            self.stamps += [wire.millis(event["timestamp"]) for event in answer["events"]]
        mode = load.mode()
        selections = [self.some_selection(mode) for _ in range(self.rand.choice([1, 3]))]
        scan = bool(load.grpc) and len(selections) == 1 and "limit" in selections[0] and self.rand.random() < 0.5
        await load.read(node, selections, mode, scan=scan, kind="timed")

    async def subscribe(self) -> None:
        """From a time that may lie ahead. It resumes on another node, with the time given again."""
        load, since, after = self.load, self.some_time() + self.rand.choice([0, 0, 700]), 0
        query = self.rand.choice([load.everything, {"items": [{"tags": ["k.lane:2"]}]}])
        for node in self.rand.choices(load.nodes, k=2):
            left = 300
            try:
                async with contextlib.aclosing(load.grpc[node].subscribe(query, after, 0.8, since=since)) as deliveries:
                    async for events, through in deliveries:
                        through = events[left - 1]["position"] if len(events) >= left else through
                        load.note("timedSub", n=node, st=200, t1=self.now(), q=query, since=since, after=after, through=through, ev=self.short(events[:left]))
                        after, left = through, left - len(events)
                        if left <= 0:
                            break
            except ValueError as error:
                load.note("timedSub", n=node, st=422, t1=self.now(), err=str(error))


def rows_of(answer: dict) -> list[list]:
    return [[row["tag"], row["balance"], row.get("type"), row.get("position")] for row in answer["balances"]]


def answered(by: dict) -> list[dict]:
    """These meet the checks of every read's head, too."""
    return [r for r in by["balances"] + by["timed"] if r["st"] == 200]


class Clock:
    """The final log's timestamps."""

    def __init__(self, log: list) -> None:
        self.positions, self.stamps = [0, *(e[0] for e in log)], [wire.millis(e[4]) for e in log]

    def last_before(self, millis: int) -> int:
        return self.positions[bisect.bisect_left(self.stamps, millis)]

    def bounds(self, selection: dict, head: int) -> tuple[int, int]:
        """The positions after and through which a selection reaches."""
        after, through = selection.get("after", 0), min(head, selection.get("before", math.inf) - 1)
        if "since" in selection:
            after = max(after, self.last_before(wire.millis(selection["since"])))
        if "until" in selection:
            through = min(through, self.last_before(wire.millis(selection["until"])))
        return after, through


class Ledger:
    """Balances, folded from the final log."""

    def __init__(self, c: Any) -> None:
        self.at, self.postings, self.folds = c.at, c.postings, {}
        self.tags = sorted(tag for tag in c.postings if isinstance(tag, str))

    def balance(self, rule: dict, tag: str, head: int) -> int:
        signs = {**dict.fromkeys(rule["taken"], 1), **dict.fromkeys(rule["returned"], -1)}
        name = (tag, rule.get("sum"), *(pair for pair in signs.items() if pair[0][0] != "V"))  # V… only tells versions apart
        if name not in self.folds:
            events = (self.at[p] for p in self.postings[tag])
            steps = (signs.get(e[1], 0) * ((e[5] or {}).get(tag, 0) if rule.get("sum") else 1) for e in events)
            self.folds[name] = [0, *itertools.accumulate(steps)]
        return self.folds[name][bisect.bisect_right(self.postings[tag], head)]

    def newest(self, tag: str, types: list[str], head: int) -> list:
        positions = self.postings[tag]
        earlier = (positions[i] for i in reversed(range(bisect.bisect_right(positions, head))))
        return next(([self.at[p][1], p] for p in earlier if self.at[p][1] in types), [None, None])

    def rows(self, rule: dict, asked: dict, head: int) -> list[list]:
        prefix, types = asked.get("prefix") or rule.get("tagPrefix"), asked.get("types") or rule["taken"] + rule["returned"]
        tags = [rule["tag"]] if "tag" in rule else self.tags[bisect.bisect_left(self.tags, prefix):bisect.bisect_left(self.tags, prefix + "\x7f")]
        return [[tag, balance, *self.newest(tag, types, head)] for tag in tags if (balance := self.balance(rule, tag, head))]


def is_refusal(r: dict) -> bool:
    return r["st"] > 0 and r["st"] not in (200, 503, 504)


def judge(c: Any) -> None:
    """`c` is what check.py has made of the record and the log. It judges the answers of reads by time itself."""
    def start_of(node: str, t: float) -> dict:
        return max((m for m in c.by["start"] if m["n"] == node and m["t"] < t), key=lambda m: m["t"], default={"t": 0})

    def is_wrongly_refused(r: dict) -> bool:
        """Earlier releases have neither read."""
        return is_refusal(r) and not start_of(r["n"], r["t1"]).get("earlier")

    def known_since(r: dict) -> float:
        """The answer must include every change of rule that was acknowledged before this time."""
        return r["t0"] if r["mode"] == "fresh" else start_of(r["n"], r["t0"])["t"]

    def may_lack_its_rule(r: dict) -> bool:
        versions = [*c.versions[r["asked"]["rule"]], {"acked": math.inf, "high": math.inf}]
        least = r["mode"] if isinstance(r["mode"], int) else 0
        return any(not v["rule"] and v["sent"] < r["t1"] and then["acked"] > known_since(r) and then["high"] >= least
                   for v, then in itertools.pairwise(versions))

    ledger, facts = Ledger(c), collections.Counter()
    for r in c.by["balances"]:
        if is_wrongly_refused(r) and not (r["st"] < 500 and may_lack_its_rule(r)):
            c.bad("P213 balances under a rule in force were refused", r)
        if r["st"] != 200:
            continue
        rules = c.in_force(r["asked"]["rule"], r["head"], known_since(r), r["t1"])
        expected = [ledger.rows(rule, r["asked"], r["head"]) for rule in rules if rule]
        if r["rows"] not in expected:
            differences = [next(pair for pair in itertools.zip_longest(rows, r["rows"]) if pair[0] != pair[1]) for rows in expected]
            c.bad("P211 wrong balances", differences, {**r, "rows": len(r["rows"]), "resumed": None})
        facts["balanceRows"] += len(r["rows"])
        if resumed := r.get("resumed"):
            rest = [row for row in r["rows"] if row[0] > resumed["after"]]
            if is_wrongly_refused(resumed) or resumed["st"] == 200 and (resumed["head"], resumed["rows"]) != (r["head"], rest):
                c.bad("P212 resumed balances differ", rest[:9], {**resumed, "rows": resumed.get("rows", [])[:9]}, r["asked"], r["head"])
            facts["balancesResumed"] += resumed["st"] == 200

    for r in filter(is_wrongly_refused, c.by["timed"] + c.by["timedSub"]):
        c.bad("P214 a read by time was refused", r)
    facts["timedReads"] = sum(r["st"] == 200 for r in c.by["timed"])
    for key, positions in c.placed.items():
        if c.at[positions[0]][4] != c.at[positions[-1]][4]:
            c.bad("P215 an append has two times", key, positions)
    for s in (s for s in c.by["timedSub"] if s["st"] == 200):
        expected = c.matching(s["q"], max(s["after"], c.clock.last_before(s["since"])), s["through"])
        if not s["after"] <= s["through"] <= c.end or s["ev"] != [[p, c.hashes[p]] for p in expected]:
            c.bad("P216 a subscription by time differs from the log", expected[:5], {**s, "ev": s["ev"][:5]})
        facts["timedDeliveries"] += len(s["ev"])
    c.by["facts"].append(facts)
