"""A leader gives way only if another would do better. Needs root, `ip` and `tc`.

Three sound voters each have a network namespace, and a link of 10 Mbit/s that 300 clients of 4 kB keep full.
With CONTROL=1 the links have 1 Gbit/s.
"""

import os
import sys

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})

import atexit
import collections
import random
import subprocess
import threading
import time

import rig
from consumer_lib import Link
from rig import (
    BASE_PORT,
    CONTROL,
    KESTREL,
    ROOT,
    Node,
    expect,
    leader_and_others,
    listening,
    ready,
    require,
    until,
)


def shell(command):
    require(subprocess.run(command, shell=True, check=False).returncode == 0, f"failed: {command}")


def machine(number):
    node = Node("--insecure", heap="256m")
    net = f"10.13.{number}"
    node.grpc, node.http, node.peer = (f"{net}.2:{BASE_PORT + door}" for door in range(3))
    holder = subprocess.Popen(["unshare", "-n", "sleep", "600"])
    atexit.register(holder.kill)
    require(until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net")), "no namespace")
    enter = f"nsenter -t {holder.pid} -n"
    shell(f"ip link add name v{number} type veth peer name eth0 netns {holder.pid}")
    shell(f"ip addr add {net}.1/24 dev v{number} && ip link set v{number} up")
    shell(f"{enter} sh -c 'ip link set lo up && ip addr add {net}.2/24 dev eth0 && ip link set eth0 up'")
    shell(f"{enter} ip route add 10.13.0.0/16 via {net}.1")
    shell(f"{enter} tc qdisc add dev eth0 root tbf rate {1000 if CONTROL else 10}mbit burst 32k latency 20ms")
    node.launcher = f"{ROOT}/{node.id}.sh"
    with open(node.launcher, "w") as launcher:
        launcher.write(f'#!/bin/sh\nexec {enter} {KESTREL} "$@"\n')
    os.chmod(node.launcher, 0o755)
    return node


rig.kestrel("--help", timeout=500)  # It may have to be built.
shell("ip link set lo up && sysctl -qw net.ipv4.ip_forward=1")
nodes = [machine(number) for number in range(3)]
for node in nodes:
    node.voters = ",".join(f"{n.id}={n.peer}" for n in nodes)
    rig.KESTREL = node.launcher
    node.start()
require(listening(*nodes) and until(lambda: nodes[0].call("/v1/admin/init", {}, 20)[0] == 200) and ready(*nodes), "no cluster")
time.sleep(5)

leader = leader_and_others(nodes)[0]
first_term, answers, end = leader.status()["term"], collections.Counter(), time.time() + 40


def buy():
    links = {node: Link(node, 12) for node in nodes}
    time.sleep(random.random() * 2)
    while time.time() < end:
        sale = {"events": [{"type": "Sold", "data": os.urandom(2000).hex()}], "key": os.urandom(16).hex()}
        answers[links[leader]("/v1/append", sale)[0]] += 1
        time.sleep(random.random() * 0.3)


buyers = [threading.Thread(target=buy) for _ in range(300)]
for buyer in buyers:
    buyer.start()
while any(buyer.is_alive() for buyer in buyers):
    leader = leader_and_others(nodes)[0]
    time.sleep(0.3)
terms = leader.status()["term"] - first_term
print(f"{terms} new terms, answers {dict(answers)}")
expect(terms == 0, f"sound leaders were unseated {terms} times")
