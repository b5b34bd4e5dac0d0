"""Prints tests/sanitized.tsv, from the records that record_coverage.py saved in a folder.

For each sanitizer it takes, again and again, the test that adds the most basic blocks for each
second, until the tests together cover a set share of what all tests cover. AddressSanitizer's
blocks are all blocks. ThreadSanitizer's are those that ran off a process's main thread.
"""

import heapq
import sys
from pathlib import Path

import numpy as np

WANTED_SHARES = {"address": 0.98, "thread": 0.98}
START_SECONDS = 1  # What a sanitizer adds to even the shortest test.


def choose(tests, seconds, share):
    """`tests` has each test's blocks. Returns the names of those that cover `share` of all."""
    universe = np.unique(np.concatenate(list(tests.values())))
    places = {name: np.searchsorted(universe, blocks) for name, blocks in tests.items()}
    covered = np.zeros(len(universe), bool)

    def priority(name):
        return -np.count_nonzero(~covered[places[name]]) / (seconds[name] + START_SECONDS), name

    # A test's gain only falls, so one that still leads after a recount is the best.
    queue, chosen = sorted(map(priority, tests)), set()
    while covered.mean() < share:
        _, name = heapq.heappop(queue)
        if queue and priority(name) > queue[0]:
            heapq.heappush(queue, priority(name))
        else:
            chosen.add(name)
            covered[places[name]] = True
    print(
        f"{len(chosen)} of {len(tests)} tests cover {covered.sum()} of {len(universe)} blocks, in",
        f"{sum(seconds[name] for name in chosen):.0f} of {sum(seconds.values()):.0f} s",
        file=sys.stderr,
    )
    return chosen


def main(folder):
    seconds, blocks = {}, {"address": {}, "thread": {}}
    for path in Path(folder).iterdir():
        with np.load(path) as record:
            name = str(record["name"])
            seconds[name] = float(record["seconds"])
            blocks["address"][name] = record["blocks"]
            blocks["thread"][name] = record["blocks"][record["threaded"]]
    chosen = {kind: choose(blocks[kind], seconds, share) for kind, share in WANTED_SHARES.items()}
    print("test\tsanitizers at a landing")
    for name in sorted(seconds):
        if len(blocks["address"][name]):  # The others were skipped, or start no program of ours.
            print(name, ",".join(k for k in chosen if name in chosen[k]) or "none", sep="\t")


if __name__ == "__main__":
    main(sys.argv[1])
