"""With a key, a decision has one outcome wherever it is repeated: if its key has committed the same events, it is accepted
(docs/client.md, and the guides of Python and TypeScript). That must hold for a service whose token has `--read-types` too,
if that token may read and append every type that the decision names (docs/security.md: Scopes).

Each client sells a seat by `decide` with an order's key, and repeats the call, as it would after an Unknown or a restart.
CONTROL=1 uses a token that has no `--read-types`."""

import json
import os
import subprocess
from pathlib import Path

from client_lib import facts_of, program, python_client, typescript_client
from rig import CONTROL, ROOT, Node, expect, java, kestrel, require, until

S = f"{ROOT}/secrets"
require(kestrel("certs", "--cluster", "tickets", "--out", S, "n1=127.0.0.1").returncode == 0, "no certificates")
scope = ["--append-types", "SeatSold"] + ([] if CONTROL else ["--read-types", "SeatSold"])
added = kestrel("token", "add", "box-office", "append", *scope, "--tokens", f"{S}/tokens")
require(added.returncode == 0, added.stderr)
token, ca = added.stdout.strip(), f"{S}/ca.pem"
node = Node("--tls", f"{S}/n1", "--tokens", f"{S}/tokens")
node.start()
require(
    until(
        lambda: kestrel("init", "--connect", node.grpc, "--ca", ca, "--token-file", f"{S}/admin.token").returncode == 0,
        120,
    ),
    "no cluster",
)

k = python_client()
outcomes = {}
with k.Client(node.grpc, tls=ca, token=token, timeout=30) as client:
    sold = k.Fact.exists(k.Query.of("SeatSold", "seat:P1"))

    def logic(facts):
        if facts[sold]:
            raise k.Rejected("taken")
        return k.Event("SeatSold", ["seat:P1", "fan:ada"])

    def buy():
        try:
            return f"accepted at {client.decide([sold], logic, key='order-python').first}"
        except k.KestrelError as error:
            return repr(error)

    outcomes["Python"] = [buy(), buy()]

done = subprocess.run(
    [
        "node",
        "--input-type=module",
        "-e",
        f"""
const {{ Fact, Kestrel }} = await import({json.dumps(os.path.abspath(typescript_client()))});
const kestrel = new Kestrel("{node.grpc}", {{ tls: {{ ca: {json.dumps(Path(ca).read_text())} }}, token: {json.dumps(token)}, timeout: 30000 }});
for (let call = 0; call < 2; call++) {{
  const outcome = await kestrel.decide({{ sold: Fact.exists({{ types: ["SeatSold"], tags: ["seat:T1"] }}) }},
    ({{ sold }}) => sold ? {{ reject: "taken" }} : {{ append: {{ type: "SeatSold", tags: ["seat:T1", "fan:ada"] }} }}, {{ key: "order-typescript" }});
  console.log(outcome.kind === "committed" ? `accepted at ${{outcome.first}}` : JSON.stringify(outcome));
}}
kestrel.close();""",
    ],
    capture_output=True,
    text=True,
    timeout=90,
    check=False,
)
require(done.returncode == 0, done.stderr)
outcomes["TypeScript"] = done.stdout.splitlines()

facts = facts_of(java(program(__file__), node.grpc, ca, token))
outcomes["Java"] = [facts["first"], facts["repeat"]]

for name, (first, repeat) in outcomes.items():
    print(f"{name}: {first}, and then {repeat}")
    require(first.startswith("accepted"), f"{name} did not sell its seat")
wrong = [name for name, (first, repeat) in outcomes.items() if repeat != first]
expect(not wrong, f"the repeat of a committed order was not accepted in {', '.join(wrong)}")
