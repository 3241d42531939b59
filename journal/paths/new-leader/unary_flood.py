"""Unary purchases in raw HTTP/2 against one node: unary_flood.py PORT. It costs a fraction of what a gRPC library does."""

import collections
import os
import selectors
import socket
import struct
import sys
import time
from typing import Any


def varint(n: int) -> bytes:
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number: int, body: bytes) -> bytes:
    return bytes([number << 3 | 2]) + varint(len(body)) + body


def frame(kind: int, flags: int, stream: int, body: bytes) -> bytes:
    return struct.pack(">IBI", len(body) << 8 | kind, flags, stream) + body


def headers(path: bytes) -> bytes:
    return b"\x83\x86\x04" + bytes([len(path)]) + path + b"\x0f\x10\x10application/grpc"


def message(body: bytes) -> bytes:
    return struct.pack(">BI", 0, len(body)) + body


selector, under_way, refused = selectors.DefaultSelector(), 0, 0
waits: list[float] = []
TAG = b"seat:" + b"#" * 12
QUERY = field(1, field(2, TAG))
READ = headers(b"/kestrel.v1.Store/Read"), message(field(1, field(1, QUERY) + b"\x20\x02") * 2 + b"\x10\x00")
APPEND = (
    headers(b"/kestrel.v1.Store/Append"),
    message(
        field(1, field(1, b"Sold") + field(2, TAG) + field(3, b"x" * 300)) + field(2, field(1, QUERY)) + field(3, TAG)
    ),
)


class Server:
    open: dict[int, list[Any]]
    queue: collections.deque[list[Any]]

    def __init__(s) -> None:
        s.socket = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
        s.socket.setblocking(False)
        s.socket.setsockopt(6, socket.TCP_NODELAY, 1)
        s.out = bytearray(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + frame(8, 0, 0, struct.pack(">I", 1 << 30))
        )
        s.unread, s.open, s.queue, s.id = b"", {}, collections.deque(), -1
        selector.register(s.socket, selectors.EVENT_READ, s)

    def write(s) -> None:
        while s.queue and len(s.open) < 4096:
            call = s.queue.popleft()
            s.id += 2
            s.open[s.id] = call
            s.out += frame(1, 4, s.id, call[0][0]) + frame(0, 1, s.id, call[0][1].replace(TAG, call[1]))
        try:
            if s.out:
                del s.out[: s.socket.send(s.out)]
        except BlockingIOError:
            pass

    def read(s, now: float) -> None:
        global under_way, refused
        data, at = s.unread + s.socket.recv(1 << 20), 0
        while at + 9 <= len(data):
            head, flags, stream = struct.unpack_from(">IBI", data, at)
            if at + 9 + (head >> 8) > len(data):
                break
            if head & 255 == 0:
                s.open[stream][3] = s.open[stream][0] is READ or data[at + 14] == 10
            elif head & 255 == 3 or (head & 255 == 1 and flags & 1):
                call = s.open.pop(stream, None)
                if call and call[3] and call[0] is READ:
                    s.queue.append([APPEND, call[1], call[2], False])
                elif call:
                    under_way -= 1
                    if call[3]:
                        waits.append(now - call[2])
                    else:
                        refused += 1
            at += 9 + (head >> 8)
        s.unread = data[at:]


servers = [Server() for _ in range(16)]


def run(label: str, seconds: int, rate: float | None = None) -> float:
    global under_way, refused
    start, made, total, line = time.time(), 0, 0, label
    for second in range(1, seconds + 1):
        while (now := time.time()) < start + second:
            for _ in range(int((now - start) * rate) - made if rate else 50 * len(servers) - under_way):
                made += 1
                under_way += 1
                servers[made % len(servers)].queue.append([READ, b"seat:" + os.urandom(6).hex().encode(), now, False])
            for server in servers:
                server.write()
            time.sleep(0.001)
            for key, _ in selector.select(0):
                key.data.read(now)
        waits.sort()
        total += len(waits)
        line += f" {len(waits) // 1000}/{refused // 1000}/{1000 * waits[len(waits) * 99 // 100] if waits else 0:.0f}"
        waits.clear()
        refused = 0
    print(line[-160:], f"= {total // seconds}/s", flush=True)
    return total / seconds


print("thousands committed / refused / p99 ms, each second")
run("warm", 30)
peak = run("peak", 4)
run("calm", 2, peak / 2)
run("rush", 8, 2 * peak)
run("ease", 8, peak / 2)
