"""An entry that the archive has must be repaired from it, also if it is the archive's last, and the archive must go on.

The header of the last archived entry is damaged on the only voter, and more is appended before anyone has noticed.
The archive's interval is long, so that all those appends fit between two uploads.
"""

from pathlib import Path

from disk_lib import BATCH, fill, flip, last_words, records, segments
from rig import ROOT, cluster, expect, require, until

place = Path(ROOT, "archive")
place.mkdir()


def archived_position() -> int:
    return max((int(file.name.split(".")[1]) for file in place.glob("*/log/**/[!.]*") if file.is_file()), default=0)


(node,) = cluster(1, "--size", "tiny", "--archive", place, "--archive-interval-ms", 15_000)
fill(node, 20)
require(until(lambda: archived_position() == 20, 45), "nothing is archived")
victim = [record for record in records(*segments(node)) if record.kind == BATCH][-1]
fill(node, 60, prefix="later")
require(archived_position() == 20, "the archive was too quick")
flip(victim.file, victim.offset + 30)

expect(
    until(lambda: len(node.events() or []) == 80 and archived_position() == 80, 60),
    f"after 60 s the archive is at {archived_position()} of 80, or the log cannot be read: {last_words(node)}",
)
