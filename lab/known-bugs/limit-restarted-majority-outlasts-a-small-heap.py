"""The restart of a majority under load, for a client with a heap of 256 MiB. The nodes' own options override that size.
It shows only if over 100,000 calls are made during the outage. With CONTROL=1 nothing is killed."""

import os
import runpy

from rig import kestrel

kestrel("--help", timeout=900)  # A build needs a larger heap.
os.environ["JAVA_TOOL_OPTIONS"] = "-Xmx256m"
runpy.run_path(os.path.join(os.path.dirname(__file__), "limit-restarted-majority-leaves-calls-unanswered.py"))
