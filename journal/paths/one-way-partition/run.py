#!/usr/bin/env python3
"""Five voters with cores of their own, under load, through one-way partitions that really drop packets.

From the project's root, on 7 cores or more:  unshare -n journal/paths/one-way-partition/run.py RATE
"""
import glob, json, os, shutil, subprocess, sys, tempfile, time, urllib.request

RATE, ROOT, IDS = sys.argv[1], tempfile.mkdtemp(), [1, 2, 3, 4, 5]
CORES = sorted(os.sched_getaffinity(0))
EACH = len(CORES) // 7
host = lambda n: f"127.0.0.1{n}"
grpc = lambda n: f"127.0.0.1:{7000 + n}"


def shell(command):
    subprocess.run(command, shell=True, check=True, stdout=subprocess.DEVNULL)


def start(cores, log, *words):
    return subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), "./kestrel", *words], stdout=open(f"{ROOT}/{log}", "a"),
                            stderr=subprocess.STDOUT, env=dict(os.environ, KESTREL_JAVA_OPTS="-Xms3g -Xmx3g -XX:-UseDynamicNumberOfCompilerThreads"))


def status(n):
    try:
        return json.load(urllib.request.urlopen(f"http://127.0.0.1:{7100 + n}/v1/status", timeout=2))
    except OSError:
        return {"head": 0, "term": 0, "role": "silent"}


def leader():
    return max(IDS, key=lambda n: (lambda s: (s["role"] == "leader", s["term"]))(status(n)))


def cpu_seconds(n):
    """Of the whole process, and of its compiler threads."""
    ticks = lambda text: sum(map(int, text.rsplit(")", 1)[1].split()[11:13])) / 100
    compiling = 0
    for task in glob.glob(f"/proc/{nodes[n].pid}/task/*/stat"):
        try:
            text = open(task).read()
        except OSError:
            continue
        compiling += ticks(text) if "CompilerT" in text else 0
    return ticks(open(f"/proc/{nodes[n].pid}/stat").read()), compiling


def watch(what, seconds):
    print("--", what, flush=True)
    sample = lambda: (time.time(), max(status(n)["head"] for n in IDS), {n: cpu_seconds(n) for n in IDS})
    before = sample()
    for _ in range(seconds // 5):
        time.sleep(5)
        now, n = sample(), leader()
        span = now[0] - before[0]
        busy, compiling = (100 * (now[2][n][i] - before[2][n][i]) / span for i in (0, 1))
        behind = max(status(n)["head"] - status(m)["head"] for m in IDS)
        print(f"{(now[1] - before[1]) / span:7.0f} events/s, leader n{n} {busy:3.0f}% busy, {compiling:3.0f}% compiling;"
              f" slowest voter {behind} behind", flush=True)
        before = now


def partition(what, mute):
    rules = [f"from {host(a)} to {host(b)} blackhole pref 1" for a in mute for b in IDS if b not in mute]
    for rule in rules:
        shell("ip rule add " + rule)
    watch(f"{what}: nothing from {mute} arrives", 10)
    for rule in rules:
        shell("ip rule del " + rule)
    watch("mended", 30)


shell("ip link set lo up; ip rule add lookup local pref 10; ip rule del pref 0; ./kestrel --help")
voters = ",".join(f"n{n}={host(n)}:7200" for n in IDS)
nodes = {n: start(CORES[(n - 1) * EACH:n * EACH], f"n{n}.log", "node", "--id", f"n{n}", "--cluster", "c", "--data", f"{ROOT}/n{n}", "--grpc", grpc(n),
                  "--http", f"127.0.0.1:{7100 + n}", "--peer", f"{host(n)}:7200", "--voters", voters) for n in IDS}
running = list(nodes.values())
try:
    while any(status(n)["role"] == "silent" for n in IDS):
        time.sleep(1)
    shell(f"./kestrel init --connect {grpc(1)}")
    running.append(start(CORES[5 * EACH:], "load.log", "bench", "onsale", "--connect", ",".join(map(grpc, IDS)), "--scale", "0.05",
                         "--rate", RATE, "--warm-up", "30", "--seconds", "400", "--no-floor", "--reports", ROOT, "--dir", ROOT))
    watch("warming up", 80)
    first = leader()
    partition("two followers", [n for n in IDS if n != first][:2])
    partition("the leader and a follower", [first, next(n for n in IDS if n != first)])
    shell(f"./kestrel member transfer-leader n{first} --connect {grpc(first)}")
    watch("no partition: a handover to the voter that has led before", 15)
    fresh = [n for n in IDS if f"n{n} leads" not in open(f"{ROOT}/n{n}.log").read()][0]
    shell(f"./kestrel member transfer-leader n{fresh} --connect {grpc(first)}")
    watch("no partition: a handover to one that has never led", 30)
finally:
    for process in running:
        process.kill()
        process.wait()
    subprocess.run(f"grep -hE 'leads|leading|leadership' {ROOT}/n?.log | sort; cat {ROOT}/load.log", shell=True)
    shutil.rmtree(ROOT)
