"""The case `late` of ops-wrong-barriers-outrank-a-right-disk.py."""
import os, runpy

os.environ["CASE"] = "late"
runpy.run_path(os.path.join(os.path.dirname(__file__), "ops-wrong-barriers-outrank-a-right-disk.py"))
