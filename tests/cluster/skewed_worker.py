"""Fills shard 0 of three with ROWS rows, and then pulls and pushes skewed keys as fast as it can.

Usage: skewed_worker.py ROWS SKEW KEYS_A_SECOND FOLDER. The time of each skewed step is added to
FOLDER/steps-TASK.
"""

import sys
import time

import numpy as np

import nightjar

STEP_KEYS = 20_000


def keys_in_first_shard(count):
    found, keys = [], np.arange(1 << 20, dtype=np.uint64)
    while sum(map(len, found)) < count:
        mixed = (keys ^ keys >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
        mixed = (mixed ^ mixed >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
        found.append(keys[(mixed ^ mixed >> np.uint64(31)) % np.uint64(3) == 0])
        keys = keys + np.uint64(len(keys))
    return np.concatenate(found)[:count]


def draw_rows(random, rows, skew):
    """Distinct rows, by Zipf's law. Busy ones are scattered, the worst for a checkpoint."""
    ranks = np.empty(0, np.int64)
    while len(ranks) < STEP_KEYS:
        even = random.random(3 * STEP_KEYS)
        power = 1 - skew
        drawn = (1 + even * (rows**power - 1)) ** (1 / power) if power else rows**even
        ranks = np.union1d(ranks, drawn.astype(np.int64))
    return random.permutation(ranks)[:STEP_KEYS] * 1_000_000_007 % rows


def main():
    rows, skew, keys_a_second = int(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3])
    keys = keys_in_first_shard(rows)
    task = nightjar.join()
    random = np.random.default_rng()
    gradients = np.ones((STEP_KEYS, task.job.matrices[0].width), np.float32)
    due = time.monotonic()
    with open(f"{sys.argv[4]}/steps-{task.id}", "a", buffering=1) as times:
        while True:
            first = (task.step * task.job.workers + task.id) * STEP_KEYS
            filling = first < rows
            chosen = slice(first, first + STEP_KEYS) if filling else draw_rows(random, rows, skew)
            routed = task.route(0, keys[chosen])
            task.pull([routed], bfloat16=True).wait()
            task.push(routed, gradients[: len(routed)], bfloat16=True)
            start, end = (nightjar.Position(0, task.step + more) for more in (0, 1))
            task.commit(nightjar.StepSummary(start, end, rows=task.job.step_rows))
            if not filling:
                print(now := time.monotonic(), file=times)
                due = max(now, due + STEP_KEYS * task.job.workers / keys_a_second)
                time.sleep(due - now)


if __name__ == "__main__":
    main()
