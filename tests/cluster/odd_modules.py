"""A module of many odd parts, for test_odd_modules.py. It runs under PyTorch's Python.

odd_modules.py trains it, and writes to `first-step` how that step differed from plain PyTorch's.
With MODEL FILE after it, it prints what a scorer has.
"""

import json
import sys
import time
import warnings
from pathlib import Path

import numpy as np
import torch
from torch import nn

import nightjar.torch as nt
from nightjar import _core

warnings.simplefilter("ignore")
np.random.seed(5)
WIDTH = 4
SHARED_START = torch.full((WIDTH,), 0.1)


class InPlace(nn.Module):
    def forward(self, x):
        x *= 2
        return x.relu_().sum(1)


class Offset(nn.Module):
    """bfloat16 would round its matrix by far more than its values differ."""

    def __init__(self):
        super().__init__()
        self.centres = nn.Parameter(torch.full((2, WIDTH), 139.69))

    def forward(self, x):
        return (x @ (self.centres - 139.5).T).sum(1)


class Tied(nn.Module):
    def __init__(self):
        super().__init__()
        self.encoder, self.decoder = nn.Linear(WIDTH, 3), nn.Linear(3, WIDTH)
        self.decoder.weight = nn.Parameter(self.encoder.weight.t())
        self.again = nn.Linear(WIDTH, 3)
        self.again.weight = self.encoder.weight

    def forward(self, x):
        return self.again(self.decoder(self.encoder(x))).sum(1)


class Views(nn.Module):
    def __init__(self):
        super().__init__()
        both = torch.randn(WIDTH, 2) / 4
        self.even, self.odd = nn.Parameter(both[:, 0]), nn.Parameter(both[:, 1])
        self.frozen = nn.Parameter(self.odd, requires_grad=False)
        self.register_buffer("one", torch.tensor([[0.5, 2]])[:, 0])

    def forward(self, x):
        return self.one * (x @ self.even) + x @ (self.odd + self.frozen)


class Folding(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(torch.randn(WIDTH) / 4, requires_grad=False)
        self.update = nn.Parameter(torch.zeros(WIDTH))

    def train(self, mode=True):
        if mode != self.training:
            self.weight.data += (-1 if mode else 1) * self.update.detach()
        super().train(mode)

    def forward(self, x):
        return x @ (self.weight + self.update if self.training else self.weight)


class Caching(nn.Linear):
    def __init__(self):
        super().__init__(WIDTH, 1)
        self.cache, self.calls = None, 0

    def forward(self, x):
        self.calls += 1
        self.last = x
        if self.training or self.cache is None:
            self.cache = self.weight.tanh()[0]
        return x @ self.cache + self.bias


class Globals(nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = nn.Parameter(SHARED_START)
        self.projection = np.random.normal(0, 0.5, (WIDTH, WIDTH))

    def forward(self, x):
        return x @ torch.from_numpy(self.projection).float() @ self.weight


class Library(nn.Module):
    def __init__(self):
        super().__init__()
        self.recurrent = nn.GRU(WIDTH, 3)
        self.normed = nn.utils.weight_norm(nn.Linear(3, 1))

    def forward(self, x):
        return self.normed(self.recurrent(x[None])[0][0])[:, 0]


class Norms(nn.Module):
    """Each gets the same prices. The last is frozen, in the usual way."""

    def __init__(self):
        super().__init__()
        self.layers = nn.ModuleList(nn.BatchNorm1d(1, momentum=m) for m in (0.1, 0.05, 1.0, None))
        self.layers.append(torch.jit.script(nn.BatchNorm1d(1)))
        self.layers.append(nn.InstanceNorm1d(1, track_running_stats=True))
        self.resting = nn.BatchNorm1d(1)

    def train(self, mode=True):
        super().train(mode)
        self.resting.eval()

    def forward(self, price):
        outputs = [layer(price.T[None]) for layer in [*self.layers, self.layers[-1]]]
        return (sum(outputs)[0, 0] + self.resting(price / 100 - 1)[:, 0]) / 8


PARTS = [InPlace, Offset, Tied, Views, Folding, Caching, Globals, Library, Norms]


class Parts(nn.ModuleDict):
    """Plain PyTorch."""

    def __init__(self, only):
        super().__init__({p.__name__: p() for p in PARTS if only in ("", p.__name__)})

    def forward(self, look_up, price):
        inputs = {name: price if name == "Norms" else look_up() for name in self}
        return torch.stack([part(inputs[name]) for name, part in self.items()])


class Odd(nn.Module):
    def __init__(self, only: str = "", freeze: bool = False):
        super().__init__()
        self.parts = Parts(only)
        self.site = nt.Embedding("site", WIDTH).requires_grad_(not freeze)
        self.price = nt.Numbers("price")
        self.register_buffer("made_at", torch.tensor(time.time_ns()))

    def forward(self, batch):
        outputs = self.parts(lambda: self.site(batch, "site"), self.price(batch))
        if self.training and not FIRST:
            leaves = [leaf for _, leaf in batch._looked_up]
            FIRST.extend([self.site(batch, "site").detach(), self.price(batch), outputs, leaves])
        return outputs.sum(0) / 2 + batch.base_odds


FIRST = []


def differences(step, labels, job):
    """The outputs and the pushed gradients that are not those of plain PyTorch."""
    vectors, price, outputs, leaves = FIRST
    torch.manual_seed(job.seed)
    plain = Parts(job.params.get("only", "")).train()
    expected = plain(vectors.requires_grad_().clone, price)
    odds = expected.sum(0) / 2 + step.base_odds
    nn.functional.binary_cross_entropy_with_logits(odds, labels, reduction="sum").backward()
    pairs = dict(zip(plain, zip(outputs, expected, strict=True), strict=True))
    if leaves:
        pairs["site"] = sum(leaf.grad for leaf in leaves), vectors.grad
    tensors = dict([*plain.named_parameters(), *plain.named_buffers()])
    if "Tied" in plain:
        tensors["Tied.encoder.weight"].grad += tensors.pop("Tied.decoder.weight").grad.T
    for index, name in enumerate(sorted(tensors), 1):  # `made_at` comes first.
        if tensors[name].requires_grad:
            pairs[name] = torch.tensor(step.tensor(index)), tensors[name].grad.flatten()
    return [name for name, pair in pairs.items() if not torch.allclose(*pair, 1e-4, 1e-4)]


def train_and_compare(task, learn, *rest, train=_core.train_module):
    steps = 0

    def watched(step):
        nonlocal steps
        steps += 1
        while steps > 20 and Path("hold").exists():
            time.sleep(0.05)
        labels = torch.tensor(step.labels)
        learn(step)
        if steps == 1 and Path("compare").exists():
            Path("first-step").write_text(json.dumps(differences(step, labels, task.job)))

    train(task, watched, *rest)


if len(sys.argv) > 1:
    scorer = nt.load(sys.argv[1], Odd)
    results = {name: tensor.tolist() for name, tensor in scorer.module.parts.state_dict().items()}
    results["vectors"] = scorer.apply(scorer.module.site, sys.argv[2])[:500].tolist()
    print(json.dumps(results | {"scores": scorer.predict(sys.argv[2]).tolist()}))
else:
    _core.train_module = train_and_compare
    nt.train(Odd)
