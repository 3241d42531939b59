"""Two seconds after an overload ends, answers are as quick as before it, even if the leader died meanwhile.

Unary calls arrive at twice their peak, and then at half of it.
"""
from bench_lib import *

figures = bench("overload --unary --scale 0.009 --warm-up 1 --seconds 3")
late = {name: figures[name] for name in figures["missed"] if name.startswith("recoverySeconds")}
require(late or figures["recoverySecondsAfterKill"] is not None, "the calm before the rush gave no yardstick")
expect(not late, f"answers were still slow two seconds after the load fell: {late}")
require_calm(figures["calmP99Ms"])
require(figures["offeredTimesPeak"] >= 1.5, f"the rush was only {figures['offeredTimesPeak']} times the peak, which is no overload")
