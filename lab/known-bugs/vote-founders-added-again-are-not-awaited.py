"""Five founders shrink to three, and grow back by the same two names while n3 is down. Every --voters is up to date. Two of the five
disks go back to the time of three. With n3 they elect a leader while n4 and n5 are paused, and a seat sells twice.

CONTROL=1 grows back by two new names."""
import os, shutil, sys, time
from rig import *

CONTROL = os.environ.get("CONTROL")


def sell(node, fan):
    return node.call("/v1/append", {"events": [{"type": "SeatSold", "tags": ["seat:A1"], "data": fan}], "key": fan,
                                    "condition": [{"query": {"items": [{"tags": ["seat:A1"]}]}}]})


def name_voters(*nodes):
    for node in nodes:
        node.voters = ",".join(f"{n.id}={n.peer}" for n in nodes)


def member(*words):
    done = kestrel("member", *words, "--connect", n1.grpc)
    require(done.returncode == 0, done.stderr)


def snapshot(node):
    require(until(lambda: node.append(f"opening{time.time()}")), "no append")
    time.sleep(1.5)
    node.freeze()
    shutil.copytree(node.data, node.data + ".snapshot")
    node.thaw()


def put_back(node):
    node.reboot()
    shutil.rmtree(node.data)
    shutil.copytree(node.data + ".snapshot", node.data)


def show():
    for node in NODES:
        s = node.status()
        sales = [(e["position"], e["data"]) for e in (s.get("ready") and node.events()) or [] if e["type"] == "SeatSold"]
        print(node.id, s.get("role"), [m["id"] for m in s.get("members", [])], sales, s.get("waitingFor"))


n1, n2, n3, n4, n5 = cluster(5)
for node in (n4, n5):
    member("remove", node.id)
    node.reboot()
    node.wipe()
require(ready(n1, n2, n3), "not shrunk")
snapshot(n1)
snapshot(n2)
n3.stop()
away = (Node(), Node()) if CONTROL else (n4, n5)
name_voters(n1, n2, n3, *away)
for node in away:
    node.start()
    require(listening(node), "no newcomer")
    member("add", node.id, node.peer)
require(ready(n1, n2, *away), "not grown")
status, first = sell(n1, "ada")
require(status == 200, "no sale")

put_back(n1)
put_back(n2)
for node in away:
    node.freeze()
for node in (n1, n2, n3):
    node.start()
sold = until(lambda: sell(n3, "bob")[0] == 200, 20)
show()
for node in away:
    node.thaw()
time.sleep(5)
show()
expect(not sold, f"seat A1 was sold to ada at {first['first']}, and then to bob")
require(until(lambda: sell(n3, "bob")[0] == 409), "the cluster never answered")
