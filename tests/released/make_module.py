"""Writes a PyTorch module's model, and the interrupted job of its second night.

    NIGHTJAR_BUILD=the/release/build PYTHONPATH=tests/cluster \\
        python3 tests/released/make_module.py tests/released/0.4.0-module.tar.xz

Commit 3b752781 wrote that archive, which tests/cluster/test_odd_modules.py opens. Never remake it.
"""

import json
import os
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import BUILD, Lab, wait_until
from make_fixtures import HERE, MODIFIED, strip
from test_odd_modules import start, write_night
from test_torch import python

MODULE = """
import json, os, sys, time, numpy, torch
import nightjar.torch as nt
from torch import nn

numpy.random.seed(3)

class Old(nn.Module):
    def __init__(self, doubles: None | bool = None):
        super().__init__()
        self.site = nt.Embedding(["site", "price"], 1)
        self.price = nt.Numbers("price")
        self.norm, self.unused = nn.BatchNorm1d(1), nn.BatchNorm1d(1)
        self.out = nn.Linear(3, 1)
        self.view = nn.Parameter(self.out.bias, requires_grad=False)
        self.register_buffer("drawn", torch.randn(1) / 10)
        self.scales = numpy.random.uniform(1, 2, 3).astype("f") * (2 if doubles else 1)
        self.calls = 0

    def forward(self, batch):
        self.calls += 1
        while self.calls > 10 and os.path.exists("hold"):
            time.sleep(0.05)
        inputs = torch.cat([self.site(batch)[:, :, 0], self.norm(self.price(batch))], 1)
        return self.out(inputs * torch.tensor(self.scales)) + self.view + self.drawn

if len(sys.argv) == 1:
    nt.train(Old)
else:
    scorer = nt.load("model", Old)
    state = {name: tensor.tolist() for name, tensor in scorer.module.state_dict().items()}
    print(json.dumps(state | {"scores": scorer.predict("test").tolist()}))
"""


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name, "module")
        folder.mkdir()
        lab = Lab(folder)
        lab.env["PYTHONPATH"] = str(BUILD / "python")
        (folder / "old.py").write_text(MODULE)
        for seed, (file, rows) in enumerate({"test": 300, "first": 3000, "second": 3000}.items()):
            write_night(folder / file, rows, seed)
            os.utime(folder / file, (MODIFIED, MODIFIED))
        options = {"workers": 1, "servers": 3, "step_rows": 50, "accept": "all"}
        options |= {"out": HERE + "model", "init": HERE + "model", "state": HERE + "state"}
        options |= {"eval": HERE + "test", "param": "doubles=false", "report_interval_ms": 20}
        start(lab, "old.py", **options, data="first").finish()
        (folder / "served.json").write_text(json.dumps(python(lab, "old.py", "score")))
        options["data"] = HERE + "second"
        (folder / "case.json").write_text(json.dumps(options))
        (folder / "hold").touch()
        start(lab, "old.py", **options).wait_for(
            lambda status: status["state"] == "running" and status["rows_trained"] > 200
        )
        lab.close()
        wait_until(lambda: not lab.living(), "every process to end")
        shutil.rmtree(folder / "state/logs")
        for file in "hold", "state/secret":
            (folder / file).unlink()
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(folder, "module", filter=strip)


if __name__ == "__main__":
    main()
