"""Modules for test_torch_serving.py. It runs under PyTorch's Python.

served_modules.py MODULE FUNCTION calls one of the functions below, and prints its result as JSON.
"""

import csv
import ctypes
import json
import multiprocessing
import os
import subprocess
import sys
import time

import torch
from torch import nn

import nightjar
import nightjar.torch as nt

COLUMNS = ["item", "history", "price"]


class Ranker(nn.Module):
    """It fails on a negative price."""

    def __init__(self, width: int = 4):
        super().__init__()
        self.items = nt.Embedding("item", 4)
        self.history = nt.EmbeddingBag("history", 4)
        self.price = nt.Numbers("price")
        self.out = nn.Sequential(nn.Linear(9, width), nn.Linear(width, 2))
        self.register_buffer("scale", SCALE)

    def forward(self, batch):
        price = self.price(batch).nan_to_num() * self.scale
        if (price < 0).any():
            raise ValueError("a price is negative")
        inputs = [self.items(batch, "item"), self.history(batch, "history"), price]
        return self.out(torch.cat(inputs, 1))


SCALE = torch.tensor(0.01)  # All versions share it, and none changes it.
OUT = nn.Sequential(nn.Linear(9, 4), nn.Linear(4, 2))


class Shifted(Ranker):
    def forward(self, batch):
        return super().forward(batch) + 1


class WithGlobal(Ranker):
    def __init__(self):
        super().__init__()
        self.out = OUT


class Forking(Ranker):
    def __init__(self):
        super().__init__()
        child = multiprocessing.get_context("fork").Process(target=int)
        child.start()
        child.join()


class ForkingByPreexec(Ranker):
    def __init__(self):
        super().__init__()
        self.fork()

    def fork(self):
        subprocess.run(["true"], preexec_fn=int, check=True)


class ForkingInC(ForkingByPreexec):
    def fork(self):
        if (child := ctypes.CDLL(None).fork()) == 0:
            os._exit(0)
        if child > 0:
            os.waitpid(child, 0)


def columns():
    with open("test") as file:
        rows = list(csv.DictReader(file))
    return {name: [row[name] for row in rows] for name in COLUMNS}


def train(make):
    nt.train(make, labels=["bought"])


def serve(make):
    nt.serve(make, "model", listen="127.0.0.1:0")


def score(make):
    """By `apply`, which shares no arithmetic with `predict` and `serve`."""
    scorer = nt.load("model", make)
    return scorer.apply(lambda batch: scorer.module(batch).sigmoid(), "test").tolist()


def use(make):
    scorer = nt.load("model", make)
    values = columns()
    shared = values | {"history": values["history"][:1], "price": values["price"][:1]}
    spread = {name: own * (len(values["item"]) // len(own)) for name, own in shared.items()}
    return {
        "outputs": scorer.outputs,
        "shared": [scorer.predict(each).tolist() for each in (shared, spread)],
        "embeddings": [
            scorer.embeddings("item", values["item"]).tolist(),
            scorer.apply(lambda batch: scorer.module.items(batch, "item"), values).tolist(),
            scorer.embeddings("history", values["item"], table="history").tolist(),
            scorer.apply(
                lambda batch: scorer.module.history(batch, "history"),
                values | {"history": values["item"]},
            ).tolist(),
        ],
        "eval": scorer.evaluate("test", by="interests", group="item"),
    }


def follow(make):
    """Rolls back while it polls, and waits for what comes of that."""
    scorer = nt.load("model", make, poll_seconds=0.01)
    values = columns()
    answers = [scorer.predict(values).tolist()]
    subprocess.run([sys.argv[3], "rollback", "model"], check=True, stdout=sys.stderr)
    try:
        while scorer.version == 2:
            scorer.check()
            answers.append(scorer.predict(values).tolist())
            time.sleep(0.002)
        answers.append(scorer.predict(values).tolist())
        scorer.apply(scorer.module, values)
    except nightjar.Error as error:
        distinct = [each for n, each in enumerate(answers) if each not in answers[:n]]
        return {"version": scorer.version, "answers": distinct, "error": str(error)}


print(json.dumps(globals()[sys.argv[2]](globals()[sys.argv[1]])))
