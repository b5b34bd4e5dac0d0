"""Variants of the example with a history, for test_torch.py. It runs under PyTorch's Python.

torch_programs.py VARIANT trains. With MODEL FILE after it, it prints its scores as JSON.
"""

import csv
import json
import sys
import time
from pathlib import Path

import torch
from torch import nn
from torch_history import History

import nightjar.torch as nt


class Held(History):
    """Stands still after some steps, for as long as the file `hold` exists."""

    calls = 0

    def forward(self, batch):
        self.calls += 1
        while self.calls > 20 and Path("hold").exists():
            time.sleep(0.05)
        return super().forward(batch)


class Small(nn.Module):
    def __init__(self, width: int = 4):
        super().__init__()
        self.item = nt.Embedding("item", 4)
        self.out = nn.Linear(width, 2)

    def forward(self, batch):
        return self.out(self.item(batch, "item"))


class Echo(Small):
    """Has buffers that no other process could make again, and shows what the input gave it."""

    def __init__(self, width: int | None = None):
        super().__init__(width)
        self.items = nt.Embedding(["history", "item"], 3, shared=True)
        self.bag = nt.EmbeddingBag("interests", 3, mode="sum")
        self.price = nt.Numbers("price")
        self.register_buffer("made_at", torch.tensor(time.time_ns()))
        self.unregistered = self.made_at.clone()
        self.view = self.out.bias.detach()
        self.register_buffer("mask", torch.full((3, 500), -torch.inf), persistent=False)
        self.frozen = nn.Parameter(torch.full((2,), 0.1), requires_grad=False)
        self.unused = nn.Parameter(torch.arange(130.0 * 3).view(130, 3))

    def echo(self, batch):
        seen, is_item = self.items.sequence(batch, "history", last=3)
        same = (seen == self.items(batch, "item")[:, None]).all(2)
        return torch.cat([same, is_item, self.price(batch), self.bag(batch)[:, 0, :1]], 1)


class Unguarded(Small):
    def __init__(self):
        super().__init__(5)
        self.price = nt.Numbers("price")

    def forward(self, batch):
        return self.out(torch.cat([self.item(batch, "item"), self.price(batch)], 1))


class Root(Small):
    def __init__(self):
        super().__init__()
        self.zero = nn.Parameter(torch.zeros(()))

    def forward(self, batch):
        return super().forward(batch) + self.zero.sqrt()


class Counter(Small):
    def __init__(self):
        super().__init__()
        self.register_buffer("seen", torch.zeros(()))

    def forward(self, batch):
        self.seen += len(batch)
        return super().forward(batch)


class Clamped(Small):
    def forward(self, batch):
        self.out.weight.data.clamp_(min=1)
        return super().forward(batch)


class Shifted(Small):
    def __init__(self, shift=0.0):
        super().__init__()
        self.shift = shift

    def forward(self, batch):
        return super().forward(batch) + self.shift


class OneOutput(Small):
    def forward(self, batch):
        return super().forward(batch)[:, 0]


def unborn():
    module = Small()
    module.out.bias.data[1] = torch.nan
    return module


def leaking():
    module = Small()
    module.item = nt.Embedding(["item", "bought"], 4)
    return module


def misshapen():
    return Small(5)


def wider():
    return History(width=24)


def print_scores(make, model, path):
    scorer = nt.load(model, make)
    results = {"version": scorer.version, "files": scorer.predict(path).tolist()}
    if make is Echo:
        results["echo"] = scorer.apply(scorer.module.echo, path).tolist()
        results |= {name: vars(scorer.module)[name].tolist() for name in ("unregistered", "view")}
    else:
        with open(path) as file:
            rows = list(csv.DictReader(file))
        names = ["item", "history", "interests", "price"]
        columns = {name: [row[name] for row in rows] for name in names}
        results["columns"] = scorer.predict(columns).tolist()
    tensors = [*scorer.module.named_parameters(), *scorer.module.named_buffers()]
    print(json.dumps(results | {name: tensor.tolist() for name, tensor in tensors}))


if len(sys.argv) > 2:
    print_scores(globals()[sys.argv[1]], *sys.argv[2:])
else:
    nt.train(globals()[sys.argv[1]], labels=["bought"])
