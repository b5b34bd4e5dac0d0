#!/usr/bin/python3
"""A `deep` job on CSV is accepted for a machine that has a third of the memory that its workers take.

The only agent for workers offers 512 MiB. The job has 16 million rows over its epochs, and the default
shape, steps and spans. `train` accepts it, and both workers are placed there. As their spans grow they
reach about 800 MiB each. The same rows as `--format criteo` are refused at once as too large. `--memory`
is not enforced, so the script measures the workers. Under a real limit the kernel would kill them.

Kind: untrue statement (a job that does not fit is accepted).
--control: the same rows as `--format criteo`.
"""

import re
import time
from pathlib import Path

import rig

OFFERED = 512  # MiB
sizes = ["--rows", 1_000_000, "--test-rows", 5000, "--files", 1]
rig.must("generate", "ads", "--out", "logs", *sizes)
header = ",".join(["click", *(f"c{number}" for number in range(39))]) + "\n"
for part in "train", "test":
    text = Path(f"logs/{part}/part-00000.tsv").read_text()
    rig.write(f"{part}.csv", header + text.replace("\t", ","))
data = ["--data", "train.csv", "--eval", "test.csv", "--format", "csv", "--label", "click"]
if rig.CONTROL:
    data = ["--data", "logs/train", "--eval", "logs/test", "--format", "criteo"]

store = rig.Etcd().url
rig.agents(store, 3, "--roles", "master,server")
(agent,) = rig.agents(store, 1, "--roles", "worker", "--memory", OFFERED << 20, prefix="small")
options = ["--model", "deep", "--epochs", 16, "--store", store, "--agents", 4]
job = rig.start("train", *data, *options, "--out", "model")


def used_by_workers():
    """In MiB, without the pages of files."""
    sizes = []
    for status in Path("/proc").glob("[0-9]*/status"):
        try:
            text = status.read_text()
        except OSError:
            continue
        if re.search(rf"^PPid:\s+{agent.pid}$", text, re.MULTILINE):
            sizes += [int(size) >> 10 for size in re.findall(r"RssAnon:\s+(\d+)", text)]
    return sizes


peak, rows, began = [], 0, rig.clock()
while job.code is None and rows < 3_000_000:
    if rig.clock() > began + 300:
        rig.give_up(f"only {rows} rows were trained: {job.last}")
    peak = max(peak, used_by_workers(), key=sum)
    rows = (rig.ask("status", store) or {}).get("rows_trained", rows)
    time.sleep(0.3)
if job.code and "memory" in job.err and "Starting" not in job.err:
    rig.conclude(False, f"refused: {job.last}")
if job.code is not None or not peak:
    rig.give_up(f"train exited {job.code}: {job.last}")
rig.conclude(
    sum(peak) > OFFERED,
    f"the job was accepted, and on an agent of {OFFERED} MiB its workers took {peak} MiB",
)
