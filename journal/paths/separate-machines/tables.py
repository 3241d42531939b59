#!/usr/bin/env python3
"""Prints what `record.py` kept of one run.

    tables.py FOLDER...                  a line for each second
    tables.py FROM UNTIL FOLDER...       each machine's stages, threads and counters between two of those seconds

Stages are mean/p50/p99 in ms. Threads are hundredths of a core: running/waiting for one.
"""

import gzip
import json
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parent.parent / "where-the-time-goes"))
from watch import kind, percentile

Sample = dict[str, Any]


class Machine:
    def __init__(self, folder: str) -> None:
        with gzip.open(f"{folder}/samples.gz") as lines:
            self.samples: dict[int, Sample] = {int(each["at"]): each for each in map(json.loads, lines)}
        found = re.findall(r"^([\d.]+) +(\d+) s (.*)", Path(folder, "progress.txt").read_text(), re.MULTILINE)
        self.progress = {int(second): line for _, second, line in found}
        self.start = round(float(found[-1][0])) - int(found[-1][1])
        self.is_voter = any("voter" in each for each in self.samples.values())

    def figure(self, second: int, name: str) -> float:
        found = re.search(name + r" ([\d,.]+\d|\d)", self.progress.get(second, ""))
        return float(found[1].replace(",", "")) if found else 0


def role(sample: Sample) -> str:
    return {"leader": "L", "follower": "F"}.get(sample.get("status", {}).get("role"), "-")


def cores(first: Sample, last: Sample, *columns: int) -> float:
    return float(sum(last["cpu"][i] - first["cpu"][i] for i in columns) / 100 / (last["at"] - first["at"]))


def grown(first: Sample, last: Sample, prefix: str) -> float:
    before = first.get("metrics", {})
    return float(sum(v - before.get(k, v) for k, v in last.get("metrics", {}).items() if k.startswith(prefix)))


def each_second(machines: list[Machine]) -> None:
    print("s, thousand commits, p99 of buyers on each load machine, crowd; role, thousand appends, busy+stolen cores")
    loads = [machine for machine in machines if not machine.is_voter]
    for second in sorted(loads[0].progress):
        row = f"{second:3} {sum(load.figure(second, 'committed') for load in loads) / 1000:4.0f} |"
        row += "".join(f"{load.figure(second, 'buyers'):5.0f}" for load in loads)
        row += f" |{max(load.figure(second, 'crowd') for load in loads):5.0f} |"
        for machine in machines:
            first, last = (machine.samples.get(loads[0].start + second - back) for back in (1, 0))
            if first and last:
                if machine.is_voter:
                    row += f" {role(last)}{grown(first, last, 'kestrel_appends_total') / 1000:3.0f}"
                stolen = cores(first, last, 7)
                row += f" {cores(first, last, 0, 1, 2, 5, 6):.1f}" + (f"+{stolen:.1f}" if stolen >= 0.2 else "")
        print(row)


def stages(first: Sample, last: Sample) -> str:
    buckets: dict[str, dict[float, float]] = defaultdict(lambda: defaultdict(float))
    sums = {}
    for name, value in last.get("metrics", {}).items():
        if found := re.match(r'kestrel_(\w+?)_(?:duration_)?seconds_bucket.*le="(.*?)"', name):
            row = (re.search(r'stage="(.*?)"', name) or found)[1]
            sums[row] = re.sub(r',?le=.*|{le=.*', "", name.replace("_bucket", "_sum"))
            buckets[row][float(found[2])] += value - first.get("metrics", {}).get(name, 0)
    rows = {row: counts for row, counts in buckets.items() if max(counts.values()) > 0}
    return " ".join(
        f"{row} {1000 * grown(first, last, sums[row]) / max(each.values()):.1f}"
        f"/{percentile(each, 0.5)}/{percentile(each, 0.99)}"
        for row, each in rows.items()
    )


def threads(first: Sample, last: Sample, process: str) -> str:
    running: Counter[str] = Counter()
    waiting: Counter[str] = Counter()
    for task, (name, ran, waited) in last.get(process, {}).items():
        _, ran_before, waited_before = first.get(process, {}).get(task, (name, 0, 0))
        for key in ("all", kind(name)):
            running[key] += ran - ran_before
            waiting[key] += waited - waited_before
    scale = 1e4 * (last["at"] - first["at"])
    return " ".join(f"{k} {v / scale:.0f}/{waiting[k] / scale:.0f}" for k, v in running.most_common(18) if v > 2 * scale)


def between(machines: list[Machine], since: int, until: int) -> None:
    start = next(machine.start for machine in machines if not machine.is_voter)
    for number, machine in enumerate(machines):
        first, last = (machine.samples[min(machine.samples, key=lambda at: abs(at - start - s))] for s in (since, until))
        span = last["at"] - first["at"]
        disk = [y - x for x, y in zip(first["disk"], last["disk"], strict=True)]
        tcp = {name: (last["tcp"][name] - first["tcp"][name]) / span for name in ("InSegs", "OutSegs", "RetransSegs")}
        print(
            f"== {number} {role(last)} busy {cores(first, last, 0, 1, 2, 5, 6):.1f} stolen {cores(first, last, 7):.1f}",
            f"reads {disk[0] / span:.0f}/s {disk[3] / max(disk[0], 1):.2f}ms writes {disk[6] / span / 2048:.0f}MiB/s",
            *(f"{name} {rate:.0f}" for name, rate in tcp.items()),
            f"appends {grown(first, last, 'kestrel_appends_total') / span:.0f}",
            f"shed {grown(first, last, 'kestrel_requests_shed'):.0f}",
        )
        print("  ", threads(first, last, "voter" if machine.is_voter else "driver"))
        if machine.is_voter:
            before, after = (each.get("status", {}).get("details", {}).get("fronts", {}) for each in (first, last))
            counts = {name: n - before.get(name, 0) for name, n in after.items() if isinstance(n, int)}
            print("  ", stages(first, last), {name: n for name, n in counts.items() if n})


if __name__ == "__main__":
    if sys.argv[1].isdigit():
        between([Machine(folder) for folder in sys.argv[3:]], int(sys.argv[1]), int(sys.argv[2]))
    else:
        each_second([Machine(folder) for folder in sys.argv[1:]])
