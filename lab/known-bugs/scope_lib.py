"""Secured nodes of one cluster, with tokens of any grant and scope."""

import http.client
import io
import json
import random
import socket
import ssl
import string
from pathlib import Path

from rig import ROOT, Node, kestrel, require, until

SECRETS = f"{ROOT}/secrets"
# What `kestrel up` gives to a read replica.
SMALL = {
    "KESTREL_JAVA_OPTS": "-Xms60m -Xmx60m -Xmn12m -XX:MetaspaceSize=64m -XX:-UseShenandoahGC -XX:-UseZGC -XX:+UseSerialGC "
    "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -Djdk.nio.maxCachedBufferSize=131072 -Dio.netty.allocator.type=unpooled"
}


def token(name):
    return open(f"{SECRETS}/{name}.token").read().strip()


def add_token(name, grant, *scope):
    made = kestrel("token", "add", name, grant, *scope, "--tokens", f"{SECRETS}/tokens")
    require(made.returncode == 0, made.stderr)
    Path(f"{SECRETS}/{name}.token").write_text(made.stdout)


def noise(length):
    """Text that hardly compresses."""
    return "".join(random.choices(string.ascii_letters + string.digits, k=length))


class Secured(Node):
    """`call` uses the admin's token unless it is given the name of another."""

    def link(self, timeout=8):
        return http.client.HTTPSConnection(
            self.http, timeout=timeout, context=ssl.create_default_context(cafile=f"{SECRETS}/ca.pem")
        )

    def connect(self, grpc=False):
        """A TLS socket to one of the client ports."""
        tls = ssl.create_default_context(cafile=f"{SECRETS}/ca.pem")
        if grpc:
            tls.set_alpn_protocols(["h2"])
        return tls.wrap_socket(
            socket.create_connection(("127.0.0.1", self.port + (0 if grpc else 1)), 20), server_hostname="127.0.0.1"
        )

    def raw(self, path, body=None, timeout=8, method=None, by="admin"):
        link = self.link(timeout)
        try:
            if body is not None and not isinstance(body, bytes):
                body = json.dumps(body, separators=(",", ":"), ensure_ascii=False).encode()
            link.request(
                method or ("POST" if body is not None else "GET"),
                path,
                body,
                {"Authorization": f"Bearer {token(by)}"} if by else {},
            )
            reply = link.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            link.close()

    def call(self, path, body=None, timeout=8, method=None, by="admin"):
        status, text = self.raw(path, body, timeout, method, by)
        try:
            return status, json.loads(text or "{}")
        except ValueError:
            return 0, {}

    def fate(self):
        """How the process ended, for a complaint."""
        lines = [
            line.strip()
            for line in io.StringIO(Path(self.log).read_text(errors="replace"))
            if "Error" in line or "ERROR" in line or "Exception" in line
        ]
        return f"{self.id} exit code {self.process.poll()}: {' / '.join(lines[-2:])[:400]}"


def secured_cluster(voters, replicas=0, heap="512m", flags=""):
    """Returns the voters and then the read replicas, which are as small as those of `kestrel up`. `heap` may list one for each voter."""
    heaps = [heap] * voters if isinstance(heap, str) else heap
    nodes = [Secured(heap=size) for size in [*heaps, *["60m"] * replicas]]
    made = kestrel(
        "certs", "--cluster", "tickets", "--out", SECRETS, *(f"{node.id}=127.0.0.1" for node in nodes), timeout=900
    )
    require(made.returncode == 0, made.stderr)
    for node in nodes:
        node.options += ["--tls", f"{SECRETS}/{node.id}", "--tokens", f"{SECRETS}/tokens"]
    for node in nodes[:voters]:
        node.voters = ",".join(f"{n.id}={n.peer}" for n in nodes[:voters])
        node.env = {"KESTREL_JAVA_OPTS": f"-Xms{node.heap} -Xmx{node.heap} {flags}".strip()}
        node.start()
    require(until(lambda: all("node" in node.status() for node in nodes[:voters]), 120), "the voters did not start")
    require(
        until(lambda: nodes[0].call("/v1/admin/init", {}, 30)[0] == 200 or nodes[0].status().get("ready")), "no cluster"
    )
    for node in nodes[voters:]:
        node.options += ["--replica-of", ",".join(n.peer for n in nodes[:voters])]
        node.env = SMALL
        node.start()
    require(until(lambda: all(node.status().get("ready") for node in nodes), 120), "the nodes are not ready")
    require(until(lambda: nodes[0].call("/v1/consumers")[0] == 200), "the entry format did not rise")
    return nodes
