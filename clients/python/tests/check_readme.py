"""Runs the README's examples against the cluster at the given address. Each ends with what it must print."""

import re
import subprocess
import sys
from pathlib import Path

examples = re.findall(r"```python\n(.*?)```", (Path(__file__).parent.parent / "README.md").read_text(), re.DOTALL)
assert examples
for example in examples:
    program = example.replace('"localhost:50051"', f'"{sys.argv[1]}", timeout=120')
    printed = subprocess.run([sys.executable, "-c", program], stdout=subprocess.PIPE, text=True, check=True).stdout
    assert printed.splitlines() == re.findall(r"(?m)^# (.*)$", example), f"{example}\nprinted:\n{printed}"
