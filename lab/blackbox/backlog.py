"""Costly conditions that gather on a long log while commits pause (C4). This is the case that first showed H1.

The checker holds only the load's own events. The ballast, and the conditions that count it exactly, are judged here."""
import asyncio, itertools
from asyncio import create_task, sleep
from load import now
from schedules import COMPRESS, copying, schedule

APPENDS, SIZE = 1200, 5000
EVENTS = [{"type": "Ballast", "tags": [f"ballast:{i % 2}"]} for i in range(SIZE)]
BOTH = {"items": [{"tags": ["ballast:0"]}, {"tags": ["ballast:1"]}]}
SETTLE_WITHIN = 60  # seconds after the load, as for the load's own calls


async def answered(r, path, body, nodes=None):
    """Sends a call until its answer is final."""
    while True:
        status, answer = await r.rand.choice(nodes or r.voters).http.call(f"/v1/{path}?timeoutMillis=2000", body)
        if status > 0 and status not in (503, 504):
            return answer
        await sleep(r.rand.random() * 0.4)


def ballast(i):
    return {"events": EVENTS, "key": f"ballast-{i}"}


async def exact(r, firsts, key):
    """Two clauses that tolerate just as many events as match, or the second one fewer. Returns the events that it must have added."""
    afters = [r.rand.choice([0, r.rand.randrange(max(firsts)), max(firsts) - r.rand.randrange(200_000)]) for _ in range(2)]
    clauses = [{"query": BOTH, "after": after, "tolerate": sum(min(SIZE, max(0, first + SIZE - 1 - after)) for first in firsts)} for after in afters]
    holds, t0 = r.rand.random() < 0.5, now()
    clauses[1]["tolerate"] -= not holds
    answer = await answered(r, "append", {"key": key, "condition": clauses, "events": [{"type": "Exact", "tags": ["exact"], "data": key}]})
    r.mark("exact", key=key, condition=clauses, holds=holds, answer=answer, t0=t0)
    r.facts["exactSlowest"] = max(r.facts.get("exactSlowest", 0), round(now() - t0))
    if holds and "first" in answer:
        return [(answer["first"], key)]
    position = answer.get("position", 0)
    if holds or answer.get("error") != "conflict" or answer["clause"] != 1 or position <= afters[1] or not any(0 <= position - f < SIZE for f in firsts):
        r.broken("P8/P10 a costly condition was miscounted", [key, clauses, answer])
    return []


async def holds_the_ballast(r, node, firsts):
    for i, first in enumerate(firsts):
        status, found = await node.http.call(f"/v1/lookup?key=ballast-{i}")
        if [found.get("first"), found.get("last")] != [first, first + SIZE - 1]:
            return r.broken("P4/P5 ballast was lost or moved", [node.id, i, first, status, found])
    for tag in ("ballast:0", "ballast:1"):
        answer = await answered(r, "count", {"query": {"items": [{"tags": [tag]}]}}, [node])
        answer.get("count") == APPENDS * SIZE // 2 or r.broken("P15 ballast is miscounted", [node.id, tag, answer])


@schedule(voters=(5,), flags=["--segment-mib", "4", *COMPRESS], archive=True,
          load=["--foreign", "--ballast", str(APPENDS * SIZE), "--buyers", "4", "--think", "0.2"])
async def C4(r):
    """Six million events. Three times a minority is wiped, and the leader is killed for 10 s during their copies."""
    firsts, calls = [(await answered(r, "append", ballast(i)))["first"] for i in range(APPENDS)], []

    async def keep_asking():
        for i in itertools.count():
            calls.append(create_task(exact(r, firsts, f"exact-{i}")))
            await sleep(3)
    asking = create_task(keep_asking())
    try:
        r.phase("costly appends, and no fault")
        await sleep(10)
        for _ in range(3):
            a, bs, cs = await r.roles()
            r.phase("a minority is wiped, and the leader dies during their copies")
            await r.kill(*cs)
            r.wipe(*cs), r.start(*cs)
            r.rate.update({n: 2e6 for n in cs})
            await asyncio.gather(*(copying(r, n) for n in cs))
            await r.kill(a := await r.leader() or a)
            r.mend()
            await sleep(10)
            r.start(a)
            await r.healthy(calm=5)
    finally:
        asking.cancel()
    r.facts.get("faultsInCopies") or r.mark("bug", what="no node copied files")
    r.load.terminate()
    settled, unsettled = await asyncio.wait(calls, timeout=SETTLE_WITHIN)
    for call in unsettled:
        call.cancel(), r.broken("P22 never settled", f"exact-{calls.index(call)}")
    await r.finish()
    r.facts["exactSettled"], added = len(settled), sorted(event for call in settled for event in call.result())
    for node in r.voters:
        await holds_the_ballast(r, node, firsts)
        events = (await answered(r, "read", {"query": {"items": [{"tags": ["exact"]}]}}, [node]))["events"]
        if not unsettled and [(e["position"], e["data"]) for e in events] != added:
            r.broken("P4/P5 the costly appends differ from their answers", [node.id, added, events])
