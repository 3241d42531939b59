#!/usr/bin/env python3
"""Runs `kestrel bench onsale` or `history --aged` on Linux, and watches its processes from outside.

    watch.py [--perf] ./kestrel bench history --aged

It prints the report's figures on one line, and then a line for each thing that it measured itself.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Any

WARM_UP = 40
COLD = 5
LOOKS_A_SECOND = 3
FIGURES = {
    "seed": "seed", "audit": "audit", "violations": "violations", "committedPerSecond": "rate",
    "unanswered": "unans", "unansweredAfterKill": "unansKill", "worstP99Ms": "worst", "coldP99Ms": "cold",
    "p99Ms": "p99", "p50Ms": "p50", "slowdown": "slow", "floorP99Ms": "floor", "cores": "cores",
    "allocatedBytesPerAppend": "alloc", "diskReadsPerAppend": "reads", "subscriberLagP99Ms": "sub",
    "driverLateP99Ms": "late", "duringScanP99Ms": "scan", "newLeaderP99Ms": "newLeader", "votesSeconds": "votes",
    "bestPerSecond": "best", "shareOfBest": "share", "unansweredWithNoRetryTime": "noRetryTime",
    "fileReadsPerAppend": "asked", "elections": "elections", "lostUnasked": "lost", "crowds": "crowds",
}  # fmt: skip
# The first of these that a sample's kernel stack names says what it was doing.
KERNEL = {
    "net": r"tcp_|sock_|net_rx|ep_poll|epoll|eventfd",
    "disk": r"ext4|blk_|filemap|fadvise|virtblk|vfs_",
    "wake": r"futex|schedule|sched_yield|nanosleep",
    "mem": r"page_fault|madvise|mmap",
}


@dataclass
class Second:
    """Counters that only grow. Times are in seconds."""

    at: float
    metrics: dict[str, dict[str, float]] = field(default_factory=dict)
    running: Counter[tuple[str, str]] = field(default_factory=Counter)
    runnable: Counter[tuple[str, str]] = field(default_factory=Counter)
    cpu: list[int] = field(default_factory=list)
    disk: list[int] = field(default_factory=list)


def short(value: Any) -> str:
    if isinstance(value, dict):
        return "(" + " ".join(short(member) for member in value.values()) + ")"
    if not isinstance(value, float):
        return str(value)[:300]
    return "inf" if value > 1e300 else f"{value:.0f}" if value >= 20 else f"{value:.2g}" if value < 1 else f"{value:.1f}"


def read(path: str) -> str:
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def kind(thread: str) -> str:
    name = re.sub(r"^(kestrel-|n\d-|JRaft-)", "", thread.strip())
    return "gc" if name.startswith("Shenandoah") else re.sub(r"[-#\d ]+$", "", name)[:11].replace(" ", "")


def scrape(address: str) -> dict[str, float]:
    try:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=1) as answer:
            lines = [line.rsplit(" ", 1) for line in answer.read().decode().splitlines() if line.startswith("kes")]
        return {name: float(value) for name, value in lines}
    except OSError:
        return {}


def fronts(address: str) -> str:
    """A leader's counts of how its fronts' appends were checked, since it started."""
    try:
        with urllib.request.urlopen(f"http://{address}/v1/status", timeout=1) as answer:
            counts = json.load(answer).get("details", {}).get("fronts", {})
    except OSError:
        counts = {}
    return "fronts " + re.sub(r'[" {}]', "", json.dumps(counts))[:200]


class Watch:
    def __init__(self, pids: dict[str, str], addresses: dict[str, str]) -> None:
        self.pids = pids
        self.addresses = addresses
        self.seconds: list[Second] = []
        self.threads: dict[tuple[str, str], tuple[str, int, int]] = {}
        self.on_disk: Counter[tuple[str, str]] = Counter()
        self.looks = 0

    def sample(self) -> None:
        now = Second(time.monotonic())
        now.cpu = [int(word) for word in read("/proc/stat").split()[1:9]]
        disks = [[int(word) for word in line.split()[3:]] for line in read("/proc/diskstats").splitlines()]
        now.disk = max(disks, key=lambda disk: disk[6])
        for process, pid in self.pids.items():
            for task in Path(f"/proc/{pid}/task").glob("*"):
                if times := read(f"{task}/schedstat").split():
                    self.threads[process, task.name] = kind(read(f"{task}/comm")), int(times[0]), int(times[1])
        for (process, _), (name, running, runnable) in self.threads.items():
            now.running[process, name] += running // 1000
            now.runnable[process, name] += runnable // 1000
        now.metrics = {node: scrape(address) for node, address in self.addresses.items()}
        for node in now.metrics:
            if not now.metrics[node] and self.seconds:
                now.metrics[node] = self.seconds[-1].metrics[node]
        self.seconds.append(now)

    def look(self) -> None:
        self.looks += 1
        for (process, task), (name, _, _) in self.threads.items():
            if process != "clients" and ") D " in read(f"/proc/{self.pids[process]}/task/{task}/stat"):
                self.on_disk[process, name] += 1

    def role(self, process: str) -> str:
        if process == "clients":
            return "C"
        return "L" if self.seconds[0].metrics[process].get("kestrel_is_leader") else "F"

    def mean_by_role(self, counts: Counter[tuple[str, str]], role: str, over: float) -> dict[str, float]:
        members = [process for process in self.pids if self.role(process) == role]
        means: dict[str, float] = defaultdict(float)
        for (process, name), count in counts.items():
            if process in members:
                means[name] += count / over / len(members)
        return dict(sorted(means.items(), key=lambda each: -each[1]))

    def stages(self, first: Second, last: Second) -> str:
        """Each stage's p50 and p99 in ms, interpolated within their buckets."""
        buckets: dict[str, dict[float, float]] = defaultdict(lambda: defaultdict(float))
        for node, metrics in last.metrics.items():
            for name, value in metrics.items():
                if found := re.match(r'kestrel_(append_stage|log_sync|peer_round|read_dur).*_bucket.*le="(.*?)"', name):
                    stage = re.search(r'stage="(.*?)"', name)
                    row = self.role(node) + "." + (stage or found)[1][:9]
                    buckets[row][float(found[2])] += value - first.metrics[node].get(name, 0)
        rows = {row: counts for row, counts in sorted(buckets.items()) if max(counts.values()) > 0}
        return " ".join(f"{row} {percentile(each, 0.5)}/{percentile(each, 0.99)}" for row, each in rows.items())

    def lines(self) -> list[str]:
        all_seconds = self.seconds
        half = len(all_seconds) // 2
        first, last = all_seconds[0], all_seconds[-1]
        lines = [
            "calm " + self.stages(all_seconds[COLD], all_seconds[half - 1]),
            "rush " + self.stages(all_seconds[half - 1], all_seconds[half + 3]),
        ]
        for role in "LFC":
            micros = 1e6 * (last.at - first.at)
            running = self.mean_by_role(last.running - first.running, role, micros)
            runnable = self.mean_by_role(last.runnable - first.runnable, role, micros)
            disk = self.mean_by_role(self.on_disk, role, self.looks)
            shares = {"all": [sum(each.values()) for each in (running, runnable, disk)]}
            for name in sorted(running, key=lambda name: -running[name] - disk.get(name, 0))[: 4 if role == "C" else 13]:
                shares[name] = [each.get(name, 0) for each in (running, runnable, disk)]
            texts = (name + " " + "/".join(f"{100 * x:.0f}" for x in each) for name, each in shares.items())
            lines.append(f"thr{role} " + " ".join(text.removesuffix("/0") for text in texts))
        series: dict[str, list[str]] = defaultdict(list)
        for a, b in pairwise(all_seconds[:31]):
            cpu = [y - x for x, y in zip(a.cpu, b.cpu, strict=True)]
            heads = [max(node.get("kestrel_head_position", 0) for node in s.metrics.values()) for s in (a, b)]
            series["kEvents"].append(f"{(heads[1] - heads[0]) / (b.at - a.at) / 1000:.0f}")
            series["idleCores"].append(f"{(cpu[3] + cpu[4]) / sum(cpu) * (os.cpu_count() or 1):.0f}")
            series["kReads"].append(f"{(b.disk[0] - a.disk[0]) / (b.at - a.at) / 1000:.0f}")
            collecting = sum(count for (_, name), count in (b.running - a.running).items() if name == "gc")
            series["gcCores"].append(f"{collecting / 1e6 / (b.at - a.at):.0f}")
            upkeep = sum(count for (_, name), count in (b.running - a.running).items() if name.startswith("index-"))
            series["indexCores"].append(f"{upkeep / 1e6 / (b.at - a.at):.1f}")
        lines += [f"{name} {' '.join(values)}" for name, values in series.items()]
        cpu = [y - x for x, y in zip(first.cpu, last.cpu, strict=True)]
        io = [y - x for x, y in zip(first.disk, last.disk, strict=True)]
        span = last.at - first.at
        lines.append(
            f"{''.join(map(self.role, self.pids))} us,ni,sy,id,io,hi,si,st {' '.join(f'{100 * x / sum(cpu):.0f}' for x in cpu)}"
            f" reads {io[0] / span:.0f}/s {io[3] / max(io[0], 1):.2f}ms {io[2] / span / 2048:.0f}MiB"
            f" writes {io[4] / span:.0f}/s {io[7] / max(io[4], 1):.2f}ms {io[6] / span / 2048:.0f}MiB"
        )
        return lines

    def activities(self, data: Path) -> str:
        """Percent of each role's time on a core."""
        script = subprocess.run(
            ["perf", "script", "-i", data, "-F", "pid,ip,sym"], capture_output=True, text=True, check=False
        )
        roles = {pid: self.role(process) for process, pid in self.pids.items()}
        counts: dict[str, Counter[str]] = defaultdict(Counter)
        for sample in script.stdout.strip().split("\n\n"):
            kernel = " ".join(re.findall(r"^\s*ffffffff\w+ (\S+)", sample, re.MULTILINE))
            doing = next((name for name, words in KERNEL.items() if re.search(words, kernel)), "other")
            counts[roles.get(sample.strip().partition("\n")[0].strip(), "?")][doing if kernel else "user"] += 1
        return "perf " + " ".join(
            role + ":" + ",".join(f"{name} {100 * n / each.total():.0f}" for name, n in each.most_common())
            for role, each in counts.items()
            if role != "?"
        )


def percentile(at_most: dict[float, float], share: float) -> str:
    wanted = share * max(at_most.values())
    lower = below = 0.0
    for bound, count in sorted(at_most.items()):
        if count >= wanted:
            return short(1000 * (lower + (bound - lower) * (wanted - below) / (count - below)))
        lower, below = bound, count
    return "?"


def option(command: list[str], name: str, usual: int) -> int:
    return int(command[command.index(name) + 1]) if name in command else usual


def watch(bench: subprocess.Popen[bytes], command: list[str], folder: Path, with_perf: bool) -> list[str]:
    """The hook runs as the warm-up begins, so the measured time follows from it."""
    while not (words := read(f"{folder}/nodes").split()):
        if bench.poll() is not None:
            return []
        time.sleep(0.05)
    begin = time.monotonic() + option(command, "--warm-up", WARM_UP)
    nodes = [f"n{i + 1}" for i in range(len(words) // 2)]
    pids = dict(zip(nodes, words, strict=False)) | {"clients": str(bench.pid)}
    watcher = Watch(pids, dict(zip(nodes, words[len(nodes) :], strict=True)))
    length = option(command, "--seconds", 30 if "history" in command else 60)
    perf = None
    for step in range(length * LOOKS_A_SECOND + 1):
        time.sleep(max(0, begin + step / LOOKS_A_SECOND - time.monotonic()))
        if step % LOOKS_A_SECOND == 0:
            watcher.sample()
        watcher.look()
        if with_perf and step == (length - COLD) * LOOKS_A_SECOND:
            record = f"perf record -q -e cpu-clock -F 49 -g -a -o {folder}/perf -- sleep 4"
            perf = subprocess.Popen(record.split())
    counts = [fronts(address) for node, address in watcher.addresses.items() if watcher.role(node) == "L"]
    bench.wait()
    if perf:
        perf.wait()
    return counts + watcher.lines() + ([watcher.activities(folder / "perf")] if perf else [])


def main() -> int:
    with_perf = sys.argv[1] == "--perf"
    command = sys.argv[1 + with_perf :]
    with tempfile.TemporaryDirectory() as folder, Path(folder, "report").open("w") as report:
        hook = f"echo $NODE_PIDS $NODE_HTTP >{folder}/nodes"
        with subprocess.Popen([*command, "--json", "--before-crowd", hook], stdout=report) as bench:
            try:
                lines = watch(bench, command, Path(folder), with_perf)
            except (KeyError, ValueError, IndexError, ZeroDivisionError) as failure:
                lines = [f"not watched: {failure!r}"]
        figures = json.loads(read(report.name) or "{}")
    print(" ".join(f"{name} {short(figures[key])}" for key, name in FIGURES.items() if figures.get(key) is not None))
    print("\n".join(lines))
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
