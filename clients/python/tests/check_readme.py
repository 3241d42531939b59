"""Usage: check_readme.py README ADDRESS. Runs its examples on that cluster. Each ends with what it must print."""

import re
import subprocess
import sys
from pathlib import Path

readme, address = sys.argv[1:]
examples = re.findall(r"```python\n(.*?)```", Path(readme).read_text(), re.DOTALL)
assert examples
for example in examples:
    program = example.replace('"localhost:50051"', f'"{address}", timeout=120')
    printed = subprocess.run([sys.executable, "-c", program], stdout=subprocess.PIPE, text=True, check=True).stdout
    assert printed.splitlines() == re.findall(r"(?m)^# (.*)$", example), f"{example}\nprinted:\n{printed}"
