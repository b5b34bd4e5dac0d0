"""Modules for test_module_levels.py. It runs under PyTorch's Python.

timed_modules.py MODULE ACTION does one of the things at the end of this file.
"""

import json
import sys
import time
from pathlib import Path

import torch
from torch import nn

import nightjar.torch as nt


class Timed(nn.Module):
    """It stands still while the file `hold` exists."""

    calls = 0

    def __init__(self, embeds: str = "site", numbers: str = "", vector: str = ""):
        super().__init__()
        self.ids = nt.Embedding([*embeds.split("+"), "price"], 8)
        self.tags = nt.EmbeddingBag("tags", 8)
        self.raw = nt.Numbers(numbers) if numbers else nt.Vector(vector, 2) if vector else None
        inputs = 8 * len(self.ids.columns) + 8
        self.network = nn.Sequential(nn.Linear(inputs, 16), nn.ReLU(), nn.Linear(16, 1))

    def forward(self, batch):
        self.calls += 1
        while self.calls > 20 and Path("hold").exists():
            time.sleep(0.05)
        parts = self.ids(batch), self.tags(batch)
        return self.network(torch.cat([part.flatten(1) for part in parts], 1)) + batch.base_odds


class Funnel(nn.Module):
    def __init__(self):
        super().__init__()
        self.ids = nt.Embedding(["user", "ad", "advertiser", "topic", "site", "device"], 16)
        layers = nn.Linear(96, 128), nn.ReLU(), nn.Linear(128, 2)
        self.norm = nn.BatchNorm1d(1)  # Its statistics have no squared gradients on the servers.
        self.register_buffer("scale", torch.ones(()))
        self.network = nn.Sequential(nn.Flatten(), *layers)

    def forward(self, batch):
        return self.network(self.ids(batch)) * self.scale + batch.base_odds


def score(make):
    scorer = nt.load("model", make)
    print(json.dumps({"scores": scorer.predict("test").tolist(), "eval": scorer.evaluate("test")}))


ACTIONS = {
    "train": nt.train,
    "own-loss": lambda make: nt.train(make, loss=lambda outputs, labels: (outputs - labels) ** 2),
    "score": score,
    "serve": lambda make: nt.serve(make, "model", listen="127.0.0.1:0"),
}
ACTIONS[sys.argv[2]](globals()[sys.argv[1]])
