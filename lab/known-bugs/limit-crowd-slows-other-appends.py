"""Promise 11: a crowd on a few tags does not slow appends on other tags. Twice their p99 is allowed here."""
from bench_lib import *

figures = bench("storm --scale 0.009 --rate 500 --warm-up 8")
require(figures["bystanderSlowdown"] is not None, "no other append was timed")
expect(figures["bystanderSlowdown"] <= 2, f"the crowd made other appends {figures['bystanderSlowdown']} times as slow")
require_calm(figures["p99Ms"]["bystanderBefore"])
