"""Holds what picks.py recorded against P228 to P234. `c` is what check.py has made of the record and the log."""
import bisect
import collections
import itertools
import math
from collections.abc import Iterator
from typing import Any

from picks import LONE, SEAT

LINGERS = 10  # seconds for which a send that got no final answer may still be under way
ANSWERS = ("ok", "conflict", "declined")


def picks_of(by: dict) -> Iterator[dict]:
    return (request["members"][0] for request in by["req"] if "pick" in request["members"][0])


def repeated(events: list[dict], seats: list[str]) -> list[dict]:
    return [copy for e in events for copy in ([{**e, "tags": [*e["tags"], seat]} for seat in seats] if e.get("perPicked") else [e])]


def spell_out(by: dict, at: dict, placed: dict) -> None:
    """Turns each pick into the ordinary append that it stands for, with the seats that the log shows. Every other check then applies."""
    for member in picks_of(by):
        count = member["pick"]["count"]
        seats = [tag for position in placed.get(member["key"], ()) for tag in at[position][2] if tag.startswith(SEAT)]
        events, member["seats"] = member.setdefault("sent", member["events"]), seats
        seats = (seats + [f"unchosen:{i}" for i in range(count)])[:count]
        member["events"] = repeated(events, seats)
        if promised := member.get("followUp"):
            promised["events"] = repeated(promised.setdefault("sent", promised["events"]), seats)
    keys = {member["key"] for member in picks_of(by)}
    for t in by["try"]:
        if t["id"] in keys and t["res"][0]["o"] == "invalid" and ran_earlier_release(by, t):
            t["res"] = [{"o": "refused"}]


def ran_earlier_release(by: dict, call: dict) -> bool:
    """Such a node knows no pools, and may call a pick Invalid."""
    starts = [m for m in by["start"] if m["n"] == call["n"] and m["t"] < call["t1"]]
    return bool(starts and max(starts, key=lambda m: m["t"]).get("earlier"))


class Pools:
    """Each pool's versions. One takes effect after a position from `low` to `high`, at a time from `sent` to `acked`."""

    def __init__(self, c: Any) -> None:
        self.c = c
        self.versions: dict = collections.defaultdict(lambda: [{"rows": None, "low": 0, "high": 0, "sent": 0, "acked": 0}])
        sends = collections.defaultdict(list)
        for r in c.by["pool"]:
            sends[r["name"], r["v"]].append(r)
            if r["st"] > 0 and r["st"] not in (200, 503, 504) and not ran_earlier_release(c.by, r):
                c.bad("P42 a good pool was called invalid", r)
        for (name, _), mine in sorted(sends.items()):
            done, sent = [r for r in mine if r["st"] == 200], min(r["t0"] for r in mine)
            version = {"rows": mine[0]["rows"], "low": c.seen.before(sent), "high": min((r["position"] for r in done), default=math.inf),
                       "sent": sent, "acked": min((r["t1"] for r in done), default=math.inf)}
            if not done:
                c.bad("P22 never settled", mine[-1])
            elif len({r["position"] for r in done}) > 1 or not version["low"] <= version["high"] <= c.end:
                c.bad("P233 a change of pool names a wrong position", version, done[:3])
            self.versions[name].append(version)

    def during(self, name: str, t0: float, t1: float) -> Iterator[tuple[dict, dict]]:
        """The versions that a call can have met, each with its successor."""
        versions = [*self.versions[name], {"high": math.inf, "acked": math.inf}]
        return ((v, then) for v, then in itertools.pairwise(versions) if v["sent"] < t1 and then["acked"] > t0)

    def at(self, name: str, head: int, t0: float, t1: float, event_follows: bool = False) -> list[list | None]:
        """The rows that it can have had while the log ended at `head`, or just before the next event."""
        return [v["rows"] for v, then in self.during(name, t0, t1) if v["low"] <= head and then["high"] >= head + event_follows]

    def is_free(self, seat: str, head: int) -> bool:
        positions = self.c.postings.get(seat, ())
        earlier = bisect.bisect_right(positions, head)
        return not earlier or self.c.at[positions[earlier - 1]][1] == "Freed"

    def first_free(self, rows: list, count: int, head: int) -> list[str] | None:
        return next((run for run in runs(rows, count) if all(self.is_free(seat, head) for seat in run)), None)


def runs(rows: list | None, count: int) -> Iterator[list[str]]:
    return (row[i:i + count] for row in rows or () for i in range(len(row) - count + 1))


def judge_seats(c: Any, pools: Pools, member: dict, sends: list[dict]) -> None:
    key, seats, (names, count) = member["key"], member["seats"], (member["pick"][f] for f in ("pools", "count"))
    for t in sends:
        if t["res"][0]["o"] == "ok" and t["res"][0].get("picked") != seats:
            c.bad("P229 `picked` is not what the log has", key, seats, t)
    if key not in c.placed:
        return
    t0 = min((t["t0"] for t in sends if t["res"][0]["o"] != "refused"), default=0)
    t1 = min((t["t1"] for t in sends if t["res"][0]["o"] == "ok"), default=math.inf)
    possible = [rows for name in names for rows in pools.at(name, c.placed[key][0] - 1, t0, t1, event_follows=True)]
    if not any(seats in runs(rows, count) for rows in possible):
        c.bad("P228 picked tags are no neighbours in a pool in force", key, seats, c.placed[key], possible, sends[:3])


def judge_no(c: Any, pools: Pools, member: dict, sends: list[dict], t: dict) -> None:
    """check.py has shown that the log ended at its position during the call."""
    said, (names, count) = t["res"][0], (member["pick"][f] for f in ("pools", "count"))
    t0, head = min(s["t0"] for s in sends) if said["dup"] else t["t0"], said["position"]
    possible = {name: pools.at(name, head, t0, t["t1"]) for name in names}
    if said.get("noneFits"):
        if not all(any(rows and not pools.first_free(rows, count, head) for rows in versions) for versions in possible.values()):
            free = [rows and pools.first_free(rows, count, head) for versions in possible.values() for rows in versions]
            c.bad("P230 none fits, yet a run was free", member["pick"], free, t)
    elif not (said["problem"] == "unknown_pool" and None in possible.get(said["pool"], ()) or said["problem"] == "rows_too_short"
              and all(any(rows and max(map(len, rows)) < count for rows in versions) for versions in possible.values())):
        c.bad("P231 a pool is wrongly called unusable", member["pick"], possible, t)


def judge_choices(c: Any, pools: Pools, facts: collections.Counter) -> None:
    """A pick that had the pool to itself must get the run that was first at some position of its call."""
    members = {member["key"]: member for member in picks_of(c.by) if member["pick"]["pools"] == [LONE]}
    sends = sorted((t for key in members for t in c.tries[key] if not (t["res"][0]["o"] in ANSWERS and t["res"][0].get("dup"))), key=lambda t: t["t0"])
    busy_until, rows = 0, pools.versions[LONE][-1]["rows"]
    for t, following in itertools.pairwise([*sends, {"t0": math.inf}]):
        said, member = t["res"][0], members[t["id"]]
        if said["o"] == "ok" and busy_until < t["t0"] and t["t1"] < following["t0"]:
            facts["lonePicks"] += 1
            since, until = c.seen.before(t["t0"]), said["first"] - 1
            moves = (c.postings.get(seat, []) for row in rows for seat in row)
            heads = {since, *(p for ps in moves for p in ps[bisect.bisect_right(ps, since):bisect.bisect_right(ps, until)])}
            firsts = [pools.first_free(rows, member["pick"]["count"], head) for head in sorted(heads)]
            if member["seats"] not in firsts:
                c.bad("P232 a pick passed over the first free run", member["seats"], firsts, t)
        busy_until = max(busy_until, t["t1"] + LINGERS * (said["o"] == "unknown"))


def judge(c: Any) -> None:
    pools, facts = Pools(c), collections.Counter()
    for member in picks_of(c.by):
        sends = c.tries[member["key"]]
        judge_seats(c, pools, member, sends)
        for t in sends:
            said = t["res"][0]
            if said.get("noneFits") or "problem" in said:
                judge_no(c, pools, member, sends, t)
            facts["picksResent"] += said["o"] == "ok" and said["dup"]
            facts["noneFits"] += bool(said.get("noneFits")) and not said["dup"]
            facts["unusablePools"] += "problem" in said and not said["dup"]
        facts["picks"] += member["key"] in c.placed
    judge_choices(c, pools, facts)
    for r in c.by["poolRead"]:
        if (r["st"] in (200, 404) and not ran_earlier_release(c.by, r)
                and r["rows"] not in [v["rows"] for v, _ in pools.during(r["name"], r["t0"], r["t1"])]):
            c.bad("P234 a fresh read gives another pool", r)
    if not (facts["picks"] and facts["picksResent"]):
        c.bad("the run proves nothing", "picks", facts)
    c.by["facts"].append(facts)
