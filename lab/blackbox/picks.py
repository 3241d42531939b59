"""Pools that change, buyers who pick from them, and rivals who name their seats. It only records; check_picks.py judges.

The seats and fans are those of the standing rules, and each pick is sent as any other append of the load."""
import asyncio
import itertools
from typing import Any

from checkout import later
from load import MINE, now, q

RULE = "one-a-seat"
SEAT = "k.rseat:p"
STANDING, DRIFTING, RESTLESS, LONE = "standing", "drifting", "restless", "lone"  # the pools. Only one buyer picks from the last.
FOLLOW_UPS_END_WITHIN = 30  # seconds


def rows_from(first: int, *lengths: int) -> list[list[str]]:
    ends = list(itertools.accumulate(lengths, initial=first))
    return [[f"{SEAT}{n}" for n in range(start, end)] for start, end in itertools.pairwise(ends)]


class Picks:
    def __init__(self, load: Any) -> None:
        self.load, self.rand = load, load.rand
        self.fixed = {STANDING: rows_from(0, 3, 9, 6, 12), LONE: rows_from(1000, 5, 2, 8, 70)}
        self.held: list[tuple[list[str], str, int]] = []  # seats, their fan, and the position of their hold
        self.changes: list[dict] = []

    async def begin(self) -> None:
        load = self.load
        await asyncio.gather(*(self.enact(name, 0, rows) for name, rows in self.fixed.items()))
        load.spawn(self.admin(DRIFTING, 4))
        load.spawn(self.admin(RESTLESS, 0.6))
        for _ in range(load.args.picks):
            load.spawn(load.repeat(self.rivals, 0.25))
        for errand, think in ((self.alone, 0.1), (self.by_name, 0.15), (self.release, 0.04)):
            load.spawn(load.repeat(errand, think))

    async def change(self, change: dict) -> bool:
        load, name, rows = self.load, change["name"], change["rows"]
        status, answer, call = await load.ask(load.pick(), f"/v1/pools/{name}", rows and {"rule": RULE, "rows": rows},
                                              method="PUT" if rows else "DELETE", key=f"{load.args.seed}-{name}-{change['v']}")
        load.note("pool", **change, position=answer.get("position") if status == 200 else None, **call)
        return status == 200

    async def enact(self, name: str, version: int, rows: list | None) -> None:
        """Each change of a pool is settled before the next, so its versions are in a known order."""
        change, end = {"name": name, "v": version, "rows": rows}, None
        while not await self.change(change):
            end = end or (None if self.load.running else now() + 60)
            if end and now() > end:
                return
            await asyncio.sleep(0.2)
        self.changes.append(change)

    def some_rows(self) -> list[list[str]]:
        """They overlap the standing pool, in another order, so that neighbours in one version are none in the next."""
        seats = [f"{SEAT}{n}" for n in self.rand.sample(range(15, 60), 24)]
        cuts = [0, *sorted(self.rand.sample(range(1, 24), self.rand.choice([2, 4, 16]))), 24]
        return [seats[start:end] for start, end in itertools.pairwise(cuts)]

    async def admin(self, name: str, seconds: float) -> None:
        load, rand = self.load, self.rand
        for version in itertools.count():
            await self.enact(name, version, self.some_rows() if rand.random() < 0.85 else None)
            if not load.running:
                return
            await asyncio.gather(self.buy([name]), self.look(name))
            if rand.random() < 0.3:  # a delayed copy of an old change
                await self.change(rand.choice(self.changes[-8:]))
            await asyncio.sleep(rand.random() * 2 * seconds)

    async def look(self, name: str) -> None:
        _, answer, call = await self.load.ask(self.rand.choice(self.load.nodes), f"/v1/pools/{name}")
        self.load.note("poolRead", name=name, rows=answer.get("rows"), **call)

    def fan(self) -> str:
        return f"k.rfan:p{int((now() - self.load.began) * 8) + self.rand.randrange(8)}"

    def request(self, pools: list[str]) -> dict:
        """A quarter of the holds release themselves. Nobody else releases those."""
        load, rand, fan = self.load, self.rand, self.fan()
        member = load.member([("Held", [fan])] + [("Note", [])] * (rand.random() < 0.3), [])
        member["events"][0]["perPicked"] = True
        member["pick"] = {"pools": pools, "count": rand.choice([1, 1, 2, 2, 3, 4, 6])}
        if rand.random() < 0.25:
            release = {"type": "Freed", "tags": [MINE, fan], "data": f"{later(member['key'])}#0|", "perPicked": True}
            member["followUp"] = {"afterMillis": rand.choice([1, 300, 1500]), "events": [release]}
        return load.request([member])

    def keep(self, request: dict, seats: list[str] | None = None) -> None:
        member, (result,) = request["members"][0], request.get("final", [{"o": "unknown"}])
        if result["o"] == "ok" and "followUp" not in member:
            self.held.append((seats or result.get("picked", []), member["events"][0]["tags"][-1], result["last"]))

    async def buy(self, pools: list[str]) -> None:
        request = self.request(pools)
        await self.load.submit(request)
        await self.load.insist_while_open(request)
        self.keep(request)

    async def rivals(self) -> None:
        pools = self.rand.choice([[STANDING], [STANDING], [DRIFTING, STANDING], [STANDING, RESTLESS], [RESTLESS, DRIFTING]])
        await asyncio.gather(*(self.buy(pools) for _ in range(self.rand.choice([1, 1, 2, 6]))))

    async def alone(self) -> None:
        """No copy races it, so the store has no cause to pass over a run."""
        await self.load.insist(request := self.request([LONE]))
        self.keep(request)

    async def by_name(self) -> None:
        seat = f"{SEAT}{self.rand.choice([self.rand.randrange(60), 1000 + self.rand.randrange(20)])}"
        await self.load.insist(request := self.load.request([self.load.member([("Held", [seat, self.fan()])], [])]))
        self.keep(request, [seat])

    async def release(self) -> None:
        """Gives back more the more is held, so that the pools are often just full."""
        load = self.load
        for _ in range(len(self.held) // 12):
            seats, fan, position = self.held.pop(self.rand.randrange(len(self.held)))
            member = load.member([("Freed", [seat, fan]) for seat in seats], [{"query": q(seat), "after": position} for seat in seats[:1]])
            load.spawn(load.insist(load.request([member])))

    async def finish(self) -> None:
        """Waits for the last releases, so that the log stands still."""
        end = now() + FOLLOW_UPS_END_WITHIN
        for http in self.load.http.values():
            while (await http.call("/v1/status"))[1].get("details", {}).get("followUps", {}).get("pending") and now() < end:
                await asyncio.sleep(0.2)
