#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""UNTRUE STATEMENT, which ends in a CRASH where memory is enforced. A `deep` job has six columns of ids. Half of the
rows have one of 500 values, and half one of 100,000. Each row also has 150 bytes that the job ignores. `train` plans for
under a fifth of the embeddings that come, and accepts the job on servers that cannot hold them. Each server ends with
tables of nearly twice the memory that its agent offers, and the command never says so. With narrow rows, the same
ids are estimated well and the job is refused.

It breaks the promise of docs/reference/sizing.md that `train` refuses a job that does not fit. That page says that it
knows only what its sample shows, but here the sample is small only because of bytes that the job does not read.

The cause is in the survey (src/data/input/plan/survey.cc), whose sample is a megabyte of text however few rows that
holds, and in the estimate of ids, which cannot see a flat tail in 5,000 rows. When the tables outgrow the machines and no
resize would help, the master only trains on.

The cure to try is to sample until there are enough rows for the estimate, and to warn or stop when a server's measured
tables exceed its machine's offer.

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
