"""An import keeps follow-ups, and pending ones fire later (S10, F2). The guides work as printed (O11).

docs/importing.md says that `kestrel read --export` prints a cluster's history for an import, and that `kestrel read --json` "does too,
but without the keys". Ada holds a seat, with its release as a follow-up. The history is printed with each of these commands, and with
both options together, and each is imported into a new cluster. In each, the seat must be released when the hold runs out.
An imported hold has the time that it had left at the last event, so it may take all of its 25 seconds again.

The commands come from the guide. One is left out once its sentence there speaks of follow-ups.
With CONTROL=1 only those with --export are used.
"""

import re
import time

from promote_lib import found, said
from recipe_lib import as_printed, section, set_the_guides_rules, step, story
from rig import CONTROL, ROOT, Node, cluster, expect, kestrel, ready, require, until
from runbook_lib import commit, one_line, send

sentences = re.split(r"(?<=\.) ", one_line(section("docs/importing.md", "The format").split("\n#")[0]))
commands = [command for text in sentences for command in re.findall(r"`(kestrel read [^`]*)`", text)
            if "--export" in command or not (CONTROL or "follow-up" in text)]
require(commands, "the guide names no command that prints a history; this script must follow it")
commands = list(dict.fromkeys([*commands, "kestrel read --export --json"]))

old, = cluster(1, heap="256m")
seat = "seat:gig/A1"
set_the_guides_rules(old, "Rules")
commit(old, "SeatHeld", seat, "fan:ada",
       followUp={"afterMillis": 25_000, "events": [step("SeatReleased", seat, "fan:ada")], "unless": {"items": [{"tags": [seat]}]}})
due = time.time() + 25
printed = {command: as_printed(command, old) for command in commands}
require(all(done.returncode == 0 for done in printed.values()), "a history was not printed")
require(story(old, seat) == ["SeatHeld fan:ada"], "the hold ran out too soon")
old.stop()
time.sleep(max(0, due - time.time()))

stranded = {}
for command, done in printed.items():
    node = Node(heap="256m")
    with open(f"{ROOT}/history.jsonl", "w") as file:
        file.write(done.stdout)
    imported = kestrel("import", file.name, "--data", node.data)
    require(imported.returncode == 0 or "--export" not in command, f"no import: {said(imported)}")
    if imported.returncode != 0:
        continue
    require(found([node]).returncode == 0 and ready(node), "the imported cluster does not serve")
    set_the_guides_rules(node, "Rules")
    until(lambda node=node: len(story(node, seat)) > 1, 25 + 10)
    status, answer = send(node, "SeatHeld", seat, "fan:bo")
    print(f"after `{command}`: {story(node, seat)}")
    if status != 200:
        stranded[command] = answer.get("message")
    node.stop()
expect(not stranded, f"the follow-up was dropped without a word, so the hold never ends, and the next buyer is declined: {stranded}")
