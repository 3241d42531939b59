"""The three clients with `decide`, and a view (Y). The programs in programs/ use Kestrel's libraries, and only record.

Order N is the same in every language: its key, its seat and its fan follow from N, so the clients race with one key as well."""
import asyncio, bisect, collections, contextlib, functools, glob, json, os, shutil, signal, socket, subprocess, sys, tempfile
from asyncio import sleep
from doors import settled
from histories import until
from load import q
from rig import HERE, PLAIN, shell
from schedules import FAULTS, RL, TINY, schedule, strike

SOURCES = os.path.dirname(os.path.dirname(HERE))
SMALL_JVM = ["-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]


def jdk(tool):
    return f"{os.environ['JAVA_HOME']}/bin/{tool}" if "JAVA_HOME" in os.environ else tool


async def compiled(r, sources, libraries=()):
    jars = [max(glob.glob(os.path.expanduser(f"~/.m2/repository/{library}/*/*.jar"))) for library in libraries]
    path = ":".join([f"{r.dir}/classes", f"{os.path.dirname(r.kestrel)}/lib/*", *jars])
    code, said = await shell(*PLAIN, jdk("javac"), "-proc:none", "-cp", path, "-d", f"{r.dir}/classes", *sources)
    assert not code, said
    return [jdk("java"), *SMALL_JVM, "-cp", path]


async def address_list(r) -> str:
    history = (await r.voters[0].status())["history"]
    return history + "@" + ",".join(f"127.0.0.1:{n.grpc}" for n in r.voters)


def launch(r, name, command, *more, seeds):
    with open(f"{r.dir}/{name}.jsonl", "a") as out, open(f"{r.dir}/{name}.err", "a") as errors:
        r.helpers.append(subprocess.Popen([*PLAIN, *command, seeds, *more], stdout=out, stderr=errors,
                                          env={**os.environ, "PYTHONPATH": f"{SOURCES}/clients/python/src", "PYTHONDONTWRITEBYTECODE": "1"}))
    return r.helpers[-1]


def said_by(r, name):
    return [json.loads(line) for line in open(f"{r.dir}/{name}.jsonl") if line.endswith("\n")]


def judge_sales(r, records, log):
    places, live = collections.defaultdict(list), collections.Counter()
    for event in log:
        places[event["data"]].append(event["position"])
        for tag in set(event["tags"]) - {"c.all"}:
            live[tag] += 1 if event["type"] == "Booked" else -1
            if not 0 <= live[tag] <= (1 if tag.startswith("c.seat") else 4):
                r.broken("P88 decide broke its own rule", event)
    for data, positions in places.items():
        len(positions) == 1 or r.broken("P87 applied twice", [data, positions])
    for name, mine in records.items():
        outcomes = collections.Counter(c["o"] for c in mine if c["k"] == "call")
        r.note(f"{name}: {dict(outcomes)}")
        (outcomes["ok"] and outcomes["no"] and outcomes["unknown"] + outcomes["refused"]) or r.mark("bug", what=f"{name} proves nothing")
        for c in mine:
            if c["k"] == "read" and c["head"] < c["floor"]:
                r.broken("P89 a read went back", [name, c])
            elif c["k"] == "call":
                is_order, positions = c["data"].startswith("order"), places.get(c["data"])
                sound = {"ok": positions == [c["first"]], "no": is_order and not positions, "refused": is_order or not positions, "unknown": True}
                sound.get(c["o"]) or r.broken("P88 a wrong outcome" if is_order else "P87 a wrong answer", [name, c, positions])
        got = [(c["position"], c["data"]) for c in mine if c["k"] == "sub"]
        if got != [(e["position"], e["data"]) for e in log[:len(got)]]:
            r.broken("P89 a subscription differs from the log", name)


@schedule(voters=(3,), flags=TINY, load=["--foreign", "--buyers", "4"])
async def Y1(r, seeds=None):
    """Each client decides, appends, reads and subscribes, with short timeouts, while every fault strikes the leader."""
    java = await compiled(r, [f"{HERE}/programs/Seller.java"])
    start = functools.partial(launch, r, seeds=seeds or await address_list(r))
    sellers = {"java": start("java", [*java, "Seller"]), "python": start("python", [sys.executable, f"{HERE}/programs/seller.py"]),
               "typescript": start("typescript", ["node", f"{HERE}/programs/seller.mjs"], f"{SOURCES}/clients/typescript/dist/index.js")}
    await sleep(10)
    for how in r.rand.sample(FAULTS, len(FAULTS)):
        a, bs, cs = await r.roles()
        r.phase(f"leader {how}")
        await strike(r, a, how, 2)
        await r.healthy()
    await RL(r)
    head = (await settled(r, "read", {"query": q("c.all"), "backwards": True, "limit": 1}))[1]["events"][0]["position"]
    for name, process in sellers.items():
        async def has_all():
            return process.poll() is not None or any(c.get("position", 0) >= head for c in said_by(r, name)) or await sleep(1)
        await until(r, f"the subscription of {name} catches up", has_all)
        process.poll() is None or r.broken("P87 a client fails", [name, open(f"{r.dir}/{name}.err").read()[-900:]])
        process.kill()
    await sleep(3)
    records = {name: said_by(r, name) for name in sellers}
    judge_sales(r, records, (await settled(r, "read", {"query": q("c.all")}))[1]["events"])


async def forward(port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with contextlib.closing(sink), contextlib.suppress(OSError):
            while data := await source.read(1 << 16):
                sink.write(data)
                await sink.drain()
    with contextlib.closing(writer), contextlib.suppress(OSError):
        from_node, to_node = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(copy(reader, to_node), copy(from_node, writer))


@schedule(voters=(3,), flags=TINY, load=["--foreign", "--buyers", "4"])
async def Y3(r):
    """Y1, with clients that are given one name. Its first host is silent, its second refuses, and the others are the voters."""
    port, hosts = 47001, [f"127.0.0.{i}" for i in range(2, 4 + len(r.voters))]
    with open(f"{r.dir}/hosts", "w") as out:
        out.writelines(["127.0.0.1 localhost\n", *(f"{host} voters.test\n" for host in hosts)])
    subprocess.run(["mount", "--bind", f"{r.dir}/hosts", "/etc/hosts"], check=True)  # in this run's own mounts
    for host, node in zip(hosts[2:], r.voters):
        await asyncio.start_server(functools.partial(forward, node.grpc), host, port)
    with socket.create_server((hosts[0], port)):
        await Y1(r, f"voters.test:{port}")


@schedule(voters=(3,), flags=TINY, load=["--foreign"])
async def Y2(r):
    """Two instances of a view on PostgreSQL. They are killed and frozen, the database crashes, and so does the leader."""
    tools, folder = max(glob.glob("/usr/lib/postgresql/*/bin")), tempfile.mkdtemp(prefix="view-")
    postgres = lambda tool, *words: shell(*PLAIN, "runuser", "-u", "postgres", "--", f"{tools}/{tool}", *words)
    control = lambda *words: postgres("pg_ctl", "-D", folder, "-l", f"{folder}/out", "-o", f"-k {folder}", *words)
    java = await compiled(r, [f"{HERE}/programs/Viewer.java", *glob.glob(f"{SOURCES}/integrations/views/src/main/java/io/kestrel/views/*.java")],
                          ["org/postgresql/postgresql", "com/zaxxer/HikariCP", "org/jspecify/jspecify"])
    seeds = await address_list(r)
    start = lambda i: launch(r, f"view{i}", [*java, "Viewer"], "jdbc:postgresql://127.0.0.1/postgres?user=postgres&socketTimeout=10", seeds=seeds)
    shutil.chown(folder, "postgres")
    try:
        await postgres("initdb", "-A", "trust", folder), await control("start")
        instances = [start(0), start(1)]
        await sleep(10)
        for act in r.rand.sample(["killed", "frozen", "database", "leader"] * 3, 12):
            i = r.rand.randrange(2)
            r.phase(f"view: {act}")
            if act == "killed":
                instances[i].kill(), instances[i].wait()
            elif act == "frozen":
                instances[i].send_signal(signal.SIGSTOP)
                await sleep(8)
                instances[i].send_signal(signal.SIGCONT)
            elif act == "database":
                await control("restart", "-m", "immediate")
            else:
                await strike(r, (await r.roles())[0], r.rand.choice(FAULTS), 2)
            instances = [start(i) if process.poll() is not None else process for i, process in enumerate(instances)]
            await r.healthy(calm=2 + r.rand.random() * 4)
        head = (await settled(r, "count", {}))[1]["head"]
        awaited = lambda: said_by(r, "view0") + said_by(r, "view1")

        async def has_all():
            return any(a["through"] >= head for a in awaited())
        await until(r, "the view catches up", has_all, 90)
        for process in instances:
            process.kill(), process.wait()
        await postgres("psql", "-h", "127.0.0.1", "-AtF", " ", "-o", f"{folder}/rows", "-c", "SELECT place, seat FROM seen ORDER BY turn")
        rows = [(int(place), seat) for place, seat in map(str.split, open(f"{folder}/rows"))]
    finally:
        await control("stop", "-m", "immediate")
        shutil.rmtree(folder)
    log = [e["position"] for e in (await settled(r, "read", {"query": {"items": [{"types": ["Sold", "Refund", "Marked"]}]}}))[1]["events"]]
    places, last = sorted(place for place, _ in rows), {}
    if [p for p in places if p <= head] != [p for p in log if p <= head] or len(set(places)) != len(places) or set(places) - set(log):
        r.broken("P93 a view's rows differ from the log", [len(places), len(set(places)), sorted(p for p in set(places) ^ set(log) if p <= head)[:9]])
    for place, seat in rows:
        last.get(seat, 0) < place or r.broken("P93 a view applied events out of order", [seat, place])
        last[seat] = place
    for a in awaited():
        a["rows"] == bisect.bisect_right(log, a["through"]) or r.broken("P94 await returned early", a)
    r.note(f"the view has {len(rows)} rows, and {len(awaited())} awaits were checked")
