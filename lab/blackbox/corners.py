"""Narrow cases: half-sick leaders, laggards and a log's side files (G), restarts at an accepted loss (M3), a removed voter (O6), the archive's lag (A4)."""
import os, shutil, signal
from asyncio import create_task, sleep
from contextlib import suppress
from histories import all_on_the_earlier_release, exchange, fenced, grow, lead, listening, until
from load import now
from rig import shell
from schedules import SMALL, schedule, vouch_if_asked
from wire import millis


@schedule()
async def G1(r):
    """The leader cannot be called, or no large packet reaches it, while its own calls work. Each is mended just before the next falls sick."""
    await sleep(4)
    ailments = [("cannot be called", r.uncallable), ("gets no large packets", r.narrow)]
    for what, sick in ailments * 2 + ailments[1:] * 3:
        a, bs, cs = await r.roles()
        r.phase(f"the leader {what}", serves=True)
        sick.add(a)
        with r.serving(bs + cs, f"{a} {what}"):
            await sleep(5)
        await r.expect_service(f"the leader {what}", 10, bs + cs)
        r.mend()
        await r.healthy(calm=1)
    for what, sick in ailments:
        a, bs, cs = await r.roles()
        r.phase(f"a follower {what}", serves=True)
        term = (await a.status()).get("term")
        sick.add(cs[0])
        await sleep(5)
        if (await a.status()).get("term") != term:
            r.broken("P66 one sick follower unseated the leader", await r.states())
        r.mend()
        await r.healthy()


@schedule(voters=(3,), spares=2)
async def G2(r, empty=False):
    """All reboot, and a founder comes back on its first disk and a slow link. It knows only the founders, and a voter that was added has the longest log."""
    founders, laggard = list(r.voters), r.voters[0]
    await r.snapshot(laggard)
    os.rename(laggard.data + ".copy", laggard.data + ".small")
    await sleep(20)
    for old, added in zip(founders[1:], r.spares):
        r.phase(f"{added} replaces {old}")
        r.start(added)
        await listening(r, added)
        if await r.command("member", "replace", old.id, added.id, f"127.0.0.1:{added.relay}", via=laggard):
            await r.give_up("member replace failed")
        r.voters = [*r.others(old), added]
        await r.kill(old)
        await lead(r, added)
        await r.healthy()
        r.phase("all reboot, and a founder has next to nothing")
        r.cut([added])
        await sleep(0.3)
        await r.kill(*r.voters)
        shutil.copytree(laggard.data + ".small", laggard.data + ".copy")
        r.reset(r.all), r.mend(), r.unseal(*r.voters), r.roll_back(laggard)
        empty and r.wipe(laggard)
        laggard.voters, r.rate[laggard] = founders, 2e4
        r.start(*r.voters)
        empty and await vouch_if_asked(r, r.others(laggard))
        await r.expect_service("a founder far behind, under a leader that was added", nodes=r.others(laggard))
        r.note(f"{await r.leader(seconds=1)} leads; refilled {(await laggard.status()).get('head')} of {(await added.status()).get('head')}")
        r.mend()
        await r.healthy()


@schedule(voters=(3,), spares=2)
async def G4(r):
    """The same with an empty founder. That takes a vouch, and commits must then not wait for it."""
    await G2(r, empty=True)


SIDE_FILES = ("log/outline", "log/synced", "synced")


def side_files(node):
    return {name: open(path, "rb").read() for name in SIDE_FILES if os.path.exists(path := f"{node.data}/{name}")}


def put_back(node, files):
    """Those that are not given are deleted."""
    for name in SIDE_FILES:
        with suppress(FileNotFoundError):
            os.remove(f"{node.data}/{name}")
        if name in files:
            with open(f"{node.data}/{name}", "wb") as file:
                file.write(files[name])


@schedule(flags=SMALL, disks=True)
async def G3(r):
    """The files that describe a log are deleted, or are stale: the old leader's tell of a tail that has since been replaced. Power is then lost."""
    cases = [(how, who) for how in ("deleted", "stale") for who in ("running", "stopped", "all")]
    for how, who in r.rand.sample(cases, len(cases)):
        a, bs, cs = await r.roles()
        r.phase(f"side files {how}: {who}")
        r.cut([a])
        await sleep(0.5)
        kept = {n: side_files(n) for n in (r.voters if who == "all" else [a])}
        len(kept[a]) == len(SIDE_FILES) or r.mark("bug", what=f"{a} has only {list(kept[a])}")
        await r.healthy(bs + cs, calm=0)
        r.reset([a]), r.mend()
        await r.healthy(calm=2)
        who == "running" or await r.kill(*kept)
        for node, files in kept.items():
            put_back(node, files if how == "stale" else {})
        who == "running" or r.start(*kept)
        await r.healthy(calm=0)
        await lead(r, a)
        await r.healthy(calm=2)
        if who != "stopped":
            await r.power_cut(*kept)
            r.start(*kept)
            await r.healthy(calm=0)
        await r.command("verify", via=a)  # it may report what it repairs; the last one must pass


@schedule(voters=(3,), flags=SMALL)
async def M3(r):
    """Processes are killed as soon as one has begun the new history. They must go on with no second word, and without the third voter."""
    for who in ("the emptied voter", "the survivor", "both"):
        survivor, (emptied,), (away,) = await r.roles()
        old = (await survivor.status())["history"]
        r.phase(f"a loss is accepted, and then a restart of {who}")
        r.cut([away])
        await sleep(0.3)
        await r.kill(*r.voters)
        r.reset(r.voters), r.mend(), r.wipe(emptied), r.unseal(survivor), r.start(survivor, emptied)
        await listening(r, survivor, emptied)
        await sleep(3)
        r.delay.update({(survivor, emptied): 0.05, (emptied, survivor): 0.05})  # so that they do not enter together
        await r.command("member", "vouch", via=survivor, or_else="P106 a voter with its disk cannot be vouched for")
        # The command watches its node until its timeout, and must have ended before that node is started again.
        word, end = create_task(r.command("member", "vouch", "--accept-loss", "--timeout", "8", via=emptied)), now() + 60
        while not (entered := {n: h for n in (survivor, emptied) if (h := (await n.status()).get("history")) not in (old, None)}):
            if now() > end:
                await r.give_up("no new history")
            await sleep(0.002)
        await r.kill(*(victims := {"the emptied voter": [emptied], "the survivor": [survivor]}.get(who, [survivor, emptied])))
        r.mark("accepted", history=next(iter(entered.values())))
        r.note(f"{list(entered)} had entered, and {victims} died")
        await word
        r.reset(r.voters), r.mend(), r.start(*victims)
        await r.healthy([survivor, emptied])
        r.start(away)
        await r.healthy(calm=3)
        await fenced(r, old)


async def remove(r, node):
    r.phase(f"{node} is removed")
    if await r.command("member", "remove", node.id, via=r.others(node)[0]):
        await r.give_up("member remove failed")
    r.voters = r.others(node)
    await r.healthy()


@schedule(voters=(3,), spares=2, prepare=all_on_the_earlier_release)
async def O6(r):
    """Under the earlier release, two voters become one, and then three. The one that stayed goes back to when there were two, beside the removed one, which kept its disk."""
    stayed, removed, third = r.rand.sample(r.voters, 3)
    await remove(r, third)
    await r.kill(third)
    pair = removed.voters = r.voters
    await r.snapshot(stayed)
    os.rename(stayed.data + ".copy", stayed.data + ".small")
    await remove(r, removed)
    await grow(r)
    removed.kestrel = r.kestrel
    for turn, (sealed, old_line) in enumerate([(False, True), *r.rand.sample([(True, True), (False, False)], 2)]):
        await lead(r, r.others(stayed)[0])
        await r.healthy()
        r.phase(f"a disk of two voters, {'sealed' if sealed else 'rebooted'}, with its {'old' if old_line else 'new'} command line")
        r.cut(pair, r.others(stayed))
        await sleep(2)
        await r.kill(*(restarted := pair if turn else [stayed]))  # at first, the removed process has never stopped
        shutil.copytree(stayed.data + ".small", stayed.data + ".copy")
        exchange(stayed, ".copy")
        sealed or r.unseal(stayed)
        stayed.voters = pair if old_line else None
        r.reset(pair), r.start(*restarted)
        with r.alone(pair):
            await listening(r, *pair)
            await sleep(10)
        r.note(f"it says: {(await stayed.status()).get('waitingFor')}")
        stayed.voters = None
        r.mend()
        await r.healthy()
    await r.kill(removed, how=signal.SIGTERM)


@schedule(flags=SMALL, archive=True, archive_ms=5000, load=["--bulk", "1000"])
async def A4(r):
    """The follower that uploads gets its entries slowly, or not at all, and then every voter dies. What the archive holds then is restored."""
    async def uploaders():
        return [n for n in r.voters if (s := await n.status()).get("role") != "leader" and s.get("details", {}).get("archive", {}).get("uploads")]
    lost = []
    for how, rate in (("slow", 2e4), ("a little slow", 2e5), ("frozen", None), ("well", None)):
        await r.healthy(calm=4)
        while not (found := await uploaders()):
            await until(r, "a follower uploads", uploaders)
        r.phase(what := f"the uploader is {how}")
        rate and r.rate.update({found[0]: rate})
        how == "frozen" and r.freeze(found[0])
        await sleep(8 + r.rand.random() * 10)
        how == "frozen" or r.note(f"{what}: heads {[(await n.status()).get('head') for n in (found[0], *r.others(found[0]))]}")
        t0 = now()
        await r.kill(*r.voters)
        await shell("cp", "-a", r.archive, copy := f"{r.dir}/data/archive-{len(lost)}")
        lost.append((what, t0, copy))
        r.reset(r.voters), r.mend(), r.start(*r.voters)
    await r.healthy()
    r.phase("the archives are restored")
    for what, t0, copy in lost:
        restored_at = now()
        if not await r.command("restore", copy, "--data", copy + "-data", or_else="P71 the archive cannot be restored"):
            async with r.lone_cluster("lost", copy + "-data") as node:
                _, page = await node.http.call("/v1/read", {"limit": 1000, "backwards": True})  # pending follow-ups may have fired since
                r.mark("archived", what=what, t0=t0, head=next(e["position"] for e in page["events"] if millis(e["timestamp"]) < restored_at * 1000))
