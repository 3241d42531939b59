"""Followers whose findings the leader takes on trust, and the filter and summaries behind those findings (B)."""
import glob
import os
import re
import shutil
import urllib.request
from asyncio import sleep, to_thread

from rig import Node, Rig
from schedules import FAULTS, flip, schedule, strike

RUSH = ["--rush", "480", "--buyers", "8"]
FLUSHING = ["--segment-mib", "1", "--index-memory-mib", "1"]


def needs_the_rush(r):
    """The run proves nothing unless findings were trusted, indexes flushed, and newest matches and compressed blocks were read."""
    r.mark("needs", facts=["onTrust", "summaryFiles", "newestReads", "fromBlocks"], least=100)


async def hand_over(leader, successor):
    await leader.http.call("/v1/admin/transfer-leader?timeoutMillis=300", {"id": successor.id}, 0.5)


@schedule(flags=FLUSHING, load=RUSH)
async def B1(r):
    """One fault at a time on a follower. Commits through the others must go on."""
    needs_the_rush(r)
    await sleep(4)
    for how in r.rand.sample(FAULTS, len(FAULTS)):
        _, _, cs = await r.roles()
        r.phase(f"follower {how}", serves=True)
        await strike(r, cs[0], how, 3)
        await r.healthy(calm=2)


@schedule(flags=FLUSHING, load=RUSH)
async def B2(r):
    """Stale findings: a front hears late, or its bundles are held back, while rules and leaders change."""
    needs_the_rush(r)
    await sleep(4)
    for seconds in (0.1, 0.3, 0.8, 1.6) * 2:
        a, _, cs = await r.roles()
        r.phase(f"followers hear {seconds} s late", serves=True)
        r.delay.update({(a, n): seconds for n in cs})
        await sleep(3)
        r.mend()
        await r.healthy(calm=1)

        a, bs, cs = await r.roles()
        r.phase("bundles arrive after the leader has left and returned")
        r.cut(cs, [a], both=False)
        await sleep(0.1)
        await hand_over(a, bs[0])
        await sleep(seconds)
        await hand_over(bs[0], a)
        await sleep(0.1)
        r.mend()
        await r.healthy(calm=1)

        a, _, cs = await r.roles()
        r.phase("the answers to bundles are lost")
        r.cut([a], cs, both=False)
        await sleep(seconds)
        r.reset(cs)
        r.mend()
        await r.healthy(calm=1)

        a, _, _ = await r.roles()
        r.phase("the leader wakes to old bundles")
        await strike(r, a, "frozen", seconds)
        await r.healthy(calm=1)


def derived_files(folder):
    return [path for pattern in ("*.tags", "keys/*") for path in glob.glob(f"{folder}/index/{pattern}") if os.path.isfile(path)]


def take_derived_files(node, folder):
    for path in derived_files(node.data):
        os.remove(path)
    for path in derived_files(folder):
        shutil.copy(path, f"{node.data}/{os.path.relpath(path, folder)}")


@schedule(flags=FLUSHING, load=RUSH)
async def B3(r):
    """Only the filter of keys and the tag summaries are damaged, lost, old or another voter's. That voter resolves appends, and then leads."""
    needs_the_rush(r)
    await sleep(10)
    for how in r.rand.sample(["rot while it runs", "rot", "are partly lost", "are old", "are another voter's"], 5):
        _, bs, cs = await r.roles()
        victim = cs[0]
        r.phase(f"the filter and summaries of {victim} {how}")
        source = {"are old": victim, "are another voter's": bs[0]}.get(how)
        if source:
            await r.snapshot(source)
            await sleep(3 * (source is victim))
        if how != "rot while it runs":
            await r.kill(victim)
        if source:
            take_derived_files(victim, source.data + ".copy")
        elif how == "are partly lost":
            for path in sorted(derived_files(victim.data))[::2]:
                os.remove(path)
        else:
            flip(r, victim, "index/*.tags", 99)
            flip(r, victim, "index/keys/*", 4)
        if not victim.process:
            r.start(victim)
        await r.healthy(calm=3)
        await r.command("member", "transfer-leader", victim.id, via=victim)
        await r.healthy(calm=2)


@schedule(flags=FLUSHING, load=RUSH, disks=True)
async def B4(r):
    """A follower, the leader and then all lose power while their indexes flush. Each is trusted again as soon as it is ready."""
    needs_the_rush(r)
    await sleep(6)
    for who in ("followers", "the leader", "all") * 2:
        a, _, cs = await r.roles()
        dark = {"followers": cs, "the leader": [a, *cs[1:]], "all": r.voters}[who]
        r.phase(f"power is lost: {who}")
        await r.power_cut(*dark)
        r.start(*dark)
        await r.healthy(calm=4)


def crowd_waits(node: Node) -> int:
    with urllib.request.urlopen(f"http://127.0.0.1:{node.http.port}/metrics", timeout=10) as answer:
        return sum(int(float(n)) for n in re.findall(r"^kestrel_crowd_waits_total\S* (\S+)", answer.read().decode(), re.MULTILINE))


@schedule(flags=FLUSHING, load=["--crowd", "2000", "--buyers", "4", "--wide", "1", "--probe-gaps", "2"])
async def B5(r: Rig) -> None:
    """Crowds wait behind their tags, while every fault strikes the leader or a follower."""
    r.mark("needs", facts=["crowdWaits"], least=100)
    await sleep(4)
    for turn, how in enumerate(r.rand.sample(FAULTS, len(FAULTS))):
        a, _, cs = await r.roles()
        r.facts["crowdWaits"] = max(r.facts.get("crowdWaits", 0), sum([await to_thread(crowd_waits, n) for n in r.voters]))
        r.phase(f"{'a follower' if turn % 3 == 2 else 'the leader'} {how}", serves=True)
        await strike(r, cs[0] if turn % 3 == 2 else a, how, 3)
        await r.healthy(calm=3)
