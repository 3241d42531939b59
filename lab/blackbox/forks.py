"""Who carries on after a vouch (N1), the wait for the archive (N2), and the sizes of a cluster (N3)."""
import glob
import os
from asyncio import sleep

from histories import fenced, listening
from schedules import SMALL, schedule, vouch_if_asked


async def named(r, cluster, node):
    """The exit code of a command whose address list names a cluster."""
    return await r.command("read", "--limit", "1", "--connect", f"{cluster}@127.0.0.1:{node.grpc}")


@schedule(flags=SMALL, disks=True, archive=True, replicas=1, load=["--bulk", "1000"])
async def N1(r):
    """A bare majority returns from a power cut, and is vouched for. The replica, the archive, a backup and the other voters must carry on."""
    first = (await r.voters[0].status())["history"]
    await r.back_up(r.voters[0])
    for away_reboots in (False, True):
        a, _, cs = await r.roles()
        away, old = [a, *cs[1:]], (await a.status())["history"]
        back = r.others(*away)
        r.phase(f"the leader has a tail and {'reboots' if away_reboots else 'is killed'}, and the others lose power")
        r.cut(away)
        await sleep(0.3)
        await r.power_cut(*back, *away * away_reboots)
        await r.kill(*away)
        r.reset(r.all)
        r.mend()
        r.start(*back)
        with r.alone(r.all):
            await listening(r, *back)
            await sleep(4)
        await vouch_if_asked(r, back)
        await r.healthy()
        await fenced(r, old)
        r.phase("the voters that were away return")
        r.start(*away)
        await r.healthy()
        await r.back_up(back[0])
    if await named(r, first, r.voters[0]) or not await named(r, "0194a3c0-5b1e-4f0a-9d3c-7e2f6a81b4d5", r.voters[0]):
        r.broken("P164 an address list misses its cluster, or reaches another", first)
    for node in r.voters:
        for copy in glob.glob(f"{node.data}/cut/*.kept"):
            await r.command("salvage", copy, or_else="P161 a cut suffix cannot be salvaged")


@schedule(flags=SMALL, disks=True, archive=True, load=["--bulk", "1000"])
async def N2(r):
    """The archive's share is not mounted. Restarts and one reboot must not wait for it. A power cut must, until it is back or a vouch."""
    def unmount():
        os.rename(r.archive, r.archive + ".away")
        os.mkdir(r.archive)

    def mount():
        if os.listdir(r.archive):
            r.broken("P75 an archive was begun again unasked", os.listdir(r.archive))
        os.rename(r.archive, f"{r.archive}.{len(os.listdir(os.path.dirname(r.archive)))}")
        os.rename(r.archive + ".away", r.archive)

    await sleep(5)
    for ending in ("the archive returns", "a vouch"):
        _, _, cs = await r.roles()
        r.phase("all restart, and the archive is away")
        await r.kill(*r.voters)
        unmount()
        r.start(*r.voters)
        await r.expect_service("sealed voters without their archive")
        r.phase("one reboots, and the archive is away")
        await r.power_cut(cs[0])
        r.start(cs[0])
        await r.expect_service("a reboot without the archive")
        r.phase(f"all lose power, and the archive is away, until {ending}")
        await r.power_cut(*r.voters)
        r.reset(r.voters)
        r.start(*r.voters)
        with r.alone(r.voters):
            await listening(r, *r.voters)
            await sleep(13)
        said = [(await n.status()).get("waitingFor") or "" for n in r.voters]
        if not all("archive" in words for words in said):
            r.broken("P158 it waits for the archive, and does not say so", said)
        if ending == "a vouch":
            await vouch_if_asked(r, r.voters)
        mount()
        await r.healthy(calm=4)


@schedule(voters=(3,), spares=3)
async def N3(r):
    """Changes that would outgrow an old disk: a third voter is removed, a fifth is added beside a silent one, and a sixth."""
    async def refused(code, *words):
        answer = await r.command("member", *words, "--timeout", "40", via=via)
        voters = {m["id"] for m in (await via.status()).get("members", ()) if m["voter"]}
        if not answer or voters != {n.id for n in r.voters}:
            r.broken(code, f"{words} exits with {answer}, and leaves {sorted(voters)}")

    async def add(node):
        if await r.command("member", "add", node.id, f"127.0.0.1:{node.relay}", via=via):
            await r.give_up("member add failed")
        r.voters = [*r.voters, node]
        await r.healthy()

    via, _, (silent,) = await r.roles()
    fourth, fifth, sixth = r.spares
    r.start(*r.spares)
    await listening(r, *r.spares)
    await refused("P154 fewer than three voters", "remove", silent.id)
    await add(fourth)
    r.phase("a fifth is added while one of four is cut off", serves=True)
    r.cut([silent], r.all)
    await refused("P155 a fifth voter beside a silent one", "add", fifth.id, f"127.0.0.1:{fifth.relay}")
    r.mend()
    await r.healthy()
    await add(fifth)
    await refused("P154 a sixth voter", "add", sixth.id, f"127.0.0.1:{sixth.relay}")
    r.phase("the leader of five is replaced")
    old = await r.leader()
    if await r.command("member", "replace", old.id, sixth.id, f"127.0.0.1:{sixth.relay}", via=r.others(old)[0]):
        await r.give_up("member replace failed")
    r.voters = [*r.others(old), sixth]
    await r.healthy()
