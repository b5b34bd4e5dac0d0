#!/usr/bin/python3
"""Too many braces, columns or workers are refused, and sorted rows with quoted newlines are quick."""

import random
import resource

from rig import CONTROL, end, run, train, write_rows

OPTIONS = ["--format", "csv", "--label", "click"]
wrong = []


def seconds_to_train(name, space):
    random.seed(1)
    rows = (
        [int(row > 320000), f"a{random.randrange(99)}", f'"w{row % 97}{space}more words"']
        for row in range(400000)
    )
    write_rows(f"{name}.csv", ["click", "ad", "text"], rows)
    before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    code, _, message = train("--data", f"{name}.csv", *OPTIONS, "--out", name, "--accept", "all")
    if code != 0:
        end(2, message)
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before


plain, quoted = seconds_to_train("plain", " "), seconds_to_train("lines", " " if CONTROL else "\n")
if quoted > 2 * plain + 3:
    wrong.append(f"quoted newlines take {quoted:.1f} s of CPU for {plain:.1f}")

columns = range(100 if CONTROL else 300000)
write_rows("wide.csv", ["click", *(f"c{i}" for i in columns)], [[1, *columns], [0, *columns]])
resource.setrlimit(resource.RLIMIT_AS, (4 << 30, 4 << 30))
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
for cause, words in {
    "braces": ["--data", "plain.csv" if CONTROL else "{a,b}" * 30],
    "columns": ["--data", "wide.csv"],
    "workers": ["--data", "plain.csv", "--workers", 8 if CONTROL else 65536],
}.items():
    done = run("inspect", *words, *OPTIONS)
    if not CONTROL and (done.returncode != 2 or cause not in done.stderr):
        wrong.append(f"too many {cause}: exit {done.returncode}")
end(1 if wrong else 0, "; ".join(wrong) or "all were refused by name, or quick")
