"""Steps of the nodes' wall clocks (W). The shim shifts what each process reads, and the machine's own clock is left alone."""
import pathlib
import struct
import time
from asyncio import sleep

from features import BUSY, needs_the_checkout
from rig import Node, Rig
from schedules import schedule, strike
from wire import millis


async def with_clocks(r: Rig) -> None:
    for node in r.all:
        pathlib.Path(f"{r.dir}/{node.id}.clock").write_bytes(bytes(8))


def set_clocks(r: Rig, nodes: list[Node], ahead: int) -> None:
    r.phase(f"the clocks of {nodes} are {ahead} s ahead")
    r.mark("stepped", ahead=ahead)
    for node in nodes:
        with open(f"{r.dir}/{node.id}.clock", "r+b") as file:
            file.write(struct.pack("q", ahead))


async def note_the_lead(r: Rig) -> None:
    """How far the log's time is ahead of ours, which shows that the steps reach the nodes."""
    _, answer = await r.voters[0].http.call("/v1/read", {"limit": 1, "backwards": True})
    for event in answer.get("events", ()):
        r.facts["logAheadSeconds"] = max(r.facts.get("logAheadSeconds", 0), round(millis(event["timestamp"]) / 1000 - time.time()))


@schedule(prepare=with_clocks, load=BUSY)
async def W1(r: Rig) -> None:
    """Clocks step forward and back under pending holds: the leader's, all by little, all by an hour that is confirmed, and all during an outage."""
    needs_the_checkout(r, "logAheadSeconds")
    await sleep(8)
    for nodes, ahead in (([await r.leader()], 3600), (r.voters, 0), (r.voters, 25), (r.voters, 0), (r.voters, 3600)):
        set_clocks(r, nodes, ahead)
        await sleep(4)
        await note_the_lead(r)
    await r.command("confirm-clock", via=r.voters[0], or_else="P196 confirm-clock fails")
    await strike(r, await r.leader(), "killed", 2)
    await r.healthy()
    await note_the_lead(r)
    await r.kill(*r.voters)
    set_clocks(r, r.voters, 7200)
    r.unseal(*r.voters)
    r.start(*r.voters)
    await r.healthy(calm=4)
    await note_the_lead(r)
    set_clocks(r, r.voters, 0)
    await strike(r, await r.leader(), "frozen", 2)
    await r.healthy(calm=4)
