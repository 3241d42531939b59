"""No rule ever slips (B1, C6), and the guides work as printed (O11).

A backup is taken, and then the rules of docs/modelling.md are set, and kept in a file. The cluster is restored. An operator who says
nothing of rules must be refused, and then gives the options that docs/operations.md prints. Two buyers ask for seats that were sold
before the backup as soon as the cluster is founded, one over HTTP and one with a client. Both must be declined.

With CONTROL=1 the rules are set before the backup, so that the restore meets one.
"""

import re
from pathlib import Path

from promote_lib import found, said
from recipe_lib import set_the_guides_rules, story
from rig import CONTROL, ROOT, cluster, expect, kestrel, ready, require
from runbook_lib import address_list, commit, restore_on, restore_runbook, send

printed = re.findall(r"^    kestrel restore \S+ --data \S+ (.*)$", restore_runbook(), re.MULTILINE)
require(printed, "the guide's restore has changed; this script must follow it")
backup, rules = f"{ROOT}/backup", f"{ROOT}/rules.jsonl"

nodes = cluster(3, heap="256m")
node, seats = nodes[0], ("seat:gig/A1", "seat:gig/A2")
for seat in seats:
    commit(node, "SeatSold", seat, "fan:ada")
if CONTROL:
    set_the_guides_rules(node, "Rules")
require(kestrel("backup", backup, "--connect", node.grpc).returncode == 0, "no backup")
set_the_guides_rules(node, "Rules")
require(send(node, "SeatSold", seats[0], "fan:zoe")[0] == 412, "the rule does not hold")
Path(rules).write_text(kestrel("rule", "list", "--json", "--connect", node.grpc).stdout)
addresses = address_list(node)

options = ["--parent-dead"]
unsaid = kestrel("restore", backup, "--data", f"{ROOT}/unsaid", *options)
print("with no word about rules:", said(unsaid))
if unsaid.returncode != 0:
    options = [rules if word == "rules.jsonl" else word for word in printed[0].split()]
restore_on(nodes, backup, *options)
require(found(nodes).returncode == 0 and ready(*nodes), "no restored cluster")

over_http = send(node, "SeatSold", seats[0], "fan:bo")
with_a_client = kestrel("append", "SeatSold", "--tag", seats[1], "--tag", "fan:cy", "--connect", addresses)
print("the second buyers:", *over_http, said(with_a_client))
twice = {seat: buyers for seat in seats if len(buyers := story(node, seat)) > 1}
expect(not twice, f"the rule held before the restore, yet seats were sold twice: {twice}")
