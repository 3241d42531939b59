"""The TypeScript client needs Node 20 or later (`engines`), and its README connects with TLS to IP addresses. The guides' examples
work as printed, and clients check the host's name.

A node is secured as docs/security.md says, with a certificate for 127.0.0.1. The client is made as in the README's "TLS and tokens",
and appends once, on Node 25 and on Node 26. Each must commit. It must also refuse a second node at 127.0.0.1, whose certificate is
from the same authority but names another host.

npm fetches each Node from its package `node`. NODES may name the programs instead, separated by commas.
With CONTROL=1 it runs on Node 24, or on CONTROL_NODES.
"""

import json
import os
import subprocess
from pathlib import Path

from client_lib import typescript_client
from rig import CONTROL, ROOT, Node, expect, kestrel, require, until


def fetched(version):
    folder = f"{ROOT}/node-{version}"
    os.makedirs(folder)
    done = subprocess.run(
        ["npm", "install", "--prefix", folder, "--no-audit", "--no-fund", f"node@{version}"],
        cwd=folder,
        capture_output=True,
        text=True,
        check=False,
    )
    require(done.returncode == 0, f"no Node {version}: {done.stderr[-1000:]}")
    return f"{folder}/node_modules/node/bin/node"


given = os.environ.get("CONTROL_NODES" if CONTROL else "NODES")
programs = given.split(",") if given else [fetched(version) for version in ((24,) if CONTROL else (25, 26))]
typescript, secrets = os.path.abspath(typescript_client()), f"{ROOT}/secrets"
require(
    kestrel("certs", "--cluster", "tickets", "--out", secrets, "n1=127.0.0.1", "n2=elsewhere.invalid").returncode == 0,
    "no certificates",
)
node, misnamed = (
    Node("--tls", f"{secrets}/{name}", "--tokens", f"{secrets}/tokens", heap="256m") for name in ("n1", "n2")
)
node.start(), misnamed.start()
require(
    until(
        lambda: (
            kestrel(
                "init", "--connect", node.grpc, "--ca", f"{secrets}/ca.pem", "--token-file", f"{secrets}/admin.token"
            ).returncode
            == 0
        )
    ),
    "no cluster",
)
require(until(lambda: " is up" in Path(misnamed.log).read_text()), "the second node did not start")


def append(program, to):
    done = subprocess.run(
        [
            program,
            "--input-type=module",
            "-e",
            f"""
import {{ readFile }} from "node:fs/promises";
const {{ Kestrel }} = await import({json.dumps(typescript)});
const kestrel = new Kestrel(["{to.grpc}"], {{
  tls: {{ ca: await readFile("ca.pem") }},
  token: await readFile("append.token", "utf8"),
}});
console.log(process.version, JSON.stringify(await kestrel.append({{ type: "SeatSold" }})));
kestrel.close();""",
        ],
        cwd=secrets,
        capture_output=True,
        text=True,
        timeout=60,
        check=False,
    )
    said = done.stdout.strip() or done.stderr.strip()[-600:]
    print(to.id, said)
    return said


failed = [said for program in programs if '"committed"' not in (said := append(program, node))]
expect(not failed, f"with TLS to an IP address the client never connects: {failed}")
unchecked = [said for program in programs if "cert" not in (said := append(program, misnamed)).lower()]
expect(not unchecked, f"the client did not object to a certificate for another host: {unchecked}")
