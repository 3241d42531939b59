"""For the bugs that a benchmark shows. Each script runs a small one, so its figures are not those of the full size."""
from rig import *

# The same cores on any machine that has them, since a large one would have room to spare at these sizes.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
CALM_P99_MS = 25


def bench(command):
    """The figures of `kestrel bench`, with the names of the targets that it missed under "missed"."""
    done = kestrel("bench", *command.split(), "--json", "--dir", f"{ROOT}/data", "--reports", f"{ROOT}/reports", timeout=240)
    print(done.stderr, done.stdout, file=sys.stderr)
    require(done.returncode == 0, "the benchmark did not finish, or its audit failed")
    return json.loads(done.stdout)


def require_calm(p99_ms):
    """Comes after the verdict, to guard a pass. Beside a yardstick that was slow itself, anything looks quick."""
    require(p99_ms is not None and p99_ms <= CALM_P99_MS,
            f"the p99 was {p99_ms} ms even in the calm, and over {CALM_P99_MS} ms is no yardstick; are the cores busy?")
