"""A cluster that is founded on an import (I)."""
import contextlib, datetime, glob, json, os, subprocess, uuid
from asyncio import sleep
from histories import listening, until
from rig import PLAIN, shell
from schedules import SMALL, schedule, strike

EVENTS, APPEND = 300_000, 3


def line(position):
    stamp = datetime.datetime(2024, 1, 1) + datetime.timedelta(milliseconds=position // 2 * 7)
    return {"position": position, "timestamp": stamp.isoformat(timespec="milliseconds") + "Z", "type": f"Old{position % 5}",
            "tags": [f"old:{position % 1000}", f"one:{position}"], "data": f"é{position}", "id": str(uuid.UUID(int=position * 7919 << 40)),
            "metadata": {"was": str(position * 2)}, **({"key": f"old-{position}", "appendSize": APPEND} if position % APPEND == 1 else {})}


def writes_the_log(process, node):
    with contextlib.suppress(OSError):  # a file was closed meanwhile
        return any(os.path.realpath(fd).startswith(f"{node.data}/log/") for fd in glob.glob(f"/proc/{process.pid}/fd/*"))


async def must_not_start(r, node, why):
    r.start(node, may_exit=True)
    await listening(r, node)
    if node.process.poll() is None:
        r.broken("P77 a node starts on " + why, await node.status())
    await r.kill(node)


async def imported(r):
    """One voter's import loses power again and again, one is copied, and one ends early at first."""
    whole, short = f"{r.dir}/data/whole.jsonl", f"{r.dir}/data/short.jsonl"
    for path, count in ((whole, EVENTS), (short, EVENTS - 30)):
        with open(path, "w") as file:
            file.writelines(json.dumps(line(p)) + "\n" for p in range(1, count + 1))
    first, copy, late = r.voters
    for _ in range(3):
        first.may_exit, first.process = True, subprocess.Popen([*PLAIN, r.kestrel, "import", whole, "--data", first.data], stdout=subprocess.DEVNULL,
                                                               stderr=subprocess.DEVNULL, env={**os.environ, "KESTREL_JAVA_OPTS": "-Xms256m -Xmx640m"})
        importer = first.process
        while importer.poll() is None and not writes_the_log(importer, first):
            await sleep(0.01)
        await sleep(r.rand.random() * 0.5)
        await r.power_cut(first)
        if importer.returncode:
            r.facts["importsCut"] = r.facts.get("importsCut", 0) + 1
            await must_not_start(r, first, "an unfinished import")
    await r.command("import", whole, "--expect", EVENTS, "--no-rules", "--data", first.data, or_else="P77 the import does not resume")
    await shell("cp", "-a", first.data, copy.data)
    await must_not_start(r, copy, "an unchecked copy")
    await r.command("import", "--check", "--data", copy.data, or_else="P77 a sound copy fails its check")
    await r.command("import", short, "--expect", EVENTS - 30, "--no-rules", "--data", late.data, or_else="P77 the import fails")
    await r.power_cut(*r.voters)
    r.start(*r.voters)
    await listening(r, *r.voters)
    if not await r.command("init", via=first):
        r.broken("P78 init takes voters that differ", await r.states())
    await r.kill(*r.voters)
    await r.command("import", whole, "--expect", EVENTS, "--no-rules", "--data", late.data, or_else="P77 the import does not go on")
    await r.power_cut(*r.voters)
    for node in r.voters:
        await shell("cp", "-a", node.data, node.data + ".imported")


async def holds_the_import(r, node):
    for after in [0, EVENTS - 2000, *(r.rand.randrange(EVENTS - 2000) for _ in range(8))]:
        async def read():
            nonlocal page
            status, page = await node.http.call("/v1/read", {"after": after, "limit": 2000})
            return status == 200
        page = None
        await until(r, f"{node} reads", read)
        for position, event in enumerate(page["events"] + [{}] * (2000 - len(page["events"])), after + 1):
            wanted = {f: v for f, v in line(position).items() if f not in ("key", "appendSize")}
            if {**event, "tags": sorted(event.get("tags", ()))} != wanted:
                return r.broken("P77 an imported event differs", [node.id, event, wanted])
        first = after // APPEND * APPEND + 1
        events = [{f: line(p)[f] for f in ("type", "tags", "data", "id", "metadata")} for p in range(first, first + APPEND)]
        status, answer = await node.http.call("/v1/append", {"key": f"old-{first}", "events": events})
        if status not in (503, 504) and answer != {"first": first, "last": first + APPEND - 1, "duplicate": True}:
            r.broken("P77 an imported key is not known", [node.id, first, status, answer])
        status, answer = await node.http.call("/v1/count", {"query": {"items": [{"tags": [f"old:{after % 1000}"]}]}})
        if status == 200 and answer["count"] != EVENTS // 1000:
            r.broken("P77 an imported tag is miscounted", [node.id, after % 1000, answer])


@schedule(voters=(3,), flags=SMALL, disks=True, archive=True, load=["--foreign"], prepare=imported)
async def I1(r):
    """An import through power cuts. Under load, one voter is then wiped, and one goes back to what the import left."""
    for how in ("killed", "wiped", "imported"):
        a, bs, cs = await r.roles()
        r.phase(f"a voter is {how}")
        if how == "killed":
            await strike(r, a, how)
        else:
            await r.kill(victim := cs[0])
            r.wipe(victim)
            if how == "imported":
                os.rename(victim.data + ".imported", victim.data)
                await r.command("import", "--check", "--data", victim.data, or_else="P77 a sound copy fails its check")
            r.start(victim)
        await r.healthy()
        for node in r.voters:
            await holds_the_import(r, node)
