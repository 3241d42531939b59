"""A node with TLS and tokens, and just enough protobuf and HTTP/2 to talk to it with the standard library alone."""

import http.client
import io
import json
import resource
import socket
import ssl
import struct
import time
from pathlib import Path

from rig import ROOT, Node, kestrel, require, until

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
SECRETS = f"{ROOT}/secrets"
# What `kestrel up` gives to a small node.
SMALL = {
    "KESTREL_JAVA_OPTS": "-Xms60m -Xmx60m -Xmn12m -XX:MetaspaceSize=64m -XX:-UseShenandoahGC -XX:-UseZGC -XX:+UseSerialGC "
    "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -Djdk.nio.maxCachedBufferSize=131072 -Dio.netty.allocator.type=unpooled"
}


def token(grant):
    return open(f"{SECRETS}/{grant}.token").read().strip()


class SecureNode(Node):
    """A cluster of one, set up as docs/security.md says. `call` uses the admin's token unless it is given another."""

    def __init__(self, *options, heap="512m"):
        super().__init__(*options, heap=heap)
        made = kestrel("certs", "--cluster", "tickets", "--out", SECRETS, f"{self.id}=127.0.0.1", timeout=900)
        require(made.returncode == 0, made.stderr)
        self.options += ["--tls", f"{SECRETS}/{self.id}", "--tokens", f"{SECRETS}/tokens"]
        self.tls, self.tls_h2 = (ssl.create_default_context(cafile=f"{SECRETS}/ca.pem") for _ in range(2))
        self.tls_h2.set_alpn_protocols(["h2"])

    def found(self):
        self.start()
        require(until(lambda: "node" in self.status()), "the node did not start")
        self.call("/v1/admin/init", {})
        require(until(lambda: self.status().get("ready")), "the node is not ready")
        return self

    def call(self, path, body=None, timeout=8, method=None, grant="admin"):
        link = http.client.HTTPSConnection(self.http, timeout=timeout, context=self.tls)
        try:
            link.request(
                method or ("POST" if body is not None else "GET"),
                path,
                None if body is None else json.dumps(body),
                {"Authorization": f"Bearer {token(grant)}"} if grant else {},
            )
            reply = link.getresponse()
            return reply.status, json.loads(reply.read() or "{}")
        except (OSError, ValueError, http.client.HTTPException):
            return 0, {}
        finally:
            link.close()

    def connect(self, grpc=False, slow=False):
        """A TLS socket to one of the client ports. A slow one has the buffers of a poor link."""
        plain = socket.socket()
        if slow:
            plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        plain.settimeout(10)
        plain.connect(("127.0.0.1", self.port + (0 if grpc else 1)))
        return (self.tls_h2 if grpc else self.tls).wrap_socket(plain, server_hostname="127.0.0.1")

    def fate(self):
        """How the process ended, for a complaint."""
        lines = [
            line.strip()
            for line in io.StringIO(Path(self.log).read_text(errors="replace"))
            if "Error" in line or "ERROR" in line or "Exception" in line
        ]
        return f"exit code {self.process.poll()}: {' / '.join(lines[-2:])[:400]}"

    def survives(self, seconds=5):
        """Whether it is still running a moment later, and then takes an append."""
        if until(lambda: not self.runs(), seconds):
            return False
        return until(lambda: not self.runs() or self.append(f"after-{time.time()}"), 30) and self.runs()


def varint(value):
    out = b""
    while value > 127:
        out, value = out + bytes([value & 127 | 128]), value >> 7
    return out + bytes([value])


def field(number, value):
    """One protobuf field: a number, or text, bytes or a nested message."""
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    value = value.encode() if isinstance(value, str) else value
    return varint(number << 3 | 2) + varint(len(value)) + value


class Grpc:
    """One HTTP/2 connection. It keeps to flow control when it sends, and reads only when it has to or is told to."""

    def __init__(self, node, grant, window=2**31 - 1):
        self.link, self.bearer = node.connect(grpc=True), f"Bearer {token(grant)}"
        self.last, self.windows, self.data, self.ended, self.unread = -1, {}, {}, set(), b""
        self.link.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + self.frame(4, 0, 0, struct.pack(">HI", 4, window))
            + self.frame(8, 0, 0, struct.pack(">I", 2**30))
        )
        self.first_window = None
        while self.first_window is None:
            self.read()

    @staticmethod
    def frame(kind, flags, stream, payload):
        return struct.pack(">IBI", len(payload) << 8 | kind, flags, stream) + payload

    def headers(self, method, timeout=None):
        """Returns the new stream's id and its first frame."""
        self.last += 2
        self.windows[self.last], self.data[self.last] = self.first_window, b""
        pairs = [
            (":method", "POST"),
            (":scheme", "https"),
            (":path", f"/{method}"),
            ("content-type", "application/grpc"),
            ("authorization", self.bearer),
            *([("grpc-timeout", timeout)] if timeout else []),
        ]
        block = b"".join(
            b"\0" + bytes([len(name)]) + name.encode() + bytes([len(value)]) + value.encode() for name, value in pairs
        )
        return self.last, self.frame(1, 4, self.last, block)

    def start(self, method, message, timeout=None, last=True):
        stream, frame = self.headers(method, timeout)
        self.link.sendall(frame)
        self.send(stream, message, last)
        return stream

    def send(self, stream, message, last=False):
        whole = memoryview(struct.pack(">BI", 0, len(message)) + message)
        for at in range(0, len(whole), 16384):
            while self.windows[stream] < 16384 and stream not in self.ended:
                self.read()
            if stream in self.ended:
                return
            self.windows[stream] -= len(whole[at : at + 16384])
            self.link.sendall(
                self.frame(0, int(last and at + 16384 >= len(whole)), stream, bytes(whole[at : at + 16384]))
            )

    def read(self):
        more = self.link.recv(1 << 16)
        if not more:
            raise ConnectionError("closed")
        self.unread += more
        while len(self.unread) >= 9 and len(self.unread) >= 9 + (length := int.from_bytes(self.unread[:3], "big")):
            kind, flags, stream = struct.unpack(">BBI", self.unread[3:9])
            payload, self.unread = self.unread[9 : 9 + length], self.unread[9 + length :]
            if kind == 0:
                self.data[stream] += payload
            elif kind == 3 or kind == 1 and flags & 1:
                self.ended.add(stream)
            elif kind == 4 and not flags:
                self.first_window = dict(struct.iter_unpack(">HI", payload)).get(4, 65535)
            elif kind == 8 and stream:
                self.windows[stream] += int.from_bytes(payload, "big")

    def finish(self, stream):
        """Waits for the end of a call, and returns the bytes of its first message."""
        while stream not in self.ended:
            self.read()
        return self.data.pop(stream)[5:]

    def call(self, method, message, timeout=None):
        return self.finish(self.start(method, message, timeout))
