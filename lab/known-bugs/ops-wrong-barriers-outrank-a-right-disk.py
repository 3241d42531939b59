"""Every disk is rolled back to one event, and the cluster stops with its verdict. One right disk is left. It must not lose to logs that
hold nothing but the barriers of a later term.

CASE=lag (default): the right disk lacks the archive's last event. It is started, and then the loss is accepted, as archive.md says.
CASE=note: it holds everything, and five events that are in no archive. One wrong voter's behind-archive is damaged.
CASE=late: the same disk returns after the loss was accepted. membership.md: a voter that holds more stops, and keeps its log.
CONTROL=1: lag and note leave that trigger out. In late, the other disks are emptied instead of rolled back, but for one that never leads.
"""
from rig import *

CASE, CONTROL = os.environ.get("CASE", "lag"), os.environ.get("CONTROL")


def has_verdict(node):
    return "its archive shows" in str(node.status().get("waitingFor"))


def put_back(node):
    node.reboot()
    os.rename(node.data, f"{node.data}.wrong")
    os.rename(f"{node.data}.right", node.data)
    node.start()


def accept_loss(*voters):
    for node in voters:
        kestrel("member", "vouch", node.id, "--accept-loss", "--connect", node.grpc)


os.mkdir(f"{ROOT}/archive")
nodes = cluster(3, "--archive", f"{ROOT}/archive")
leader, right, other = leader_and_others(nodes)
require(leader.append("first"), "no commit")
time.sleep(2)
for node in nodes:
    shutil.copytree(node.data, f"{node.data}.snapshot")
for number in range(20):
    if CASE == "lag" and number == 19 and not CONTROL:
        require(until(lambda: right.status()["head"] == 20), "a voter lags")
        right.stop()
    require(leader.append(f"sale-{number}"), "no commit")
require(until(lambda: leader.status()["details"]["archive"]["position"] == 21), "not archived")
held = 21 if CONTROL else 20
if CASE != "lag":
    time.sleep(1.5)
    os.rename(f"{ROOT}/archive", f"{ROOT}/unmounted")
    for number in range(5):
        require(leader.append(f"last-{number}"), "no commit")
    held = 26
require(until(lambda: not right.runs() or right.status()["head"] == held), "a voter lags")

for node in nodes:
    node.reboot()
if CASE != "lag":
    os.rename(f"{ROOT}/unmounted", f"{ROOT}/archive")
for node in nodes:
    os.rename(node.data, f"{node.data}.right")
    if not (CASE == "late" and CONTROL and node is not leader):
        os.rename(f"{node.data}.snapshot", node.data)
    node.start()
if CASE == "late" and CONTROL:
    require(until(lambda: all(node.status().get("history") for node in nodes)), "no start")
else:
    require(until(lambda: all(map(has_verdict, nodes))), "no verdict")
time.sleep(1)

if CASE == "late":
    accept_loss(*nodes)
    require(ready(*nodes), "no new history")
    put_back(right)
    until(lambda: not right.runs() or right.status().get("ready"), 30)
    expect(not right.runs(), f"a voter that held {held} events has joined the new history, and now holds {len(right.events() or [])}")
    sys.exit(0)
if CASE == "note" and not CONTROL:
    other.stop()
    open(f"{other.data}/behind-archive", "w").write("rotten")
    other.start()
put_back(right)
require(listening(*nodes), "no start")
time.sleep(4)
accept_loss(*nodes)
require(until(lambda: right.events() or not right.runs()), "no new history")
kept = max(len(node.events() or []) for node in nodes)
print(*(line for line in open(right.log) if "set aside" in line))
expect(kept >= held, f"the right disk held {held} acknowledged events, and the cluster has {kept}")
