"""While the voters can reach each other, commits resume within two seconds of a fault.

A firewall between the voters fails over and forgets their open connections: those carry nothing more, and nobody is told. New
connections work at once. CONTROL=1 resets the connections instead.
"""

import itertools
import socket
import threading
import time

import rig
from rig import expect, require

ROUNDS, LIMIT = 7, 2.0
generation, ends = 0, []
background = lambda work, *words: threading.Thread(target=work, args=words, daemon=True).start()


def pump(source, sink, born):
    try:
        while data := source.recv(65536):
            born == generation and sink.sendall(data)
    except OSError:
        pass
    born == generation and hang_up(sink)


def hang_up(end):
    try:
        end.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def firewall(listener, port):
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        for end in (near, far):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1), ends.append(end)
        background(pump, near, far, generation), background(pump, far, near, generation)


nodes = [rig.Node() for _ in range(3)]
rig.kestrel("--help", timeout=900)
for node in nodes:
    node.voters = ",".join(f"{n.id}=127.0.0.1:{n.port + 100}" for n in nodes)
    node.options += ["--advertise-peer", f"127.0.0.1:{node.port + 100}"]
    background(firewall, socket.create_server(("127.0.0.1", node.port + 100)), node.port + 2)
    node.start()
require(
    rig.listening(*nodes) and rig.kestrel("init", "--connect", nodes[0].grpc).returncode == 0 and rig.ready(*nodes),
    "no cluster",
)
commits = []


def sell(node):
    while True:
        if node.call("/v1/append?timeoutMillis=150", {"events": [{"type": "SeatSold"}]})[0] == 200:
            commits.append(time.monotonic())
        time.sleep(0.02)


for node in nodes:
    background(sell, node)
pauses = []
for _ in range(ROUNDS):
    time.sleep(5.1)
    require(rig.until(lambda: commits and commits[-1] > time.monotonic() - 0.1), "no commits before the fault")
    began = time.monotonic()
    if rig.CONTROL:
        for end in ends[:]:
            hang_up(end)
    else:
        generation += 1
    time.sleep(6)
    times = sorted([began, time.monotonic(), *(t for t in commits if t > began)])
    pauses.append(round(max(b - a for a, b in itertools.pairwise(times)), 2))
print(f"commits paused for {pauses} s")
expect(
    sum(pause > LIMIT for pause in pauses) <= ROUNDS // 2,
    f"commits paused for {pauses} s, though every new connection worked",
)
