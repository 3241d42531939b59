"""judge.py DIR EVENTS...: turns the faults' times into marks for check.py, and prints how the on-sale fared after each.

A line of EVENTS is a time, some voters and a word. The voters write their own; these come from the schedule:
  TIME - fault|outage NAME   a healthy majority is left, or is not
  TIME n1,n2 alone|absent UNTIL
"""

import collections
import json
import sys
from pathlib import Path

folder = Path(sys.argv[1])
zero = float((folder / "started").read_text())
events = sorted(
    (float(t), n, w, rest)
    for f in sys.argv[2:]
    for t, n, w, *rest in map(str.split, Path(f).read_text().splitlines())
)
with (folder / "history.jsonl").open() as history:
    states = [json.loads(line) for line in history if line.startswith('{"k":"status"')]
pulses = [
    {first + i: n for i, n in enumerate(counts) if n}
    for first, counts in map(
        json.loads, (folder / "pulse.jsonl").read_text().splitlines()[1:]
    )
]
total: collections.Counter[int] = collections.Counter()
for pulse in pulses:
    total.update(pulse)


def gap(ticks: dict[int, int], start: float, end: float) -> float:
    times = [start, *sorted(t / 100 for t in ticks if start < t / 100 < end), end]
    return round(max(times[i + 1] - times[i] for i in range(len(times) - 1)), 2)


marks: list[dict[str, object]] = []
for t, node, word, rest in events:
    if word == "start":
        marks.append({"k": "start", "t": t, "n": node})
        ready = min(
            (s["t"] for s in states if s["n"] == node and s["t"] > t and s["state"][1]),
            default=float("inf"),
        )
        if t > zero:
            print(f"{t - zero:.1f} {node} ready after {ready - t:.1f} s")
    elif word in ("STOP", "DOWN"):
        until = min(
            u for u, n, w, _ in events if u > t and n == node and w in ("CONT", "start")
        )
        marks.append({"k": "absent", "n": node, "t0": t, "t1": until})
    elif word in ("alone", "absent"):
        marks += [
            {"k": word, "n": n, "nodes": [n], "t0": t, "t1": float(rest[0])}
            for n in node.split(",")
        ]
    elif word == "exit" and not any(
        n == node and w == "KILL" and abs(t - u) < 3 for u, n, w, _ in events
    ):
        marks.append({"k": "crash", "t": t, "n": node, "code": rest})
faults = [e for e in events if e[2] in ("fault", "outage")]
for i, (t, _, word, rest) in enumerate(faults):
    end = faults[i + 1][0] if i + 1 < len(faults) else max(total) / 100
    marks.append(
        {"k": "phase", "t": t, "name": " ".join(rest), "serves": word == "fault"}
    )
    leader = max(
        (s["state"][3], s["n"])
        for s in states
        if s["t"] < t and s["state"][0] == "leader"
    )
    rates = [
        sum(total[k + j] for j in range(100)) // 1000
        for k in range(int(t * 100) - 200, int(end * 100) - 99, 100)
    ]
    print(
        f"{t - zero:.1f} {' '.join(rest)}: led by {leader}, gap {gap(total, t, end)}, by machine {[gap(p, t, end) for p in pulses]}"
    )
    print("   thousands a second, from 2 s before:", *rates)
    if word == "outage":
        restart = min(u for u, _, w, _ in events if u > t and w in ("CONT", "start"))
        now = {}
        for s in states:
            now[s["n"]] = bool(s["state"][1])
            if restart < s["t"] < end and sum(now.values()) >= 3:
                marks.append(
                    {
                        "k": "phase",
                        "t": s["t"],
                        "name": "a majority is ready",
                        "serves": True,
                    }
                )
                print(
                    f"   started at {restart - zero:.1f}, a majority ready {s['t'] - restart:.1f} s later, then gap {gap(total, s['t'], end)}"
                )
                break
(folder / "marks.jsonl").write_text("".join(json.dumps(m) + "\n" for m in marks))
