#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A cron job deletes the model's files once they are three jobs old, and nothing announces that. The
current version was written by the last job, so it should still be scored. But it is a delta, and its
base is gone.

--control gives --no-delta.
"""

import rig

folder = rig.begin(200)
written = {}
for night in range(5):
    users = range(100 * night, 100 * night + 100) if night else range(20_000)
    rows = [[(user + k) % 3 // 2, f"u{user}"] for k in (0, 1) for user in users]
    rig.write_rows(f"{night}.csv", ["click", "user"], rows)
    words = "--format csv --label click --accept all,overlap --workers 1 --model deep --width 8"
    words += " --layers 8 --categorical user --init model --out model" + " --no-delta" * rig.CONTROL
    rig.must("train", *words.split(), "--data", f"{night}.csv")
    for part in (folder / "model" / "parts").iterdir():
        written.setdefault(part, night)

for part, night in written.items():
    if night < 2:
        part.unlink(missing_ok=True)
scored = rig.run("predict", "model", "--data", "4.csv")
rig.conclude(scored.code != 0, f"predict exited {scored.code}: {scored.err[-200:]}")
