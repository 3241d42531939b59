"""A node with a P-521 key must either serve, or refuse to start and say why. Needs openssl.

The certificates come from an authority of the operator's own, and name the role of a voter, without which `init` refuses.
"""

import shutil
import subprocess
from pathlib import Path

from rig import ROOT, Node, expect, kestrel, require, until

AUTHORITY = "basicConstraints=critical,CA:TRUE\nkeyUsage=critical,keyCertSign\n"
VOTER = (
    "subjectAltName=IP:127.0.0.1,URI:urn:kestrel:cluster:tickets,URI:urn:kestrel:role:voter\n"
    "extendedKeyUsage=serverAuth,clientAuth\n"
)


def openssl(words: str) -> None:
    done = subprocess.run(["openssl", *words.split()], cwd=ROOT, capture_output=True, text=True, check=False)
    require(done.returncode == 0, done.stderr)


def issue(name: str, signer: str, extensions: str, curve: str) -> None:
    Path(ROOT, "ext").write_text(extensions)
    openssl(f"genpkey -algorithm EC -pkeyopt ec_paramgen_curve:{curve} -out {name}.key")
    openssl(f"req -new -key {name}.key -subj /CN={name} -out csr")
    openssl(f"x509 -req -in csr {signer} -days 365 -extfile ext -out {name}.pem")


def judge(curve: str) -> None:
    issue(curve, "-CA root.pem -CAkey root.key", VOTER, curve)
    folder = Path(ROOT, f"{curve}-tls")
    folder.mkdir()
    for made, wanted in ("root.pem", "ca.pem"), (f"{curve}.key", "node.key"), (f"{curve}.pem", "node.pem"):
        shutil.copy(Path(ROOT, made), folder / wanted)
    node = Node("--tls", folder, heap="256m")
    node.start()
    said = Path(node.log).read_text
    require(until(lambda: not node.runs() or " is up" in said(), 120), "the node neither started nor exited")
    if not node.runs():
        require(curve == "P-521", said())
        words = said().replace(str(folder), "")
        expect("521" in words or "curve" in words, "refused, without naming the curve")
        return
    done = kestrel("init", "--connect", node.grpc, "--ca", f"{ROOT}/root.pem", "--timeout", 15)
    (expect if curve == "P-521" else require)(done.returncode == 0, f"{curve}: the node is up, but: {done.stderr}")
    node.kill()


issue("root", "-key root.key", AUTHORITY, "P-256")
judge("P-384")
judge("P-521")
