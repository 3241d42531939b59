"""What the scripts about promotion, small replicas and salvage share."""

import atexit
import base64
import os
import shutil
import subprocess
import sys
import time
import uuid

from rig import NODES, ROOT, Node, kestrel, listening, require


def folder(name):
    os.makedirs(f"{ROOT}/{name}", exist_ok=True)
    return f"{ROOT}/{name}"


def replica_of(members, *options, heap="256m"):
    node = Node("--replica-of", ",".join(member.peer for member in members), *options, heap=heap)
    node.start()
    return node


def found(nodes, *options):
    """Starts these as the voters of a new cluster, on whatever their folders hold. Returns what `init` gave."""
    for node in nodes:
        node.voters, node.options = ",".join(f"{n.id}={n.peer}" for n in nodes), list(options)
        node.start()
    require(listening(*nodes), "the new voters did not start")
    return kestrel("init", "--connect", nodes[0].grpc)


def archived(node):
    return node.status().get("details", {}).get("archive", {}).get("position")


def promote(node, *more):
    rules = [] if any(str(word).endswith("-rules") for word in more) else ["--keep-rules"]
    lost_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    return kestrel("promote", "--data", node.data, "--old-voters-stopped", "--lost-at", lost_at, *rules, *more)


def said(process):
    return f"[{process.returncode}] {(process.stdout + process.stderr).strip()[-700:]}"


class SmallDisk:
    """A file system in memory, of so many MiB. Needs root."""

    def __init__(self, name, mebibytes):
        self.point = folder(name)
        require(
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={mebibytes}m,mode=700", "tmpfs", self.point], check=False
            ).returncode
            == 0,
            "cannot mount",
        )
        atexit.register(self.unmount)
        crashed = sys.excepthook
        sys.excepthook = lambda *error: (self.unmount(), crashed(*error))

    def resize(self, mebibytes):
        subprocess.run(["mount", "-o", f"remount,size={mebibytes}m", self.point], check=True)

    def free(self):
        return shutil.disk_usage(self.point).free >> 20

    def unmount(self):
        for node in NODES:
            node.kill()
        subprocess.run(["umount", self.point], check=False)


def bulk(node, count, kibibytes=256, name="Bulk"):
    """Appends data that does not compress. Returns the last position."""
    for _ in range(count):
        body = {
            "events": [{"type": name, "dataBase64": base64.b64encode(os.urandom(kibibytes << 10)).decode()}],
            "key": uuid.uuid4().hex,
        }
        while (answer := node.call("/v1/append", body, 20))[0] != 200:
            time.sleep(0.2)
    return answer[1]["last"]


def segments(node):
    return sorted(f"{node.data}/log/{name}" for name in os.listdir(f"{node.data}/log") if name.endswith(".log"))


def spoil(path, offset, length=1):
    with open(path, "r+b") as file:
        file.seek(offset)
        was = file.read(length)
        file.seek(offset)
        file.write(bytes(length) if length > 1 else bytes([was[0] ^ 0x10]))
