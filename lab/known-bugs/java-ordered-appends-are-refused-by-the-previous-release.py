"""An upgrade stops nothing (promise 14). This build's Java client sends 10,000 asynchronous sales of one show to a healthy cluster that
still writes the previous release's format, as in a trial with `--max-entry-format 4`. All must commit.

CONTROL=1 appends with inAnyOrder(), as the previous client always did."""

from client_lib import run_java
from rig import CONTROL, cluster, expect

facts = run_java(__file__, cluster(3, "--max-entry-format", 4)[0].grpc, CONTROL)
expect(facts["answers"] == "{Committed=10000}", "the client sends one append of the show at a time, and the rest time out")
