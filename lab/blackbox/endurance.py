"""One cluster lives through an hour of faults (L). Its whole record is judged."""
import itertools, os
from load import now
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
