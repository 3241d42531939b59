"""While a voter catches up, appends are at most twice as slow."""
from bench_lib import *

figures = bench("catchup --scale 0.009 --behind 200000 --warm-up 8 --seconds 3")
require(figures["slowdown"] is not None, "no append was timed")
expect(figures["slowdown"] <= 2, f"appends were {figures['slowdown']} times as slow while the voter caught up")
require_calm(figures["p99Ms"]["before"])
