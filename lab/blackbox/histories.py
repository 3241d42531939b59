"""Accepted loss (M), disks and processes from the past (O), and a cluster behind its archive (A3).

No schedule gives up an acknowledged append, so that the whole record can be held against one final log."""
import glob, os, shutil, signal
from asyncio import sleep
from load import now
from schedules import SMALL, schedule


async def until(r, what, condition, seconds=60):
    end = now() + seconds
    while not await condition():
        if now() > end:
            await r.give_up(f"not within {seconds} s: {what}")
        await sleep(0.05)


async def listening(r, *nodes):
    for node in nodes:
        async def answers():
            return node.process.poll() is not None or await node.status()
        await until(r, f"{node} gives its status", answers)


async def lead(r, node):
    async def leads():
        await node.http.call("/v1/admin/transfer-leader?timeoutMillis=3000", {"id": node.name or node.id}, 4)
        return await r.leader(seconds=1) is node
    await until(r, f"{node} takes the lead", leads)


def exchange(node, source, aside=None):
    """Puts other contents into the same folder, as a volume's snapshot does. The seal stays."""
    gone = node.data + (aside or ".gone")
    os.makedirs(gone)
    for origin, target in ((node.data, gone), (node.data + source, node.data)):
        for name in os.listdir(origin):
            os.rename(f"{origin}/{name}", f"{target}/{name}")
    os.rmdir(node.data + source)
    aside or shutil.rmtree(gone)


async def follow_advice(r, nodes):
    """A command that a status names must be safe (P105)."""
    for node in nodes:
        if "vouch --all" in (said := (await node.status()).get("waitingFor") or ""):
            r.note(f"{node} advises: {said}")
            return await r.command("member", "vouch", "--all", via=node)


async def small_on_the_earlier_release(r):
    """Only that release grows a cluster of one, so only it can leave disks from such days."""
    if len(r.voters) < 3:
        await all_on_the_earlier_release(r)


async def all_on_the_earlier_release(r):
    for node in r.all:
        node.kestrel = r.earlier


async def grow(r):
    """Adds the spares, and then upgrades any voter of the earlier release. Each start from now on names all voters."""
    for spare in r.spares:
        r.phase(f"{spare} is added")
        spare.voters = [*r.voters, spare]
        r.start(spare)
        await listening(r, spare)
        if await r.command("member", "add", spare.id, f"127.0.0.1:{spare.relay}", via=r.voters[0]):
            await r.give_up("member add failed")
        r.voters, spare.voters = spare.voters, None
        await r.healthy(calm=0.5)
    r.minority = (len(r.voters) - 1) // 2
    if old := [n for n in r.voters if n.kestrel == r.earlier]:
        r.phase("all are stopped, adopted and upgraded")
        await r.kill(*old)
        for node in old:
            node.kestrel = r.kestrel
            await r.command("member", "adopt", node.data, or_else="P157 adopt failed")
        r.start(*old)
        await r.healthy(r.voters, calm=0.5)


async def accept_loss(r, survivor, emptied):
    """The steps of docs/recovery.md. The survivor has every acknowledged append, so none may be lost (P106)."""
    old = (await survivor.status())["history"]
    await r.command("member", "vouch", via=survivor, or_else="P106 a voter with its disk cannot be vouched for")
    for node in emptied:
        async def accepted():
            return (await survivor.status()).get("history") not in (old, None) or not await r.command("member", "vouch", "--accept-loss", via=node)
        await until(r, f"{node} accepts the loss", accepted, 30)

    async def is_new():
        return (await survivor.status()).get("history") not in (old, None)
    await until(r, "a new history", is_new)
    r.mark("accepted", history=(await survivor.status())["history"])
    return old


async def fenced(r, old):
    for node in r.running():
        status, answer = await node.http.call("/v1/read", {"limit": 1}, headers=f"Kestrel-History: {old}\r\n")
        if status == 200:
            r.broken("P59 a client of the old history is answered", f"{node}: {answer}")


async def has_fetched(r, node):
    async def some():
        return (await node.status()).get("details", {}).get("lastIndex", 0) > 10
    await until(r, f"{node} fetches the log", some)


@schedule(voters=(1,), spares=2, flags=["--segment-mib", "64"], load=["--bulk", "3000", "--bulk-seconds", "20"], prepare=small_on_the_earlier_release)
async def M1(r):
    """The founder, once alone, refills slowly. A loss is accepted while it holds only entries of those days, and it restarts."""
    await sleep(15)
    founder = r.voters[0]
    await grow(r)
    for half_refilled in (True, False):
        survivor, away = r.rand.sample(r.others(founder), 2)
        await lead(r, survivor)
        await r.healthy()
        r.phase("the founder is emptied")
        await r.kill(founder)
        r.wipe(founder)
        r.rate[founder] = 2e5
        if half_refilled:
            r.start(founder)
            await has_fetched(r, founder)
            if not await r.command("member", "vouch", "--accept-loss", via=founder) and await r.leader(seconds=0.1) is survivor:
                r.broken("P106 a loss was accepted beside a leader", await r.states())
            await r.expect_service("after --accept-loss beside a leader", nodes=[survivor, away])
            await lead(r, survivor)
        r.phase("a second disk is away, and the loss is accepted")
        r.cut([away])
        await sleep(0.3)
        await r.kill(*r.voters)
        half_refilled and r.unseal(founder)  # with its seal it would count, and there would be no loss to accept
        r.reset(r.voters), r.held.clear(), r.unseal(survivor), r.start(survivor, founder)
        await listening(r, founder, survivor)
        await sleep(3)
        old = await accept_loss(r, survivor, [founder])
        await has_fetched(r, founder)
        r.phase("the founder restarts while it refills, and is cut off")
        await r.kill(founder)
        r.cut([founder]), r.start(founder)
        with r.alone([founder]):
            await listening(r, founder)
            await sleep(6)
        r.mend()
        await r.healthy([founder, survivor])
        r.phase("the voter that was away joins by itself")
        r.start(away)
        await r.healthy(calm=3)
        await fenced(r, old)


@schedule(flags=SMALL, load=["--bulk", "1000"])
async def M2(r):
    """Only one follower is left. The others refill and crash after the accepted loss, and the old leader returns with a tail."""
    for _ in range(2):
        await sleep(8)
        a, bs, cs = await r.roles()
        survivor, emptied = bs[0], bs[1:] + cs
        r.phase("all disks but one are lost")
        r.cut(cs)
        await r.healthy([survivor])  # so whatever is acknowledged is on it
        r.cut([a])
        await sleep(0.5)
        await r.kill(a, *emptied)
        r.reset(r.voters), r.mend(), r.wipe(*emptied)
        r.rate.update({n: 1e5 for n in emptied})
        r.start(*emptied)
        with r.alone(r.voters):
            await listening(r, *emptied)
            await sleep(3)
        old = await accept_loss(r, survivor, emptied[:r.minority])
        r.phase("crashes while the new history is refilled")
        for _ in range(3):
            await sleep(r.rand.random() * 3)
            await r.kill(node := r.rand.choice([survivor, *emptied]))
            r.start(node)
            await listening(r, node)
        r.cut([survivor])
        await sleep(4)
        r.phase("the old leader returns")
        r.mend(), r.start(a, may_exit=True)
        if await r.recovers(r.others(a), 20) is None:  # a vouch ends with its process, so the steps may be needed again
            r.note(f"no service after the crashes: {await r.states()}")
            await follow_advice(r, r.others(a))
        await r.healthy(r.others(a))
        if await r.recovers([a], 15) is None:
            r.note(f"the old leader: exit code {a.process.poll()}, says {(await a.status()).get('waitingFor')}")
            await r.kill(a)
            if not glob.glob(f"{a.data}/log/*.log"):
                r.broken("P107 a voter that holds more did not keep its log", os.listdir(a.data))
            r.wipe(a), r.start(a)
        a.may_exit = False
        await r.healthy()
        await fenced(r, old)


@schedule()
async def O1(r):
    """Disks that their seals prove old: a minority that starts twice, then all of them, with every seal or with one."""
    a, bs, cs = await r.roles()
    await r.snapshot(*bs)
    r.phase("old disks with their seals start twice")
    r.cut(cs)
    await sleep(4)
    await r.kill(*bs)
    for node in bs:
        exchange(node, ".copy")
    r.reset(r.voters), r.mend(), r.cut([a])
    with r.alone(r.voters):
        for turn in range(2):
            turn and await r.kill(*bs)
            r.start(*bs)
            await listening(r, *bs)
            await sleep(5)
            await follow_advice(r, bs + cs)
            await sleep(3)
    r.mend()
    await r.healthy()
    for sealed in (r.voters, [r.rand.choice(r.voters)]):
        await r.snapshot(*r.voters)
        await r.healthy(calm=3)
        r.phase(f"every disk is old, and {len(sealed)} seals prove it")
        await r.kill(*r.voters)
        for node in r.voters:
            exchange(node, ".copy", aside=".right")
        r.reset(r.voters), r.unseal(*r.others(*sealed)), r.start(*r.voters)
        with r.alone(r.voters):
            await listening(r, *r.voters)
            await sleep(8)
            r.note(f"it says: {(await sealed[0].status()).get('waitingFor')}")
            await r.kill(*r.voters)
        r.phase("the right disks return")
        for node in r.voters:
            exchange(node, ".right")
        r.reset(r.voters), r.unseal(*r.voters), r.start(*r.voters)
        await r.healthy()


@schedule(voters=(5,), flags=["--rollback-tolerance", "1"])
async def O2(r):
    """One empty and one old disk, of the three that took the last appends."""
    for _ in range(2):
        a, bs, cs = await r.roles()
        await r.snapshot(bs[1])
        r.phase("one empty and one old witness")
        r.cut(cs)
        await sleep(4)
        await r.kill(*bs)
        r.wipe(bs[0]), r.roll_back(bs[1]), r.unseal(bs[1])
        r.reset(r.voters), r.mend(), r.cut([a]), r.start(*bs)
        with r.alone(r.voters):
            await listening(r, *bs)
            await sleep(10)
        r.mend()
        await r.healthy()


@schedule(voters=(1, 3), spares=2, prepare=small_on_the_earlier_release)
async def O3(r):
    """One disk goes back to when there were two voters fewer: cut off with a seal and without, beside the others, and first after a power cut."""
    founders = list(r.voters)
    old = r.rand.choice(founders)
    await r.snapshot(old)
    os.rename(old.data + ".copy", old.data + ".small")
    await grow(r)
    cases = ["sealed, with its old command line", "sealed", "rebooted", "beside the others", "first after a power cut"]
    for case in r.rand.sample(cases, len(cases)):
        side = [old, *[n for n in founders if n is not old][:1]]  # a majority of the founders
        await lead(r, r.others(*side)[0])
        await r.healthy()
        r.phase(f"a disk of {len(founders)} voters: {case}")
        if case != "beside the others":
            r.cut(side)
            await sleep(2)
        await r.kill(*(r.voters if case.startswith("first") else [old]))
        shutil.copytree(old.data + ".small", old.data + ".copy")
        exchange(old, ".copy")
        # A disk of the earlier release has no vote, so the others need their seals beside it.
        case.startswith("sealed") or r.unseal(*(n for n in r.voters if not n.process and (n is old or len(founders) > 1)))
        old.voters = founders if case.endswith("line") else None
        r.reset(side), r.start(*(n for n in side if not n.process))
        if case != "beside the others":
            with r.alone(side):
                await listening(r, *side)
                await sleep(8)
        r.mend()
        for node in r.voters:
            if not node.process:
                r.start(node)
                await listening(r, node)
                await sleep(3)
        old.voters = None
        await r.healthy()


@schedule(voters=(3,), spares=2)
async def O4(r):
    """A machine hangs, and its node is started on another. Then it wakes, beside a voter that still has its address."""
    for new in r.spares:
        a, (b,), (old,) = await r.roles()
        r.phase(f"{old} hangs, and moves to the machine of {new}")
        r.freeze(old)
        new.name, b.voters, r.voters = old.name or old.id, r.voters, [a, b, new]
        await r.kill(a, how=signal.SIGTERM)
        r.start(a, new)
        await r.healthy([a], calm=0)

        async def all_serve():  # b cannot call the new machine, so that must not lead
            await lead(r, a)
            return await r.recovers([a, b, new], 2) is not None
        await until(r, "the moved node is confirmed", all_serve, 90)
        await sleep(1.5)
        r.phase("the old machine wakes")
        r.cut([b, old], [a, new])
        await sleep(2)
        if r.rand.random() < 0.5:
            await r.kill(b)
            r.start(b)
        r.thaw(old)
        with r.alone([b, old]):
            await listening(r, b)
            await sleep(12)
        r.note(f"the old process says: {(await old.status()).get('waitingFor')}")
        await r.kill(old, b)
        b.voters = None
        r.reset(r.all), r.mend(), r.start(b)
        await r.healthy()


async def with_a_stranger(r):
    async with r.lone_cluster("stranger", f"{r.dir}/data/stranger", known_as="n1") as stranger:
        stranger.voters = [stranger]
        for _ in range(10):
            await stranger.http.call("/v1/append", {"events": [{"type": "Strange", "tags": ["k.all"]}] * 300})
            await r.kill(stranger)
            r.start(stranger, may_exit=True)
            await r.healthy([stranger], calm=0)


@schedule(voters=(3,), flags=SMALL, prepare=with_a_stranger)
async def O5(r):
    """Another cluster's log/, of a later term, in a voter's own folder and in an empty one. The others restart beside it."""
    odd = r.voters[0]
    for emptied in (False, True):
        await r.roles()
        r.phase("a stranger's log" + " in an empty folder" * emptied)
        await r.kill(odd)
        await r.healthy()
        await r.kill(*(rest := r.others(odd)))
        shutil.rmtree(odd.data if emptied else f"{odd.data}/log")
        shutil.copytree(f"{r.dir}/data/stranger/log", f"{odd.data}/log")
        r.reset(r.voters), r.start(odd, may_exit=True), r.start(rest[0])
        await listening(r, odd, rest[0])
        await sleep(4)
        r.start(rest[1])
        await r.expect_service("two sound voters beside a stranger's log", nodes=rest)
        if await r.recovers([odd], 15) is None:  # it may turn the log down, but not serve it
            r.note(f"exit code {odd.process.poll()}, says {(await odd.status()).get('waitingFor')}")
            await r.kill(odd)
            r.wipe(odd), r.start(odd)
        odd.may_exit = False
        await r.healthy()


@schedule(flags=SMALL, archive=True, load=["--bulk", "1000"])
async def A3(r):
    """Every disk goes back, with no seal left, and only the archive can tell. Then the right disks return."""
    objects = lambda: {p: open(p, "rb").read() for p in glob.glob(f"{r.archive}/*/log/**", recursive=True) if os.path.isfile(p)}
    for _ in range(2):
        await r.roles()
        await r.snapshot(*r.voters)
        await r.healthy(calm=8)
        r.phase("every disk is behind the archive")
        await r.kill(*r.voters)
        before = objects()
        before or r.mark("bug", what="the archive is empty")
        for node in r.voters:
            exchange(node, ".copy", aside=".right")
        with r.alone(r.voters):
            for seconds in (12, 6):
                r.reset(r.voters), r.unseal(*r.voters), r.start(*r.voters)
                await listening(r, *r.voters)
                await sleep(seconds)
                said = (await r.voters[0].status()).get("waitingFor")
                await r.kill(*r.voters)
        r.note(f"it says: {said}")
        if (after := objects()) != before:
            r.broken("P111 the archive was changed", sorted(p for p in before.keys() | after.keys() if before.get(p) != after.get(p))[:9])
        r.phase("the right disks return")
        for node in r.voters:
            exchange(node, ".right")
        r.reset(r.voters), r.unseal(*r.voters), r.start(*r.voters)
        await r.healthy(calm=3)
