#!/usr/bin/python3
"""eval's --max-damaged also governs runs of zeros, as train's does."""

import random

from rig import CONTROL, end, run, train, write_rows

random.seed(1)
rows = [[random.randrange(2), f"ad{random.randrange(50)}"] for _ in range(20000)]
write_rows("log.csv", ["click", "ad"], rows)
own = ["--max-damaged", 0.5] if CONTROL else []
code, _, message = train(
    "--data", "log.csv", "--format", "csv", "--label", "click", *own, "--out", "model"
)
if code != 0:
    end(2, message)
with open("log.csv", "r+b") as file:
    file.seek(50000)
    file.write(bytes(8192))
done = run("eval", "model", "--data", "log.csv", "--max-damaged", 0.5)
end(0 if done.returncode == 0 else 1, (done.stdout or done.stderr).strip())
