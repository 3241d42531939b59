"""The benchmark's on-sale and the fault check's load on three voters of this machine, which fail in turn.

    peak.py DIST LIB FOLDER --seed 1      LIB is the checkout's .build/NUMBER, and JAVA_HOME must be set

The nodes talk to each other directly, since the fault check's relay cannot carry this rate.
"""

import argparse
import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
sys.dont_write_bytecode = True
sys.path.insert(0, str(ROOT / "lab/blackbox"))
from load import now
from rig import PLAIN, Node, Rig, Stuck, shell

# Who fails, how, for how many seconds, and whether a crowd comes just before. "Rebooted" loses the seal.
FAULTS = [
    ("leader", "killed", 3, False),
    ("follower", "rebooted", 3, True),
    ("leader", "frozen", 4, True),
    ("leader", "rebooted", 3, False),
    ("follower", "frozen", 5, False),
    ("follower", "killed", 10, False),
    ("leader", "killed", 3, True),
    ("leader", "stopped", 1, False),
    ("leader", "frozen", 1.5, False),
    ("leader", "rebooted", 3, True),
]
LIGHT_LOAD = ["--foreign", "--buyers", "6", "--wide", "1", "--probe-gaps", "2", "--picks", "2", "--seconds", "1500"]
LEAST_FREE_BYTES = 4e9
HEAL_WITHIN = 240  # seconds. The fault check's 90 are for a light load; the times are recorded.

parser = argparse.ArgumentParser(description=__doc__)
for name in ("dist", "lib", "folder"):
    parser.add_argument(name, type=os.path.abspath)
parser.add_argument("--seed", type=int, required=True)
parser.add_argument("--scale", type=float, default=1)
parser.add_argument("--seconds", type=int, default=610)
parser.add_argument("--warm-up", type=int, default=40)
parser.add_argument("--driver-heap", default="28g")
parser.add_argument("--node-jvm", default="-Dkestrel.sharedCores=true", help="as the benchmark's nodes have")
parser.add_argument("--third-disk", help="a folder for the third voter's data, if one disk is too small")
parser.add_argument("--stray", action="store_true", help="append one event by hand, so that the audit must fail")
args = parser.parse_args()


class Peak(Rig):
    def start(self, *nodes: Node, may_exit: bool = False) -> None:
        voters = ",".join(f"{n.id}=127.0.0.1:{n.peer}" for n in self.voters)
        for node in nodes:
            os.makedirs(node.seals, mode=0o700, exist_ok=True)
            words = ["--id", node.id, "--cluster", "peak", "--data", node.data, "--voters", voters, "--seal-dir", node.seals]
            for door, port in (("--grpc", node.grpc), ("--http", node.grpc + 1), ("--peer", node.peer)):
                words += [door, f"127.0.0.1:{port}"]
            with open(f"{self.dir}/{node.id}.out", "a") as out:
                node.process = subprocess.Popen(
                    [*PLAIN, self.kestrel, "node", *words],
                    stdout=out,
                    stderr=out,
                    stdin=subprocess.DEVNULL,
                    env={**os.environ, "KESTREL_JAVA_OPTS": args.node_jvm},
                )
            node.may_exit = may_exit
            self.mark("start", n=node.id)

    def say(self, what: str) -> None:
        print(f"{now() - self.began:6.1f} s  {what}  ({shutil.disk_usage(self.dir).free / 1e9:.1f} GB free)", flush=True)

    def start_driver(self) -> None:
        tools, jars = f"{os.environ['JAVA_HOME']}/bin", f"{args.lib}/*:{args.lib}/lab/*"
        classes = f"{self.dir}/classes"
        patched = f"{self.dir}/MeteredClient.java"
        original = ROOT / "lab/harness/src/main/java/io/kestrel/lab/bench/load/MeteredClient.java"
        subprocess.run(["patch", "-s", "-o", patched, original, HERE / "order.patch"], check=True)
        annotations = max(Path.home().glob(".m2/repository/org/jspecify/jspecify/*/jspecify-*[0-9].jar"))
        subprocess.run([f"{tools}/javac", "-proc:none", "-cp", f"{jars}:{annotations}", "-d", classes, HERE / "Peak.java", patched], check=True)
        flags = subprocess.check_output([f"{tools}/java", "-cp", jars, "io.kestrel.cli.LauncherFlags", "bench"], text=True)
        addresses = ",".join(f"127.0.0.1:{n.grpc}" for n in self.voters)
        with open(f"{self.dir}/driver.out", "w") as out:
            self.driver = subprocess.Popen(
                [*PLAIN, f"{tools}/java", *flags.split(), f"-Xms{args.driver_heap}", f"-Xmx{args.driver_heap}"]
                + ["-Dkestrel.bench.progress=1", "-cp", f"{classes}:{jars}", "io.kestrel.lab.bench.audit.Peak"]
                + [self.dir, addresses, *map(str, (args.seed, args.scale, args.seconds, args.warm_up))],
                stdin=subprocess.PIPE,
                stdout=out,
                stderr=out,
                text=True,
            )
        self.helpers.append(self.driver)

    def tell(self, line: str) -> None:
        with contextlib.suppress(BrokenPipeError):  # the other load's record can still be judged
            print(line, file=self.driver.stdin, flush=True)

    async def hear(self, line: str) -> None:
        while self.driver.poll() is None and f"= {line}" not in Path(f"{self.dir}/driver.out").read_text():
            await asyncio.sleep(0.2)
        self.say(f"the driver: {line}" if self.driver.poll() is None else f"the driver has ended with {self.driver.poll()}")

    def begin(self, name: str, serves: bool = True) -> None:
        self.say(name)
        self.phase(name, serves)
        self.tell(f"phase {name}")

    async def wait_until(self, time: float) -> bool:
        """False if the disk is nearly full."""
        while shutil.disk_usage(self.dir).free > LEAST_FREE_BYTES:
            if now() >= time:
                return True
            await asyncio.sleep(0.2)
        self.say("the disk is nearly full")
        return False

    async def strike(self, who: str, how: str, seconds: float, crowd: bool) -> None:
        leader, followers, _ = await self.roles()
        node = leader if who == "leader" else followers[0]
        self.begin(f"the {who} {node} is {how} for {seconds} s" + ", in a crowd" * crowd)
        if crowd:
            self.tell("crowd")
        await asyncio.sleep(0.5)
        if how == "frozen":
            self.freeze(node)
            await asyncio.sleep(seconds)
            self.thaw(node)
            return
        await self.kill(node, how=signal.SIGTERM if how == "stopped" else signal.SIGKILL)
        if how == "rebooted":
            self.unseal(node)
        await asyncio.sleep(seconds)
        self.start(node)

    async def on_sale(self) -> None:
        """No fault comes until all voters serve again, so each meets a healthy majority. The last one takes them all."""
        start, gap = now(), args.seconds / (len(FAULTS) + 1)
        end = start + args.seconds
        self.begin("no fault, and a crowd")
        await asyncio.sleep(gap / 4)
        self.tell("crowd")
        for turn, fault in enumerate(FAULTS):
            if not await self.wait_until(start + (turn + 0.7) * gap) or now() > end - gap / 2:
                break
            await self.strike(*fault)
            took = await self.recovers(self.voters, end - now())
            self.say(f"all serve again after {took} s")
            if took is not None:
                self.mark("healthy", took=took)
                await asyncio.sleep(min(gap / 4, max(0, end - now())))
        await self.wait_until(end)
        self.begin("all are rebooted", serves=False)
        await asyncio.sleep(0.5)
        await self.kill(*self.voters)
        self.unseal(*self.voters)
        self.start(*self.voters)
        self.say(f"all serve again after {await self.recovers(self.voters, 60)} s")
        await self.wait_until(now() + 10)

    async def run(self) -> int:
        self.began = now()
        os.nice(-10)
        supervisor = asyncio.create_task(self.supervise())
        try:
            self.start(*self.voters)
            while not all([await n.status() for n in self.voters]):
                await asyncio.sleep(0.1)
            await self.command("init", via=self.voters[0])
            await self.healthy(calm=0)
            self.start_driver()
            await self.hear("started")
            self.load = self.loader("run", self.voters, *LIGHT_LOAD)
            await self.hear("warm")
            try:
                await self.on_sale()
            except Stuck as stuck:
                self.say(f"stuck: {stuck}")
            self.tell("stop")
            self.load.terminate()
            await self.hear("stopped")
            with contextlib.suppress(Stuck):  # it is in the record, and fails the run
                await self.healthy(calm=0, seconds=HEAL_WITHIN)
            await self.finish()
            self.load = self.loader("final", self.voters, *LIGHT_LOAD)
            await self.finish()
            if args.stray:
                await self.voters[0].http.call("/v1/append", {"events": [{"type": "Stray", "tags": []}]})
            self.say("the load has ended")
            self.tell("audit")
            checker = await asyncio.create_subprocess_exec(
                *PLAIN, sys.executable, f"{ROOT}/lab/blackbox/check.py", self.dir, stdout=subprocess.PIPE
            )
            verdict = json.loads((await checker.communicate())[0] or "{}")
            self.say(str({f: verdict.get(f) for f in ("violations", "slow", "operations", "facts")})[:3000])
            await self.hear("violations")
            Path(f"{self.dir}/states.json").write_text(json.dumps([await n.status() for n in self.voters]))
            print((await shell("du", "-sm", *(f"{n.data}/{part}" for n in self.voters for part in ("log", "index"))))[1])
            print((await shell("grep", "^= ", f"{self.dir}/driver.out"))[1])
            return int(bool(self.driver.wait() or checker.returncode or verdict["slow"]))
        finally:
            supervisor.cancel()
            for process in filter(None, [self.load, *self.helpers, *(n.process for n in self.voters)]):
                process.kill()
                process.wait()
            shutil.rmtree(self.seals)


os.makedirs(args.folder)
signal.signal(signal.SIGINT, signal.default_int_handler)
signal.signal(signal.SIGTERM, lambda *_: os.kill(os.getpid(), signal.SIGINT))
peak = Peak(f"{args.dist}/kestrel", args.folder, int(os.environ.get("PORT", "22000")), 3, args.seed)
if args.third_disk:
    peak.voters[2].data = f"{args.third_disk}/n3"
sys.exit(asyncio.run(peak.run()))
