"""Two conflicting appends never both succeed. A vouch begins a new history, "so that nodes and clients do not take old positions for
new ones" (docs/guarantees.md: promises 2 and 8). Positions mean the same in both only up to `sharedThrough` (docs/recovery.md).

The leader writes Ann's order for three seats at positions 2 to 4, and the power fails before any other voter has it. Snapshots are
taken. The other two go on, and commit other events at 2 to 4. A client in each language reads one of Ann's seats: it is free, as of
head 4. After another power cut the first leader and one other voter come back on the snapshots, and an operator vouches for them.
Ann sends her order again, and it is Committed at 2 to 4. Each client, still running, now sells its seat to Bo unless it was sold after 4.
None may succeed. With CONTROL=1 the vouch is for two disks that have not gone back.
"""

import contextlib
import socket
import sys
import time

import hang_lib
from application_lib import Application
from consensus_lib import commit, found, roll_back, snapshot
from known_lib import buyers, power_cut, settled, tagged
from rig import CONTROL, Node, expect, kestrel, leader_and_others, ready, require, until


class Link(hang_lib.Link):
    """Before a node's peer port. While it is `lossy` nothing arrives there, though the node's own calls go out."""

    lossy = False

    def __init__(self, node):
        host, port = node.peer.split(":")
        self.target, self.address = (host, int(port)), f"127.0.0.1:{int(port) + 20}"
        self.listener = socket.create_server(("127.0.0.1", int(port) + 20))
        hang_lib.in_parallel(1, self.accept)

    def pump(self, source, sink, _):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                if not self.lossy:
                    sink.sendall(data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def vouch_for(*nodes):
    """Starts these, which have rebooted, and runs the command that their status asks for. Returns False if it is refused for a loss."""
    for node in nodes:
        node.start()
    require(
        until(
            lambda: all(
                "vouch" in (node.status().get("waitingFor") or "") for node in nodes
            )
        ),
        "no status asks for a vouch",
    )
    vouch = kestrel("member", "vouch", "--all", "--connect", nodes[0].grpc)
    print("the vouch:", vouch.stdout, vouch.stderr)
    require(
        ready(*nodes) if vouch.returncode == 0 else "--accept-loss" in vouch.stderr,
        "the vouch was neither carried out nor refused",
    )
    return vouch.returncode == 0


Application.build()
nodes = [Node("--election-timeout-ms", 3000, heap="256m") for _ in range(3)]
links = {node: Link(node) for node in nodes}
for node in nodes:
    node.voters = ",".join(f"{each.id}={link.address}" for each, link in links.items())
    node.options += ["--advertise-peer", links[node].address]
found(nodes)
seats = {language: f"seat:{language}" for language in Application.LANGUAGES}
anns_order = {
    "key": "ann",
    "events": [
        {"type": "SeatSold", "tags": [seat], "data": "ann"} for seat in seats.values()
    ],
    "condition": [{"query": tagged(seat)} for seat in seats.values()],
}
addresses = f"{nodes[0].status()['history']}@{','.join(node.grpc for node in nodes)}"
first, second, third = leader_and_others(nodes)
require(
    commit(first, "Opened")
    and until(lambda: all(node.status().get("head") == 1 for node in nodes)),
    "no sale",
)
time.sleep(2)

# A leader writes only what a second voter has checked, so the order comes through one.
links[second].lossy = links[third].lossy = True
require(
    second.call("/v1/append?timeoutMillis=700", anns_order)[0] == 504,
    "Ann's order is not Unknown",
)
for node in (first, second, third):
    node.kill()
links[second].lossy = links[third].lossy = False
copies = {node: snapshot(node) for node in (first, second)}

second.start(), third.start()
require(
    ready(second, third)
    and [commit(second, f"Other{number}") for number in (2, 3, 4)] == [2, 3, 4],
    "the other two do not go on",
)
applications = {language: Application(language, addresses) for language in seats}
for language, application in applications.items():
    require(
        (seen := application("read", seats[language])) == "0 4",
        f"{language} read {seen}",
    )

power_cut(*nodes)
if not CONTROL:
    for node, copy in copies.items():
        roll_back(node, copy)
if not vouch_for(second, third if CONTROL else first):
    require(not CONTROL, "a true vouch failed")
    sys.exit(0)
parent = second.status()["ancestors"][0]
print(
    f"the fork point is {parent['fork']['position']}, and sharedThrough {parent['sharedThrough']}"
)
status, answer = settled(second, "/v1/append", anns_order)
require(status == 200, f"Ann's order got {status} {answer}")
print("Ann's order:", answer)

for language, application in applications.items():
    print(
        f"{language}: the sale to Bo got {application('sell', seats[language], 'bo', 4)[:200]}"
    )
twice = {seat: sold for seat in seats.values() if len(sold := buyers(second, seat)) > 1}
expect(
    not twice,
    f"an `after` of the lost history passed for one of the new, and one log now has {twice}",
)
