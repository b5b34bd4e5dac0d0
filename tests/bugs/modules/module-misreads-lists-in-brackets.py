#!/usr/bin/python3
"""A module gets the wrong items from a list in brackets, and its scorer then disagrees with itself.

The logs have JSON lists, such as ["Paris, TX", "golf"]. The manual says that in brackets a quoted
item may hold the separator, and that nulls are dropped. `train` does so. A module instead gets three
items, `"Paris`, `TX"` and `golf`, and a null is an item. The scorer reads a Python list, a data frame
or Parquet rightly, so there "Paris, TX" was never seen. The same row scores 0.6 from a CSV file and
under 0.2 as a list, with no error. JSON's \\u escapes, and NumPy's ['a' 'b'], are misread too.

Kind: wrong answer
--control: the item is "Paris TX", and there is no null.
"""

import csv
import json
import os
import random

import rig

PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
GOOD = "Paris TX" if rig.CONTROL else "Paris, TX"
FEW = [[GOOD, "golf"], ["tea", "golf"] + [None] * (not rig.CONTROL)]
spell = json.dumps
MODULE = """
import csv, json, sys
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.tags = nt.Embedding("tags", 4)

    def forward(self, batch):
        return self.tags.sequence(batch, "tags")[0].sum((1, 2)) + batch.base_odds

    def lengths(self, batch):
        return self.tags.sequence(batch, "tags")[1].sum(1)

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    scorer = nt.load("model", Clicks)
    lists = dict(tags=json.loads(sys.argv[1]))
    results = [scorer.predict("few.csv"), scorer.predict(lists)]
    results += [scorer.apply(scorer.module.lengths, "few.csv")]
    print(json.dumps([each.tolist() for each in results]))
"""


def write(name, rows):
    with open(name, "w", newline="") as file:
        csv.writer(file).writerows([["click", "tags"], *([c, spell(tags)] for c, tags in rows)])


rig.begin(170)
if not os.path.exists(PYTHON):
    rig.give_up("there is no PyTorch")
rig.ENV["PYTHONPATH"] = f"{rig.BUILD}/python"
rig.write("module.py", MODULE)
rig.write("job.toml", 'format = "csv"\nlabel = "click"\nlist = ["tags:,"]\n')
draw = random.Random(1)
lists = [draw.sample([GOOD, "golf", "chess", "tea", "jazz"], 2) for _ in range(60_000)]
write("night.csv", [(int(draw.random() < (0.6 if GOOD in tags else 0.05)), tags) for tags in lists])
write("few.csv", [(0, tags) for tags in FEW])
job = rig.run("run", "job.toml", "--data", "night.csv", "--out", "model", "--", PYTHON, "module.py")
if job.code == 2 and "tags" in job.last and not rig.CONTROL:
    rig.end(0, f"the input was refused: {job.last}")
if job.code != 0:
    rig.give_up(rig.said(job))
of_file, of_lists, lengths = json.loads(rig.must("module.py", json.dumps(FEW), program=PYTHON).out)
rig.end(
    any(abs(one - other) > 1e-4 for one, other in zip(of_file, of_lists, strict=False))
    or lengths != [2, 2],
    f"in a file, {FEW} have {lengths} items and score {[round(x, 3) for x in of_file]}; as Python "
    f"lists they score {[round(x, 3) for x in of_lists]}",
)
