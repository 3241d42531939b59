"""What the upgrade-*.py scripts share. EARLIER names the launcher of 2f8ca06c."""

import atexit
import os
import subprocess
import sys
import time

import rig
from consensus_lib import Door, commit, lead, names, snapshot
from rig import KESTREL, ROOT, SEALS, Node, kestrel, listening, ready, require, until

os.environ.setdefault("KESTREL_AOT", "off")  # no node trains a cache beside the case


def previous_release():
    launcher = os.environ.get("EARLIER")
    require(launcher and os.path.isfile(launcher), "set EARLIER to the launcher of 2f8ca06c")
    for each in (launcher, KESTREL):
        require(run(each, "--help", timeout=900).returncode == 0, f"{each} cannot be built")
    return os.path.abspath(launcher)


def run(launcher, *words, timeout=120, **variables):
    return subprocess.run(
        [launcher, *map(str, words)],
        capture_output=True,
        text=True,
        timeout=timeout,
        env={**os.environ, **variables},
        check=False,
    )


def said(process):
    return f"[{process.returncode}] {(process.stdout + process.stderr).strip()[-400:]}"


def last_line(node):
    return open(node.log, errors="replace").read().strip().splitlines()[-1][:400]


def start_on(launcher, *nodes):
    rig.KESTREL = launcher
    try:
        for node in nodes:
            node.start()
    finally:
        rig.KESTREL = KESTREL


def cluster_on(launcher, size, *options):
    nodes = [Node(*options, heap="256m") for _ in range(size)]
    for node in nodes:
        node.voters = ",".join(f"{n.id}={n.peer}" for n in nodes)
    start_on(launcher, *nodes)
    require(
        listening(*nodes) and run(launcher, "init", "--connect", nodes[0].grpc).returncode == 0 and ready(*nodes),
        "no cluster",
    )
    return nodes


def roll_to(launcher, *nodes):
    """A rolling restart, as docs/upgrading.md has it."""
    for node in nodes:
        node.stop()
        start_on(launcher, node)
        require(
            ready(node),
            f"{node.id} is not ready after its restart: {node.status().get('waitingFor') or last_line(node)}",
        )


def detail(node, name):
    return node.status().get("details", {}).get(name)


def at_format(number, *nodes):
    return until(lambda: all((detail(node, "entryFormat") or 0) >= number for node in nodes), 30)


def sell(node, fan, seconds=20):
    """Sells the seat A1 unless it is sold. Returns the position, or None."""
    body = {
        "key": fan,
        "events": [{"type": f"sold-to-{fan}", "tags": ["seat:A1"]}],
        "condition": [{"query": {"items": [{"tags": ["seat:A1"]}]}}],
    }
    deadline = time.time() + seconds
    while time.time() < deadline:
        status, answer = node.call("/v1/append", body, 3)
        if status in (200, 409):
            return answer.get("first") if status == 200 else None
        time.sleep(0.1)
    return None


def grow_sell_and_upgrade(earlier, n1):
    """The previous release adds n2 and n3 to the sole voter n1. All roll to this build, and sell the seat. Returns n2, n3 and the position."""
    n2, n3 = Node(heap="256m"), Node(heap="256m")
    n2.voters = n3.voters = ",".join(f"{n.id}={n.peer}" for n in (n1, n2, n3))
    start_on(earlier, n2, n3)
    require(listening(n2, n3), "n2 and n3 did not start")
    for node in (n2, n3):
        added = run(earlier, "member", "add", node.id, node.peer, "--connect", n1.grpc)
        require(added.returncode == 0, said(added))
    n1.voters = n2.voters
    roll_to(KESTREL, n1, n2, n3)
    require(at_format(4, n1, n2, n3), "the format did not move")
    sold = sell(n2, "ann")
    require(sold and until(lambda: all("sold-to-ann" in (names(node) or []) for node in (n2, n3))), "no sale")
    return n2, n3, sold


class LocalCluster:
    """A folder of `kestrel up`. Its seals lie in the script's own folder, and its nodes end with the script."""

    def __init__(self, name="local"):
        self.dir, self.command, self.output = f"{ROOT}/{name}", None, f"{ROOT}/{name}.out"
        atexit.register(self.down)
        crashed = sys.excepthook
        sys.excepthook = lambda *error: (self.down(), crashed(*error))

    def up(self, *options, launcher=KESTREL, seconds=90, **variables):
        """Returns the exit code of `up --detach`, or None if it is still waiting after that time."""
        with open(self.output, "w") as output:
            self.command = subprocess.Popen(
                [launcher, "up", "--detach", "--dir", self.dir, *map(str, options)],
                stdout=output,
                stderr=subprocess.STDOUT,
                env={**os.environ, "RUNTIME_DIRECTORY": SEALS, **variables},
            )
        until(lambda: self.command.poll() is not None, seconds)
        return self.command.poll()

    def said(self):
        return open(self.output).read().strip()[-600:]

    def down(self):
        if self.command:
            self.command.kill()
            self.command.wait()
            self.command = None
            kestrel("down", "--dir", self.dir)

    def do(self, *words, launcher=KESTREL):
        return run(launcher, *words, "--dir", self.dir)


def grown_from_one_and_upgraded():
    """The previous release founds n1 alone, and after a snapshot of its disk adds n2 and n3. All roll to this build, and sell a seat.
    Returns the nodes, the snapshot and the position. n1 keeps its first command line."""
    earlier = previous_release()
    (n1,) = cluster_on(earlier, 1)
    alone = n1.voters
    require(commit(n1, "before"), "no commit")
    n1.stop()
    copy = snapshot(n1)
    roll_to(earlier, n1)
    n2, n3, sold = grow_sell_and_upgrade(earlier, n1)
    n1.voters = alone
    time.sleep(2)  # a checkpoint
    return n1, n2, n3, copy, sold


def adopt(node):
    done = kestrel("member", "adopt", node.data)
    require(done.returncode == 0, f"the folder of {node.id} was not adopted: {said(done)}")


def upgraded_after_a_long_first_era():
    """Under the previous release n1 takes 300 large events alone, and n2 and n3 are added. All roll to this build, n3 leads, and a seat
    is sold. Peers reach n1 through the door."""
    from disk_lib import incompressible

    earlier = previous_release()
    n1, n2, n3 = Node(), Node(), Node()
    door = Door(n1.peer)
    n1.options += ["--advertise-peer", door.address]
    n1.voters = n2.voters = n3.voters = f"n1={door.address}"
    start_on(earlier, n1)
    require(listening(n1) and run(earlier, "init", "--connect", n1.grpc).returncode == 0 and ready(n1), "no cluster")
    for i in range(300):
        data = incompressible(20000)
        require(until(lambda i=i, data=data: n1.append(f"old-{i}", data=data)), "no commit")
    start_on(earlier, n2, n3)
    for node in (n2, n3):
        require(
            listening(node) and run(earlier, "member", "add", node.id, node.peer, "--connect", n1.grpc).returncode == 0,
            f"{node.id} was not added",
        )
    n1.voters = f"n1={door.address},n2={n2.peer},n3={n3.peer}"
    roll_to(KESTREL, n1, n2, n3)
    require(at_format(4, n1, n2, n3), "the format did not move")
    lead(n3)
    sold = commit(n3, "sold-to-ann")
    require(sold and until(lambda: n2.status().get("head") == sold), "no commit")
    return n1, n2, n3, door, sold
