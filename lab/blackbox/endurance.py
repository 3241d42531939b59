"""One cluster lives through an hour of faults (L). Its whole record is judged."""
import itertools, os
from features import CHECKOUT, everything_on, needs_the_checkout, note_small_replicas
from load import now
from rig import Stuck
from schedules import COMPRESS, F2, F3, R, S1, SMALL, X1, schedule

MINUTES = float(os.environ.get("FAULT_MINUTES", 60))


@schedule(replicas=1, flags=SMALL + COMPRESS, disks=True, disk_size="4G", archive=True,
          load=["--seconds", str(60 * MINUTES + 900), "--buyers", "8", "--think", "0.05", "--wide", "2", "--probe-gaps", "2"])
async def L1(r):
    """XR's random faults take turns with power loss everywhere and with faults of the leader. The last turn is played to its end."""
    t0 = now()
    for turn in itertools.cycle((R, X1, R, S1, R, F3, R, F2)):
        await turn(r)
        r.facts["secondsOfFaults"] = round(now() - t0)
        if now() > t0 + 60 * MINUTES:
            return


@schedule(replicas=1, flags=SMALL + COMPRESS, disks=True, disk_size="1G", archive=True, prepare=everything_on,
          load=["--seconds", str(60 * MINUTES + 900), "--buyers", "4", "--think", "0.05", "--wide", "1", "--probe-gaps", "3", "--most-in-doubt", "1500", *CHECKOUT])
async def L2(r):
    """L1's faults, with TLS, scoped tokens, a small replica and the checkout. A turn that does not heal in time fails the run, but does not end it."""
    needs_the_checkout(r, "forbidden", "scopedWrites", "fetchedKiB")
    t0 = now()
    for turn in itertools.cycle((R, X1, R, S1, R, F3, R, F2)):
        try:
            await turn(r)
        except Stuck:
            r.mend()
            await r.healthy(seconds=300)
        await note_small_replicas(r)
        r.facts["secondsOfFaults"] = round(now() - t0)
        if now() > t0 + 60 * MINUTES:
            return
