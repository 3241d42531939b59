#!/usr/bin/env python3
"""A short run of `history --aged`, to steer by. It ends before the kill and the audit, so it gives no figures to quote.

    trial.py setting ./kestrel bench history --aged --node-jvm=-XX:+UseG1GC
    trial.py crowd ./kestrel bench history --aged     # threads, collections and deoptimisations around the crowd
    trial.py pinned ./kestrel bench history --aged    # as a setting, with 8 cores for each process
    trial.py model ./kestrel bench history --aged     # only builds the model
    trial.py C ./kestrel bench history --aged         # the profile of the clients, a follower (F) or the leader (L)
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

from watch import WARM_UP, Second, Watch, kind, option, read

PLUMBING = re.compile(r"lambda|Lambda|\.run$|runWith|\$\$")


def threads(watcher: Watch, first: Second, last: Second, most: int) -> list[str]:
    """Hundredths of a core: running, and waiting for one."""
    lines = []
    for role in "LFC":
        micros = 1e6 * (last.at - first.at)
        running = watcher.mean_by_role(last.running - first.running, role, micros)
        waiting = watcher.mean_by_role(last.runnable - first.runnable, role, micros)
        shares = [("all", sum(running.values()), sum(waiting.values()))]
        shares += [(name, running[name], waiting.get(name, 0)) for name in running][: min(most, 5) if role == "C" else most]
        lines.append(role + " " + " ".join(f"{name} {100 * a:.0f}/{100 * b:.0f}" for name, a, b in shares))
    return lines


def switches(watcher: Watch) -> Counter[str]:
    """Voluntary context switches so far, of all event loops together."""
    counts: Counter[str] = Counter()
    for (process, task), (name, _, _) in watcher.threads.items():
        status = read(f"/proc/{watcher.pids[process]}/task/{task}/status") if name in ("client", "gateway") else ""
        if found := re.search(r"^voluntary_ctxt_switches:\s*(\d+)", status, re.MULTILINE):
            counts[watcher.role(process)] += int(found[1])
    return counts


def around_the_crowd(watcher: Watch, folder: Path, crowd: float) -> list[str]:
    """Times are in seconds from the crowd's start."""
    near = [s for s in watcher.seconds if -0.6 < s.at - crowd < 2.6]
    series: dict[str, list[str]] = defaultdict(list)
    for a, b in pairwise(near):
        cpu = [y - x for x, y in zip(a.cpu, b.cpu, strict=True)]
        series["t"].append(f"{b.at - crowd:.1f}")
        series["idle"].append(f"{(cpu[3] + cpu[4]) / sum(cpu) * (os.cpu_count() or 1):.0f}")
        for role in "CFL":
            both = [
                sum(watcher.mean_by_role(counts, role, 1e6 * (b.at - a.at)).values())
                for counts in (b.running - a.running, b.runnable - a.runnable)
            ]
            series[role].append(f"{both[0]:.0f}/{both[1]:.0f}")
    lines = [" ".join(f"{name} {' '.join(values)}" for name, values in series.items())]
    offset = time.time() - time.monotonic() + crowd
    for process, pid in watcher.pids.items():
        events = [(int(at) / 1000 - offset, text) for at, text in re.findall(r"\[(\d+)ms\] ?(.*)", read(f"{folder}/{pid}.log"))]
        stops = [(int(found[1]) / 1e6, at) for at, text in events if at > -10 and (found := re.search(r"Total: (\d+) ns", text))]
        starts = [f"{at:.1f}" for at, text in events if -4 < at < 4 and "Pause Init Mark" in text]
        traps = [text for at, text in events if 0 < at < 2 and "cid=" in text]
        names = Counter(found[1] for text in traps if (found := re.search(r"([\w$]+\.[\w$<>]+)\(", text)))
        longest = " ".join(f"{ms:.0f}ms@{at:.1f}" for ms, at in sorted(stops)[-2:])
        lines.append(f"{watcher.role(process)} gc@{','.join(starts)} stops {longest} deopts {len(traps)} of {len(names)}")
    return lines


def profile(files: list[Path], cores: float) -> str:
    """Hundredths of a core by thread, and in it by the innermost of our own methods. A * marks time in the kernel."""
    by_thread: dict[str, Counter[str]] = defaultdict(Counter)
    for file in files:
        for line in file.read_text(errors="replace").splitlines():
            stack, count = line.rsplit(" ", 1)
            thread, *frames = stack.split(";")
            own = [f for f in frames if f.startswith(("io/kestrel", "io.kestrel")) and not PLUMBING.search(f)]
            calls = [f for f in frames if re.match(r"__x64_sys_|asm_exc_page", f)]
            if own and "netty" not in " ".join(frames[frames.index(own[-1]) :]):
                name = own[-1].rpartition("/")[2].rpartition("$")[2][:24]
            else:
                name = "netty" if "netty" in stack else ""
            if calls:
                name = name.partition(".")[0] + "*" + calls[0].removeprefix("__x64_sys_").removesuffix("_[k]")[:8]
            by_thread[kind(thread.strip("[]").partition(" tid=")[0])][name] += int(count)
    scale = 100 * cores / sum(each.total() for each in by_thread.values())
    ranked = sorted(by_thread.items(), key=lambda each: -each[1].total())
    for least in range(10, 200):
        text = "\n".join(
            f"[{thread} {each.total() * scale:.0f}] "
            + " ".join(f"{name} {n * scale:.0f}" for name, n in each.most_common() if name and n * scale >= least / 10)
            for thread, each in ranked
            if each.total() * scale >= cores
        )
        if len(text) < 1850:
            break
    return text


def main() -> None:
    mode, *command = sys.argv[1:]
    length = option(command, "--seconds", 30)
    with tempfile.TemporaryDirectory() as name, Path(name, "progress").open("w") as progress:
        folder = Path(name)
        flags = os.environ.get("KESTREL_JAVA_OPTS", "") + " -Dkestrel.bench.progress=1"
        command += ["--reports", name, "--before-crowd", f"echo $NODE_PIDS $NODE_HTTP >{folder}/nodes"]
        if mode in "CFL":
            command.append("--profile")
        else:
            log = f"-Xlog:gc,safepoint,deoptimization=debug:file={folder}/%p.log:tm"
            flags += f" -Xlog:async {log}"
            command += ["--node-jvm=-Xlog:async", f"--node-jvm={log}"]
        began = time.monotonic()
        with subprocess.Popen(command, stdout=progress, stderr=progress, env=os.environ | {"KESTREL_JAVA_OPTS": flags}) as bench:
            while not (words := read(f"{folder}/nodes").split()):
                if bench.poll() is not None:
                    sys.exit(read(progress.name)[-1500:])
                time.sleep(0.02)
            if mode == "model":
                bench.terminate()
                return
            begin = time.monotonic() + option(command, "--warm-up", WARM_UP)
            nodes = [f"n{i + 1}" for i in range(len(words) // 2)]
            pids = dict(zip(nodes, words, strict=False)) | {"clients": str(bench.pid)}
            watcher = Watch(pids, dict(zip(nodes, words[len(nodes) :], strict=True)))
            if mode == "pinned":
                for i, pid in enumerate(pids.values()):
                    subprocess.run(["taskset", "-apc", f"{8 * i}-{8 * i + 7}", pid], capture_output=True, check=False)
            half = length / 2
            moments = [5, half - 1, half, half + 2, half + 6]
            if mode == "crowd":
                moments += [half + step / 3 for step in (-1, 1, 2, 3, 4, 5, 7)]
            at, idle_ticks, naps = {}, {}, {}
            for moment in sorted(moments):
                time.sleep(max(0, begin + moment - time.monotonic()))
                watcher.sample()
                at[moment] = watcher.seconds[-1]
                naps[moment] = switches(watcher)
                cpus = [line.split() for line in read("/proc/stat").splitlines() if re.match(r"cpu\d", line)]
                idle_ticks[moment] = [int(cpu[4]) + int(cpu[5]) for cpu in cpus]
            waits = [line.partition("p99 ms:")[2] for line in read(progress.name).splitlines() if "p99 ms:" in line][-16:]
            while mode in "CFL" and not list(folder.rglob("unmatched.txt")) and bench.poll() is None:
                time.sleep(0.2)
            bench.terminate()
        worst = (max(re.findall(r"(?<!\w)\d[\d,.]*", wait) or ["0"], key=lambda n: float(n.replace(",", ""))) for wait in waits)
        print(f"{begin - began:.0f}s p99 " + " ".join(re.sub(r"\.\d*|,", "", each) for each in worst))
        first, last = at[5], at[half + 6]
        if mode in "CFL":
            files = [f for f in folder.rglob("*.collapsed") if watcher.role(f.stem if f.stem in pids else "clients") == mode]
            cores = sum(watcher.mean_by_role(last.running - first.running, mode, 1e6 * (last.at - first.at)).values())
            print(f"{mode} {cores:.1f}\n{profile(files, cores)}")
            return
        if mode != "crowd":
            print("calm", watcher.stages(first, at[half - 1]))
            print("\n".join(threads(watcher, first, at[half - 1], 8)))
        print("rush", watcher.stages(at[half - 1], at[half + 2]))
        print("\n".join(threads(watcher, at[half], at[half + 2], 10 if mode == "crowd" else 7)))
        idle = zip(idle_ticks[half], idle_ticks[half + 2], strict=True)
        if mode == "crowd":
            print("idle%", *((after - before) // 2 for before, after in idle))
        for a, b in ((5, half - 1), (half, half + 2)):
            print("naps/s", *(f"{role} {n / (b - a):.0f}" for role, n in (naps[b] - naps[a]).items()), end=" ")
        print("kReads", (at[half - 1].disk[0] - first.disk[0]) // int(1000 * (half - 6)))
        print("\n".join(around_the_crowd(watcher, folder, begin + half)[mode != "crowd" :]))


if __name__ == "__main__":
    main()
