#!/usr/bin/python3
"""A `deep` job with long lists and a large --width is accepted, and then its worker crashes: the
embeddings of one span take over 128 MiB from one server. No fault is needed.

The job must end with no crash, and with each row trained once. A user is in two rows or in one, so
under --min-count 2 a lost row costs a user its embedding, and a doubled row gives a user one.

Kind: crash.
--control: the lists draw on 40,000 items, which fit one read.
"""

import numpy as np
import rig

ROWS, ITEMS = 3072, 300
MOST_SHARED = 5  # Under 1 in 1,000 ids share a count with another.

rig.allow_commands(400)
items = np.arange(ROWS * ITEMS).reshape(ROWS, ITEMS) % (40_000 if rig.CONTROL else 2**30)
users = [f"u{row // 3}{'aab'[row % 3]}" for row in range(ROWS)]
lists = ["|".join(rig.named("i", row)) for row in items]
labels = rig.clicks(np.random.default_rng(1), np.full(ROWS, -1))
rig.write_csv("night.csv", {"click": labels, "user": users, "seen": lists})

words = "--model deep --format csv --label click --list seen:| --data night.csv --out m"
words += " --width 256 --layers 8 --min-count 2 --workers 1 --servers 2"
words += " --accept constant,calibration"  # Two steps on random labels make no good model.
code, report, last = rig.train(*words.split(), "--step-rows", 2048, "--span-steps", 4)
if code != 0:
    "128 MiB" in last or rig.give_up(f"train exited {code}: {last}")
    rig.conclude(True, f"train exited {code}: {last}")
if crashes := [each for each in report["replacements"] if each["cause"] == "crashed"]:
    rig.conclude(True, f"the job ended, but only after {crashes}")

model = rig.dump("m")
wrong = {user for user in users if ((0, rig.key("user", user)) in model) != user.endswith("a")}
rig.conclude(
    report["rows_trained"] != ROWS or len(wrong) > MOST_SHARED,
    f"{report['rows_trained']} of {ROWS} rows were trained, and {len(wrong)} users are miscounted",
)
