"""What the reproductions about backups, the archive and the command line share."""

import json
import os
import socket
import threading

from rig import ROOT, Node, kestrel, listening, ready, require


def sole(*options, heap="512m"):
    """A cluster of one, founded and ready."""
    node = Node(*options, heap=heap)
    kestrel("--help", timeout=900)
    node.voters = f"{node.id}={node.peer}"
    node.start()
    require(listening(node) and kestrel("init", "--connect", node.grpc).returncode == 0 and ready(node), "no cluster")
    return node


def folder(name):
    os.makedirs(f"{ROOT}/{name}")
    return f"{ROOT}/{name}"


def sell(node, seat, buyer):
    """Sells a seat unless it has been sold. Returns (status, answer)."""
    return node.call(
        "/v1/append",
        {
            "events": [{"type": "SeatSold", "tags": [seat], "data": buyer}],
            "condition": [{"query": {"items": [{"tags": [seat]}]}}],
            "key": f"{seat}-{buyer}",
        },
    )


def archive_of(node):
    return node.status().get("details", {}).get("archive", {})


def files_in(place):
    return sorted(os.path.relpath(f"{at}/{name}", place) for at, _, names in os.walk(place) for name in names)


def archived_position(place):
    """The last position that the names of the segments in a folder reach."""
    return max(
        (
            int(os.path.basename(name).split(".")[1])
            for name in files_in(place)
            if "/log/" in name and not os.path.basename(name).startswith(".")
        ),
        default=0,
    )


def result(process):
    """The last line of what a command printed with --json."""
    return json.loads(process.stdout.splitlines()[-1])


class Relay:
    """Passes TCP on to an address. `on_the_way(bytes)` runs before each piece goes there, and may wait."""

    def __init__(self, target, on_the_way=lambda piece: None):
        self.target, self.on_the_way = ("127.0.0.1", int(target.split(":")[1])), on_the_way
        self.server = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near = self.server.accept()[0]
            try:
                far = socket.create_connection(self.target)
            except OSError:
                near.close()
                continue
            for link in near, far:
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.pump, args=(near, far, True), daemon=True).start()
            threading.Thread(target=self.pump, args=(far, near, False), daemon=True).start()

    def pump(self, source, sink, inward):
        try:
            while piece := source.recv(16384):
                if inward:
                    self.on_the_way(piece)
                sink.sendall(piece)
        except OSError:
            pass
        try:
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass
