"""The checkout, consumers, scoped tokens, small replicas and a promotion, under faults (E)."""
import math
import os
import pathlib
import shutil
import time
from asyncio import sleep

from checkout import TILL
from doors import secured
from histories import listening, until
from rig import shell
from schedules import COMPRESS, RL, SMALL, T1, TINY, X1, R, flip, schedule, strike
from upgrades import anchored, move, on_the_earlier_release

CHECKOUT = ["--checkout", "2"]
BUSY = ["--checkout", "6", "--buyers", "4", "--wide", "1", "--probe-gaps", "2"]
KEEP_LITTLE = ["--keep-local", "10s"]


def needs_the_checkout(r, *more):
    r.mark("needs", facts=["overdraftsDeclined", "inTime", "tooLate", "expired", "expiriesDropped", "appendContinues", "tickets", "staleReceipts", *more])


async def small_replica(r):
    r.replicas[-1].flags += KEEP_LITTLE


async def two_small_replicas(r):
    for node in r.replicas[-2:]:
        node.flags += KEEP_LITTLE


async def everything_on(r):
    """All nodes share one certificate, so that a node that is restored at the end has one too."""
    await secured(r)
    r.flags += r.voters[0].flags
    for node in r.all:
        node.flags = []
    _, said = await shell(r.kestrel, "token", "add", "till", "append", *TILL, "--tokens", f"{r.dir}/secrets/tokens")
    pathlib.Path(f"{r.dir}/secrets/till.token").write_text(next(line for line in said.splitlines() if line and " " not in line))
    await small_replica(r)


async def note_small_replicas(r):
    """The most that one process has fetched of the log that it had dropped."""
    for node in r.replicas:
        local = (await node.status()).get("details", {}).get("localLog", {})
        r.facts["fetchedKiB"] = max(r.facts.get("fetchedKiB", 0), (local.get("archiveBytes", 0) + local.get("peerBytes", 0)) >> 10)


@schedule(replicas=1, flags=SMALL + COMPRESS, disks=True, archive=True, prepare=everything_on, load=BUSY)
async def E1(r):
    """Everything at once, under random faults and then power loss everywhere."""
    needs_the_checkout(r, "forbidden", "scopedWrites", "fetchedKiB")
    for turn in (R, X1):
        await turn(r)
        await note_small_replicas(r)


@schedule(flags=SMALL, load=[*BUSY, "--rush", "240"])
async def E2(r):
    """Leaders are chased out while expiries fall due and receipts are out. The rush has the leader trust the followers' sums."""
    needs_the_checkout(r, "onTrust")
    await RL(r)


@schedule(voters=(3,), replicas=3, flags=["--fan-out", "1", *TINY], prepare=two_small_replicas, load=[*CHECKOUT, "--buyers", "4", "--probe-gaps", "2"])
async def E3(r):
    """T1's faults on a chain with two small replicas and no archive. Then their waypoints rot, and they lose their indexes."""
    needs_the_checkout(r, "fetchedKiB")
    await sleep(20)
    await T1(r)
    await note_small_replicas(r)
    for node in r.replicas[-2:]:
        r.phase(f"the waypoints of {node} rot", serves=True)
        flip(r, node, "log/waypoints")
        await sleep(5)
        await r.kill(node)
        shutil.rmtree(f"{node.data}/index")
        r.start(node)
        await r.healthy(calm=4)


async def stall_until_level(r, replica):
    """Stalls the voters' disks under load, until this replica has all that was committed. So the promotion must lose nothing."""
    for _ in range(10):
        for node in r.voters:
            r.disk(node, 6000)
        await sleep(2)
        applied = [(await n.status()).get("details", {}).get("appliedIndex", math.inf) for n in r.voters]
        if (await replica.status()).get("details", {}).get("durableIndex", 0) >= max(applied):
            return
        for node in r.voters:
            r.disk(node)
        await r.healthy(calm=6)
    r.mark("bug", what=f"{replica} was never level with the voters")


@schedule(voters=(3,), replicas=3, flags=SMALL + COMPRESS, disks=True, archive=True, prepare=small_replica, load=BUSY)
async def E4(r):
    """The voters lose power for good. Of the replicas, one is level, one is behind, and one is small and behind. Their promotion is interrupted."""
    needs_the_checkout(r, "pendingAtPromotion")
    behind, level, small = new = r.replicas

    async def has_dropped():
        return (await small.status()).get("details", {}).get("localLog", {}).get("firstPosition", 0) > 1
    await until(r, "the small replica drops a segment", has_dropped, 120)
    r.phase("two replicas fall behind")
    lost_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    await r.power_cut(behind, small)
    await r.healthy(calm=5)
    r.phase("the first region is lost")
    await stall_until_level(r, level)
    r.facts["pendingAtPromotion"] = (await level.status())["details"]["followUps"]["pending"]
    await r.power_cut(*r.voters)
    await r.kill(level)
    for node in new:
        words = ["promote", "--data", node.data, "--old-voters-stopped", "--lost-at", lost_at, "--keep-rules", *["--archive", r.archive] * (node is small)]
        await shell("timeout", "-s", "KILL", r.rand.uniform(0.4, 1.5), r.kestrel, *words)
        await r.command(*words, or_else="P194 promote fails")
    await r.power_cut(*new)
    r.voters, r.replicas, r.archive = new, [], r.archive + "-2"
    os.makedirs(r.archive)
    for node in new:
        node.replica, node.flags = False, []
    r.start(*new)
    await listening(r, *new)
    await r.command("init", via=behind, or_else="P194 init fails after a promotion")
    await r.healthy(calm=0)
    r.mark("accepted", history=(await behind.status())["history"], promoted=True)
    await sleep(8)
    for how in ("killed", "cut off"):
        r.phase(f"the new leader is {how}", serves=True)
        await strike(r, await r.leader(), how)
        await r.healthy(calm=3)


@schedule(replicas=1, flags=SMALL + COMPRESS, archive=True, prepare=on_the_earlier_release, load=[*CHECKOUT, "--buyers", "8", "--probe-gaps", "2"])
async def E5(r):
    """One rolling upgrade, in which the replica becomes small. The checkout runs throughout."""
    needs_the_checkout(r)
    for node in r.replicas + r.rand.sample(r.voters, len(r.voters)):
        await move(r, node, r.kestrel, KEEP_LITTLE * node.replica)
    await anchored(r)
    for how in ("frozen", "killed", "cut off"):
        await sleep(8)
        r.phase(f"upgraded, and the leader is {how}", serves=True)
        await strike(r, await r.leader(), how)
        await r.healthy()
    await note_small_replicas(r)
