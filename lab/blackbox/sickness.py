"""Voters that are alive but slow (V), and their part of the check (P227)."""
import asyncio
import math
import signal
from typing import Any

from load import now
from rig import Node, Rig
from schedules import schedule

WITHIN = 5  # seconds
LASTS = 12  # seconds
PARTS = ("link", "disk", "processor")


async def afflict(r: Rig, node: Node, part: str) -> None:
    """Until it is cancelled. Each wait is far above the others', and far below an election timeout."""
    try:
        if part == "link":
            r.delay.update({way: 0.1 for other in r.others(node) for way in ((node, other), (other, node))})
        elif part == "disk":
            r.disk(node, 200)
        while True:
            if part == "processor":
                node.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(0.15)
            node.process.send_signal(signal.SIGCONT)
            await asyncio.sleep(0.05)
    finally:
        node.process.send_signal(signal.SIGCONT)
        r.delay.clear()
        r.disk(node)


async def watch(r: Rig, nodes: list[Node], seconds: float) -> None:
    """Records whom these voters take for the leader, and whom they call slow."""
    end = now() + seconds
    while now() < end:
        for node, status in zip(nodes, await asyncio.gather(*(node.status() for node in nodes)), strict=True):
            if status:
                slow = [[each["id"], each["part"]] for each in status.get("details", {}).get("slowVoters", ())]
                r.mark("opinion", n=node.id, leader=status.get("leader"), term=status.get("term"), slow=slow)
        await asyncio.sleep(0.1)


@schedule(load=["--buyers", "8", "--wide", "1", "--probe-gaps", "2"])
async def V1(r: Rig) -> None:
    """A slow link, disk and processor, on the leader and on a follower. In between, the healthy leader must stay."""
    await asyncio.sleep(15)
    for part, leads in r.rand.sample([(part, leads) for part in PARTS for leads in (True, False)], 2 * len(PARTS)):
        a, bs, _ = await r.roles()
        victim, t0 = a if leads else bs[0], now()
        r.phase(f"the {'leader' if leads else 'follower'} {victim} has a slow {part}", serves=True)
        sickness = asyncio.create_task(afflict(r, victim, part))
        await watch(r, r.others(victim), LASTS)
        r.mark("sick", n=victim.id, part=part, leader=a.id, t0=t0)
        sickness.cancel()
        await r.healthy(calm=2)
        r.phase("all are well", serves=True)
        t0 = now()
        await watch(r, r.voters, LASTS)
        r.mark("well", t0=t0)


def judge(by: dict[str, Any]) -> list[str]:
    """What was too slow."""
    def opinions(m: dict) -> list[dict]:
        return [o for o in by["opinion"] if m["t0"] < o["t"] <= m["t"]]

    missed = []
    for m in by["sick"]:
        took = {"was named": min((o["t"] - m["t0"] for o in opinions(m) if [m["n"], m["part"]] in o["slow"]), default=math.inf)}
        if m["leader"] == m["n"]:
            others_lead = [o["t"] for o in opinions(m) if o["leader"] not in (None, "", m["n"])]
            still_leads = max((o["t"] for o in opinions(m) if o["leader"] == m["n"]), default=0)
            took["lost the lead"] = min((t - m["t0"] for t in others_lead if t > still_leads), default=math.inf)
        elif len({o["term"] for o in opinions(m)}) > 1:
            missed.append(f"P227 a healthy leader lost its office beside a follower with a slow {m['part']}")
        said = f"{m['n']}, with a slow {m['part']}, " + " and ".join(f"{what} after {seconds:.1f} s" for what, seconds in took.items())
        if max(took.values()) > WITHIN:
            missed.append(f"P227 {said}")
        else:
            by["note"].append({"what": said})
    return missed + ["P227 a healthy leader lost its office" for m in by["well"] if len({o["term"] for o in opinions(m)}) > 1]
