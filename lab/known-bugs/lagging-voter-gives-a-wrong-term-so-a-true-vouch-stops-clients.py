"""After a plain vouch a client "carries on", unless it has seen beyond the fork point (docs/histories.md). `applied_term` is
"the term of a committed entry that lies at or after every position in this message" (store.proto).

An application sells through the voter of its zone, which a bulk load over a slow link has put behind. Meanwhile the lead was handed over.
The power fails just after the sale, and the operator vouches truly: the new history has that sale. The application must carry on.
With CONTROL=1 the lead is not handed over."""

import base64
import os
import socket
import time
from pathlib import Path

import hang_lib
from client_lib import python_client
from consensus_lib import commit, found, lead
from known_lib import buyers, power_cut, settled
from promote_lib import said
from rig import CONTROL, Node, expect, kestrel, ready, require, until


class Link(hang_lib.Link):
    def __init__(self, node):
        host, port = node.peer.split(":")
        self.target, self.cut, self.rates, self.address = (host, int(port)), set(), {}, f"127.0.0.1:{int(port) + 20}"
        self.listener = socket.create_server(("127.0.0.1", int(port) + 20))
        hang_lib.in_parallel(1, self.accept)


k = python_client()
first, second, far = voters = [Node("--zone", zone, "--election-timeout-ms", 2000) for zone in ("a", "b", "far")]
far.peer = far.peer.replace("127.0.0.1", "127.0.0.2")
links = [Link(node) for node in voters]
for node, link in zip(voters, links):
    node.voters = ",".join(f"{each.id}={its.address}" for each, its in zip(voters, links))
    node.options += ["--advertise-peer", link.address]
found(voters)
lead(first)
client = k.Client(f"{first.status()['history']}@{','.join(node.grpc for node in voters)}", zone="far")


def set_rate(rate):
    links[2].rates["127.0.0.1"] = links[0].rates["127.0.0.2"] = links[1].rates["127.0.0.2"] = rate


client.append(k.Event("SeatSold", ["seat:A1"], "ann"))
set_rate(200_000)
for number in range(160):
    poster = {"type": "PosterUploaded", "dataBase64": base64.b64encode(os.urandom(50_000)).decode()}
    require(settled(first, "/v1/append", {"events": [poster], "key": f"poster-{number}"})[0] == 200, "no bulk load")
if not CONTROL:
    lead(second)
time.sleep(3)
require(commit(second, "DoorsOpened"), "no commit")
behind = far.status().get("head")
for number in range(3):
    sold = client.append(k.Event("SeatSold", [f"seat:B{number}"], "ann"))
for node in voters:
    node.process.kill()
power_cut(*voters)
print(f"the last sale is at {sold.last}, and its voter had applied {behind}")
set_rate(1e9)
second = second if CONTROL else first  # the leader never returns
second.start(), far.start()
require(
    until(lambda: all("node" in node.status() for node in (second, far)), 20),
    [Path(node.log).read_text()[-700:] for node in (second, far)],
)
time.sleep(3)
print([node.status().get("waitingFor") for node in (second, far)], flush=True)
vouch = kestrel("member", "vouch", "--all", "--connect", second.grpc)
require(vouch.returncode == 0 and ready(second, far), said(vouch))
parent = second.status()["ancestors"][0]
print(f"the fork point is {parent['fork']['position']}, and sharedThrough {parent['sharedThrough']}")
require(buyers(second, "seat:B2") == ["ann"], "the vouch was false")
require(parent["sharedThrough"] < sold.last, "the disks proved every commit; run it again")
try:
    print(client.append(k.Event("SeatSold", ["seat:C1"], "ann")))
except k.Invalid as stopped:
    expect(False, f"a true vouch that kept all its sales has stopped the client: {stopped}")
