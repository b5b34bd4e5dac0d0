#!/usr/bin/python3
"""A model learns ids of 26 digits, and must score the file that it learnt. --control has 16 digits."""

from rig import CONTROL, end, run, train, write_rows

first = 10 ** (15 if CONTROL else 25)
rows = [(int(row % 20 < 5 or row % 7 == 0), first + row % 20) for row in range(3000)]
write_rows("rows.csv", ["click", "ad"], rows)
code, _, last = train("--data", "rows.csv", "--format", "csv", "--label", "click", "--out", "model")
if code != 0:
    end(2, f"could not judge: {last}")
done = run("predict", "model", "--data", "rows.csv")
end(int(len(done.stdout.split()) != len(rows)), done.stderr.strip() or "all were scored")
