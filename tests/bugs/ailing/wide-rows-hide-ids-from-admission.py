#!/usr/bin/python3
"""A `deep` job has six columns of ids. Half of the rows have one of 500 values, and half one of 100,000.
Each row also has 150 bytes that the job ignores, so a megabyte holds too few rows to show the rare
ids. `train` must not accept the job on servers that cannot hold its embeddings.

--control: the ignored column has one byte. Needs etcd.
"""

import numpy as np
import rig

ROWS, OFFER = 600_000, 40 << 20
rig.begin(200)
rng = np.random.default_rng(1)
ids = rng.integers(0, rng.choice([500, 100_000], (6, ROWS)))
columns = {f"c{n}": rig.named("x", own) for n, own in enumerate(ids)}
note = ["y" * (1 if rig.CONTROL else 150)] * ROWS
rig.write_csv("night.csv", dict(click=rig.clicks(rng, np.full(ROWS, -1)), **columns, note=note))
store = rig.Etcd().url
rig.agent(store, "head", "--roles", "master,worker")
rig.agents(store, 3, "--roles", "server", "--memory", "40MiB")
words = "--data night.csv --format csv --label click --ignore note --accept all --model deep --width 64".split()
words += [
    "--layers",
    8,
    "--min-count",
    2,
    "--workers",
    1,
    "--servers",
    3,
    "--store",
    store,
    "--agents",
    4,
]
result = rig.run("train", *words, "--out", "m")
if result.code != 0:
    rig.conclude(False, f"the job exited {result.code}: {result.last}")
report = rig.report("m")
planned = int(report["model"]["job"]["matrices"][0]["expected_rows"])
held = sum(int(part["bytes"]) + int(part["state_bytes"]) for part in report["model"]["parts"])
rig.conclude(
    held > 1.25 * OFFER and "memory" not in result.err,
    f"{planned} embeddings were planned for, and {report['ids']} came; each server held {held >> 20} MiB of "
    f"tables on an offer of {OFFER >> 20}",
)
