"""Only a revoked token loses its rights, and the guides work as printed.

The commands come from docs/security.md. `kestrel certs` makes the folder `secrets/`. The guide's `init` names `ca.pem` and
`admin.token`, so the operator goes to the folder in which that line works. There the guide's `token add` is run, and the file that
it names is copied to the node, as it says. The command must refuse, or else the first tokens must still work.

With CONTROL=1 `token add` is run in the folder where `certs` was.
"""

import http.client
import os
import re
import shlex
import shutil
import ssl
import subprocess
from pathlib import Path

from promote_lib import folder
from recipe_lib import commands_in, section
from rig import CONTROL, KESTREL, ROOT, Node, expect, kestrel, require, until


def printed(heading, words):
    lines = [line for block in commands_in(section("docs/security.md", heading)) for line in block if words in line]
    require(lines, f"docs/security.md has no '{words}'; this script must follow it")
    return shlex.split(lines[0].split(">")[0])[1:]


def run_in(place, *words):
    done = subprocess.run([KESTREL, *words], cwd=place, capture_output=True, text=True, timeout=120, check=False)
    print(f"{os.path.relpath(place, ROOT)}$ kestrel {' '.join(words)}\n[{done.returncode}] {done.stderr.strip()}")
    return done


kestrel("--help", timeout=900)
home = folder("operator")
secrets, tokens = f"{home}/secrets", f"{folder('etc')}/tokens"
require(run_in(home, "certs", "--cluster", "tickets", "n1=127.0.0.1").returncode == 0, "no certificates")
shutil.copy(f"{secrets}/tokens", tokens)
node = Node("--tls", f"{secrets}/n1", "--tokens", tokens, heap="256m")
node.voters = f"{node.id}={node.peer}"
node.start()


def status_with(secret):
    link = http.client.HTTPSConnection(
        node.http, timeout=5, context=ssl.create_default_context(cafile=f"{secrets}/ca.pem")
    )
    try:
        link.request("GET", "/v1/status", headers={"Authorization": f"Bearer {secret.strip()}"})
        return link.getresponse().status
    except OSError:
        return 0
    finally:
        link.close()


first = {grant: Path(f"{secrets}/{grant}.token").read_text() for grant in ("read", "append", "rules", "admin")}
require(until(lambda: all(status_with(secret) == 200 for secret in first.values())), "the first tokens do not work")
init = printed("Securing a cluster", "kestrel init")
init[init.index("--connect") + 1] = node.grpc
place = home if os.path.exists(f"{home}/{init[init.index('--ca') + 1]}") else secrets
require(run_in(place, *init).returncode == 0, "no cluster")

place = home if CONTROL else place
added = run_in(place, *printed("Tokens", "token add"))
require(added.returncode == 0 or not CONTROL, "no token was added")
if added.returncode == 0:
    named = re.search(r"Copy (\S+) to every node", added.stderr)
    require(named, "the command names no file; this script must follow it")
    shutil.copy(os.path.join(place, named[1]), f"{tokens}.new")
    os.replace(f"{tokens}.new", tokens)
    require(until(lambda: status_with(added.stdout) == 200, 10), "the new token does not work")
    refused = {grant: status for grant, secret in first.items() if (status := status_with(secret)) != 200}
    expect(
        not refused,
        f"`token add` silently began a new file, and said to copy it. The tokens that nobody revoked now get {refused}",
    )
