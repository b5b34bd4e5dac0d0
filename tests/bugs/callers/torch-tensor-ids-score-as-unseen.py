#!/usr/bin/python3
"""Ids that are passed as a PyTorch tensor all score as unseen, without an error.

Kind: WRONG ANSWER.

A PyTorch module is trained on logs with a column `ad` of whole numbers. Its user has the candidates'
ids in a tensor, as torch.topk or torch.arange gives them, and calls
`scorer.predict({"site": ["s3"], "ad": ids})`. The call succeeds, but each ad is scored as one that
the model has never seen, so the ranking is noise. `scorer.embeddings("ad", ids)` likewise gives the
noise of unseen rows. The same ids as a list or a NumPy array score rightly. nightjar.load's models
do the same, also for the items of a list.

Promise: docs/models-and-serving.md says that all ways of scoring agree on raw values, and
docs/reference/serving.md that a typed value is read as in Parquet, or else that nightjar.Error names
the column whose values do not fit.

--control: the ids are passed as a NumPy array.
"""

import json

import numpy as np
import rig

rig.begin(115)
PYTHON = f"{rig.ROOT}/.tools/torch/bin/python"
rig.write(
    "clicks.py",
    """
import nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self):
        super().__init__()
        self.embedding = nt.Embedding(["site", "ad"], 8)
        self.network = nn.Sequential(nn.Flatten(), nn.Linear(16, 32), nn.ReLU(), nn.Linear(32, 1))

    def forward(self, batch):
        return self.network(self.embedding(batch)) + batch.base_odds

if __name__ == "__main__":
    nt.train(Clicks)
""",
)
rig.write(
    "rank.py",
    f"""
import json, nightjar, torch
import nightjar.torch as nt
from clicks import Clicks

scorer = nt.load("m", Clicks)
ids = torch.arange(100){".numpy()" * rig.CONTROL}
found = {{}}
for name, call in dict(predict=lambda ads: scorer.predict({{"site": ["s3"], "ad": ads}}),
                       embeddings=lambda ads: scorer.embeddings("ad", ads)).items():
    right = call(list(range(100))).tolist()
    try:
        found[name] = right, call(ids).tolist()
    except (nightjar.Error, TypeError):
        found[name] = right, right
print(json.dumps(found))
""",
)
rng = np.random.default_rng(0)
ads, sites = rng.integers(0, 100, 80_000), rng.integers(0, 20, 80_000)
clicks = rig.clicks(rng, -1.5 + rng.normal(0, 1, 100)[ads] + rng.normal(0, 0.3, 20)[sites])
rig.write_csv("logs.csv", {"site": rig.named("s", sites), "ad": ads, "click": clicks})
rig.write("job.toml", 'format = "csv"\nlabel = "click"\n')
rig.must("run", "job.toml", "--data=logs.csv", "--out=m", "--workers=1", "--", PYTHON, "clicks.py")

found = json.loads(rig.must("rank.py", program=PYTHON).out)
right, got = map(np.array, found["predict"])
vectors = int(np.not_equal(*found["embeddings"]).any(axis=1).sum())
rig.conclude(
    (right != got).any() or vectors > 0,
    f"{(right != got).sum()} of 100 scores and {vectors} of 100 embeddings differ from those of "
    f"the same ids in a list. The scores lie in {got.min():.3f} to {got.max():.3f}, and those of "
    f"the list in {right.min():.3f} to {right.max():.3f}",
)
