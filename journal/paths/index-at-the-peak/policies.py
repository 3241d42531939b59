"""Plays merge policies on sizes alone, with merges that take no time. Prints the rewrites and the mean number of runs."""

import math
import random
from collections.abc import Callable

Policy = Callable[[list[float]], tuple[int, int]]


def like_size(runs: list[float]) -> tuple[int, int]:
    for start in range(len(runs)):
        end = start + 1
        while end < len(runs) and runs[end] <= 1.2 * sum(runs[start:end]):
            end += 1
        if end - start >= 2:
            return start, end
    return 0, 2


def entropy(sizes: list[float]) -> float:
    whole = sum(sizes)
    return math.log(whole) - sum(size * math.log(size) for size in sizes) / whole


def most_even(runs: list[float]) -> tuple[int, int]:
    ranges = [(start, end) for start in range(len(runs)) for end in range(start + 2, len(runs) + 1)]
    return max(ranges, key=lambda ends: entropy(runs[ends[0] : ends[1]]))


def play(policy: Policy, most_runs: int, flushes: int) -> str:
    random.seed(1)
    runs: list[float] = []
    written = 0.0
    seen = 0
    for _ in range(flushes):
        runs.insert(0, random.uniform(0.9, 1.1))
        while len(runs) >= most_runs:
            start, end = policy(runs)
            runs[start:end] = [sum(runs[start:end])]
            written += runs[start]
        seen += len(runs)
    return f"{written / flushes:.2f} times, {seen / flushes:.0f} runs"


for chosen in (like_size, most_even):
    for most in (20, 24, 32, 40):
        print(chosen.__name__, most, play(chosen, most, 75_000))
