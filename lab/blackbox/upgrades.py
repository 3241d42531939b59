"""Two releases side by side (U). Every cluster is founded by the earlier one, and the whole record is judged as ever."""
import signal
from asyncio import sleep
from histories import until
from schedules import COMPRESS, SMALL, schedule, strike

HELD = ["--max-entry-format", "5"]  # the newest format of e82adefd


async def on_the_earlier_release(r):
    for node in r.all:
        node.kestrel, node.flags = r.previous, HELD


async def move(r, node, kestrel, flags):
    """A restart on another release. It may be a crash, a reboot, or a start that is itself killed."""
    how = r.rand.choice(["stopped", "stopped", "killed", "rebooted", "killed twice"])
    r.phase(f"{node} is {how}, and goes {'back' if kestrel == r.previous else 'forward'}")
    await r.kill(node, how=signal.SIGTERM if how == "stopped" else signal.SIGKILL)
    how == "rebooted" and r.unseal(node)
    node.kestrel, node.flags = kestrel, flags
    r.start(node)
    if how == "killed twice":
        while r.rand.random() < 0.99 and not await node.status():
            await sleep(0.02)
        await r.kill(node)
        r.start(node)
    await r.healthy(calm=0.5)


async def anchored(r):
    async def all_are():
        details = [(await n.status()).get("details", {}) for n in r.voters]
        return all(d.get("entryFormat") == 6 and d.get("healing", {}).get("anchored") for d in details)
    await until(r, "the format moves, and the earlier log is anchored", all_are, 90)


@schedule(flags=SMALL + COMPRESS, load=["--bulk", "1000"], archive=True, replicas=1, prepare=on_the_earlier_release)
async def U1(r):
    """A trial upgrade, the way back, and the upgrade for good. The leader is killed while the releases are mixed."""
    await r.back_up(r.voters[0])
    for kestrel, flags in ((r.kestrel, HELD), (r.previous, HELD), (r.kestrel, [])):
        order = r.rand.sample(r.voters, len(r.voters))
        for node in order + r.replicas if kestrel == r.previous else r.replicas + order:
            await move(r, node, kestrel, flags)
            if node in order[:-1]:
                await r.command("member", "transfer-leader", r.rand.choice([node, order[-1]]).id, via=node)
                a, bs, cs = await r.roles()
                r.phase(f"mixed releases, and the leader {a} is killed")
                await strike(r, a, "killed", 1.5)
                await r.healthy(calm=0.5)
    await anchored(r)


@schedule(flags=SMALL + COMPRESS, load=["--bulk", "2000"], archive=True, replicas=1, disks=True, prepare=on_the_earlier_release)
async def U2(r):
    """Bad days in the middle of a trial upgrade: each release refills the other, and power is lost everywhere."""
    await sleep(15)
    new = r.rand.sample(r.voters, r.minority + r.rand.randrange(2))
    for node in r.replicas + new:
        await move(r, node, r.kestrel, HELD)
    for leading, spoilt in ((new, r.others(*new)), (r.others(*new), new)):
        for spoil in (r.wipe, r.roll_back):
            leader, victim = r.rand.choice(leading), r.rand.choice(spoilt)
            await r.command("member", "transfer-leader", leader.id, via=leader)
            r.phase(f"{spoil.__name__} of {victim}, under {leader}, which is {'new' if leader in new else 'old'}")
            spoil == r.roll_back and await r.snapshot(victim)
            await sleep(2)
            await r.kill(victim)
            spoil(victim), r.start(victim)
            await r.healthy()
        r.phase("mixed releases lose power")
        await r.power_cut(*r.all)
        r.start(*r.all)
        await r.healthy()
    for node in new + r.replicas:
        await move(r, node, r.previous, HELD)
    for node in r.replicas + r.voters:
        await move(r, node, r.kestrel, [])
    await anchored(r)
