"""After `vouch --accept-loss` the voters "go on from the most complete log among those that are running" (docs/membership.md).

A cluster has grown from n1 to three voters. n1 loses its disk, and has fetched only entries from when it voted alone when the leader,
n3, dies for good and n1's machine reboots. n2 runs and holds every event. The operator does as the docs say: vouches for n2, and accepts the
loss at n1. Whatever history goes on must hold all that n2 does.

Run it from the project's root.
"""
import os, socket, sys, threading
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../lab/known-bugs"))
from rig import *


def commit(node, name, seconds=20):
    """Repeats one append until it is acknowledged. Returns its position, or None."""
    deadline = time.time() + seconds
    while time.time() < deadline:
        status, answer = node.call("/v1/append", {"events": [{"type": name, "data": ""}], "key": name}, 3)
        if status == 200:
            return answer["first"]
        time.sleep(0.1)
    return None


def names(node):
    """The types of the node's events by a fresh read, or None if it does not answer."""
    events = node.events()
    return None if events is None else [event["type"] for event in events]


def answering(nodes, seconds):
    """The first of these nodes that answers a fresh read within the time, and its events; or (None, None)."""
    deadline = time.time() + seconds
    while time.time() < deadline:
        for node in nodes:
            if node.status().get("ready") and (seen := names(node)) is not None:
                return node, seen
        time.sleep(0.2)
    return None, None


def standing(node):
    return node.status().get("details", {}).get("standing")


def lead(node):
    require(until(lambda: kestrel("member", "transfer-leader", node.id, "--connect", node.grpc).returncode == 0, 30)
            and until(lambda: node.status().get("role") == "leader", 10), f"{node.id} does not lead")


class Door:
    """A TCP proxy before a port. Once it is shut nobody gets in that way. While it is `narrow`, a large packet hangs its connection."""

    def __init__(self, target):
        self.target, self.open, self.narrow, self.bytes_a_second, self.links = target, True, False, None, set()
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=256)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def shut(self):
        self.open = False
        self.hang_up()

    def hang_up(self):
        for link in list(self.links):
            self._end(link)

    def _end(self, link):
        self.links.discard(link)
        try:
            link.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def _accept(self):
        while True:
            near, _ = self.listener.accept()
            try:
                if not self.open:
                    raise OSError
                host, port = self.target.split(":")
                far = socket.create_connection((host, int(port)))
            except OSError:
                near.close()
                continue
            for link in (near, far):
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.links.add(link)
            for ends in ((near, far), (far, near)):
                threading.Thread(target=self._pump, args=ends, daemon=True).start()

    def _pump(self, source, sink):
        try:
            while data := source.recv(1 << 16):
                while self.narrow and len(data) > 8000:
                    time.sleep(0.01)
                if self.bytes_a_second:
                    time.sleep(len(data) / self.bytes_a_second)
                sink.sendall(data)
        except OSError:
            pass
        self._end(source)
        self._end(sink)


def found(nodes):
    kestrel("--help", timeout=900)
    for node in nodes:
        node.voters = node.voters or ",".join(f"{n.id}={n.peer}" for n in nodes)
        node.start()
    require(listening(*nodes) and kestrel("init", "--connect", nodes[0].grpc).returncode == 0 and ready(*nodes), "no cluster")
    return nodes


def grown_with_a_long_first_era():
    """n1 takes 300 large events alone. Then n2 and n3 are added, n3 leads, and a seat is sold. Peers reach n1 through the door."""
    n1, n2, n3 = Node(), Node(), Node()
    door = Door(n1.peer)
    n1.options += ["--advertise-peer", door.address]
    n1.voters = n2.voters = n3.voters = f"n1={door.address}"
    found([n1])
    for i in range(300):
        require(until(lambda: n1.append(f"old-{i}", data="x" * 20000)), "no commit")
    for node in (n2, n3):
        node.start()
        require(listening(node) and kestrel("member", "add", node.id, node.peer, "--connect", n1.grpc).returncode == 0, f"{node.id} was not added")
    n1.voters = f"n1={door.address},n2={n2.peer},n3={n3.peer}"
    lead(n3)
    sold = commit(n3, "sold-to-ann")
    require(sold and until(lambda: n2.status().get("head") == sold), "no commit")
    return n1, n2, n3, door, sold


def has_fetched_some(node):
    return until(lambda: node.status().get("details", {}).get("lastIndex", 0) > 10)


n1, n2, n3, door, sold = grown_with_a_long_first_era()
n1.wipe()
door.bytes_a_second = 200_000
n1.start()
require(has_fetched_some(n1), "n1 fetches nothing")
n3.kill()
n1.stop()
n1.reboot()
door.bytes_a_second = None
n1.start()
require(until(lambda: standing(n1) == "lost_data" and "lastIndex" in n1.status()["details"]), "n1 is not marked as having lost data")
time.sleep(3)
advice = n2.status().get("waitingFor")
risk = n1.call("/v1/admin/vouch", {})[1].get("message")
require(kestrel("member", "vouch", "--connect", n2.grpc).returncode == 0, "n2 was not vouched for")
kestrel("member", "vouch", "--accept-loss", "--connect", n1.grpc)
node, seen = answering([n1, n2], 30)
expect(node is None or "sold-to-ann" in seen,
       f"n2 held all {sold} events, but the new history has {len(seen or [])}."
       f"\n     n2 had said: {advice}\n     n1 had said: {risk}")
print("No node answered." if node is None else f"{node.id} answered with {len(seen)} events, of {sold}.")
