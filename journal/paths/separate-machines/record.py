#!/usr/bin/env python3
"""Runs one machine's part of a benchmark with `--hosts` on Linux, and records that machine each second.

    record.py FOLDER [--profile LIBRARY FROM UNTIL] ./kestrel bench ... --host 3

FOLDER gets the report, the progress lines with their times, and the samples. With async-profiler's library, it also gets
a profile of each JVM between those seconds of the progress lines. `tables.py` reads the folders of all machines.
"""

import gzip
import json
import os
import re
import subprocess
import sys
import threading
import time
import urllib.request
from collections import defaultdict
from pathlib import Path
from typing import IO, Any


def read(path: str) -> str:
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def get(port: str, path: str) -> str:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/{path}", timeout=0.5) as answer:
            return str(answer.read().decode())
    except OSError:
        return ""


def voters(driver: int) -> dict[int, str]:
    """The HTTP port of each voter that the driver has started."""
    children = (pid for task in Path(f"/proc/{driver}/task").glob("*") for pid in read(f"{task}/children").split())
    ports = {int(pid): re.search(r"--http[\0=][^\0]*:(\d+)", read(f"/proc/{pid}/cmdline")) for pid in children}
    return {pid: port[1] for pid, port in ports.items() if port}


def threads(pid: int) -> dict[str, list[Any]]:
    """Each thread's name, and its microseconds on a core and waiting for one."""
    found = {}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        if times := read(f"{task}/schedstat").split():
            found[task.name] = [read(f"{task}/comm").strip(), int(times[0]) // 1000, int(times[1]) // 1000]
    return found


def sample(driver: int) -> dict[str, Any]:
    now: dict[str, Any] = {"at": time.time(), "cpu": [int(word) for word in read("/proc/stat").split()[1:9]]}
    disks = [[int(word) for word in line.split()[3:]] for line in read("/proc/diskstats").splitlines()]
    now["disk"] = max(disks, key=lambda disk: disk[6])
    names, counts = (line.split()[1:] for line in read("/proc/net/snmp").splitlines() if line.startswith("Tcp:"))
    now["tcp"] = dict(zip(names, map(int, counts), strict=True))
    now["driver"] = threads(driver)
    for pid, port in voters(driver).items():
        now["voter"] = threads(pid)
        lines = (line.rsplit(" ", 1) for line in get(port, "metrics").splitlines() if line.startswith("kes"))
        now["metrics"] = {name: float(value) for name, value in lines}
        if now["metrics"]:
            now["status"] = json.loads(get(port, "v1/status") or "{}")
    return now


def follow(bench: subprocess.Popen[str], progress: IO[str], folder: Path, profile: list[str]) -> None:
    def tell(command: str) -> None:
        jcmd = os.environ["JAVA_HOME"] + "/bin/jcmd"
        for pid in voters(bench.pid) or [bench.pid]:
            words = f'"{command},quiet,jfr,file={folder}/profile.jfr"'
            subprocess.Popen([jcmd, str(pid), "JVMTI.agent_load", profile[0], words], stdout=subprocess.DEVNULL)

    steps = defaultdict(str, zip(profile[1:], ["start,event=cpu,interval=10ms", "stop"], strict=False))
    for line in bench.stderr or []:
        progress.write(f"{time.time():.2f} {line}")
        if (second := re.match(r" *(\d+) s ", line)) and (command := steps.pop(second[1], "")):
            tell(command)


def main() -> int:
    folder = Path(sys.argv[1]).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    profile, command = (sys.argv[3:6], sys.argv[6:]) if sys.argv[2] == "--profile" else ([], sys.argv[2:])
    os.environ["KESTREL_JAVA_OPTS"] = os.environ.get("KESTREL_JAVA_OPTS", "") + " -Dkestrel.bench.progress=1"
    with (
        (folder / "report.json").open("w") as report,
        (folder / "progress.txt").open("w", buffering=1) as progress,
        gzip.open(folder / "samples.gz", "wt", compresslevel=3) as samples,
        subprocess.Popen([*command, "--json"], stdout=report, stderr=subprocess.PIPE, text=True) as bench,
    ):
        follower = threading.Thread(target=follow, args=(bench, progress, folder, profile))
        follower.start()
        while bench.poll() is None:
            time.sleep(1 - time.time() % 1)
            samples.write(json.dumps(sample(bench.pid)) + "\n")
        follower.join()
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
