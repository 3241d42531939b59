#!/usr/bin/env python3
"""Runs any benchmark, and prints its report's figures densely, the plainest first.

    figures.py ./kestrel bench failover
"""

import json
import subprocess
import sys
from typing import Any

from watch import short

MOST_CHARACTERS = 1900


def dense(value: Any) -> str:
    if isinstance(value, dict):
        return "(" + " ".join(f"{name} {dense(member)}" for name, member in value.items() if member is not None) + ")"
    if isinstance(value, list):
        return "[" + " ".join(map(dense, value)) + "]"
    return short(value)


def table(value: Any) -> str:
    """Rows that have the same columns name them once."""
    rows = list(value.values()) if isinstance(value, dict) else value if isinstance(value, list) else []
    if len(rows) < 2 or not all(isinstance(row, dict) and row.keys() == rows[0].keys() for row in rows):
        return dense(value)
    names = value if isinstance(value, dict) else [""] * len(rows)
    return f"<{' '.join(rows[0])}> " + " ".join(name + short(row) for name, row in zip(names, rows, strict=True))


def main() -> int:
    bench = subprocess.run([*sys.argv[1:], "--json"], capture_output=True, text=True, check=False)
    if not bench.stdout.startswith("{"):
        print(bench.stderr[-MOST_CHARACTERS:])
        return bench.returncode
    figures = json.loads(bench.stdout)
    left_out = {"stages", "waitingThreads", "notes", "targets", "lostNodes"}
    texts = [f"{name} {table(value)}" for name, value in figures.items() if value is not None and name not in left_out]
    print(" ".join(sorted(texts, key=lambda text: len(text) > 150))[:MOST_CHARACTERS])
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
