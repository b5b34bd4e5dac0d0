#!/usr/bin/env python3
"""Compares a `deep` model of clicks, conversions and values with one sequential PyTorch process.

Both learn `generate funnel` in one pass. Each label is also learnt by a model of its own. Losses
are expectations under the planted truth, so they hold no chance of the held-out labels. Run it with
a Python that has PyTorch. Options that it does not know go to `nightjar train`.
journal/several-outputs.md has the results.
"""

import argparse
import io
import re
import tempfile
from pathlib import Path

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn
from train import output_of

NIGHTJAR = Path(__file__).parents[1] / "build" / "nightjar"
FEATURES = ["time", "user", "ad", "advertiser", "topic", "site", "device"]
LABELS = ["click", "conversion:given=click", "value:given=conversion:loss=gamma"]
VALUE_SPREAD = 0.9  # As in src/data/generate/funnel.cc.
WIDTH, BATCH = 16, 2048
EMBEDDING_RATE, FIRST_SQUARES, NOISE, EMBEDDING_FADE = 0.7, 0.5, 0.03, 0.05
NETWORK_RATE, NETWORK_FADE = 0.001, 0.3  # A rate falls to zero over this last share of the rows.

Floats = NDArray[np.float64]
Table = dict[str, Floats]


def lines_in(folder: Path) -> list[bytes]:
    """One header, and then the rows of all files."""
    files = [path.read_bytes().splitlines(keepends=True) for path in sorted(folder.glob("part-*"))]
    return [files[0][0], *(line for file in files for line in file[1:])]


def parse(lines: list[bytes]) -> Table:
    """Leaves out the time of day, which has no planted effect. An id is a letter and a number."""
    names = lines[0].decode().strip().split(",")[1:]
    text = b"".join(lines[1:]).translate(None, b"uabtsd").replace(b",,,", b",0,0,")
    numbers = np.loadtxt(io.BytesIO(text), delimiter=",", usecols=range(1, 1 + len(names)))
    return dict(zip(names, numbers.T, strict=True))


def report(name: str, predicted: dict[int, Floats], test: Table) -> None:
    """`predicted` has some of the outputs, by number."""
    truth = [test[f"true_{label.split(':')[0]}"] for label in LABELS]
    reach = [
        np.ones_like(truth[0]),
        truth[0],
        truth[0] * truth[1],
    ]  # The chance to teach the output.
    scores = []
    for output, own in predicted.items():
        true = truth[output]
        if output < 2:
            losses = -true * np.log(own) - (1 - true) * np.log1p(-own)
        else:
            losses = 2 * (true / own - 1 - np.log(true / own)) + VALUE_SPREAD**2
        loss = np.average(losses, weights=reach[output])
        ratio = own @ reach[output] / (true @ reach[output])
        scores.append(f"{LABELS[output].split(':')[0]} {loss:.5f} x {ratio:.3f}")
    print(f"{name:24}", ", ".join(scores), flush=True)


def sequential(train: Table, test: Table, seed: int) -> dict[int, Floats]:
    torch.manual_seed(seed)
    columns, count = [], 0
    for name in FEATURES[1:]:
        columns.append(count + np.concatenate([train[name], test[name]]).astype(np.int64))
        count = columns[-1].max() + 1
    ids, rows = torch.from_numpy(np.stack(columns, 1)), len(train["click"])
    click, conversion, value = (
        torch.tensor(train[name], dtype=torch.float32) for name in ("click", "conversion", "value")
    )
    mean_value = value.sum() / conversion.sum()
    labels = torch.stack([click, conversion, value / mean_value], 1)
    teaches = torch.stack([torch.ones(rows), click, conversion], 1)

    def summed_loss(margins: Tensor, batch: slice) -> Tensor:
        entropy = nn.functional.binary_cross_entropy_with_logits
        events = entropy(margins[:, :2], labels[batch, :2], teaches[batch, :2], reduction="sum")
        gamma = margins[:, 2] + labels[batch, 2] * (-margins[:, 2]).exp()
        return events + gamma.dot(teaches[batch, 2])

    vectors, squares = torch.randn(count, WIDTH).mul_(NOISE), torch.full((count,), FIRST_SQUARES)
    last = nn.Linear(128, 3)
    last.bias.data[:2] = torch.stack([click.mean(), conversion.sum() / click.sum()]).logit()
    hidden = [nn.Linear(len(columns) * WIDTH, 256), nn.ReLU(), nn.Linear(256, 128), nn.ReLU()]
    network = nn.Sequential(nn.Flatten(), *hidden, last)
    adam = torch.optim.Adam(network.parameters(), fused=True)
    for first in range(0, rows, BATCH):
        batch, left = slice(first, min(first + BATCH, rows)), 1 - first / rows
        distinct, places = ids[batch].unique(return_inverse=True)
        pulled = vectors[distinct].requires_grad_()
        adam.zero_grad()
        summed_loss(network(nn.functional.embedding(places, pulled)), batch).backward()
        adam.param_groups[0]["lr"] = NETWORK_RATE * min(1, left / NETWORK_FADE)
        adam.step()
        assert pulled.grad is not None
        squares[distinct] += pulled.grad.square().sum(1)
        rate = EMBEDDING_RATE * min(1, left / EMBEDDING_FADE)
        vectors[distinct] -= rate * pulled.grad * squares[distinct].rsqrt()[:, None]
    with torch.no_grad():
        margins = torch.cat([network(vectors[some]) for some in ids[rows:].split(BATCH)]).double()
    means = torch.cat([margins[:, :2].sigmoid(), mean_value * margins[:, 2:].exp()], 1).numpy()
    return dict(enumerate(means.T))


def nightjar(rows: Path, test: Path, outputs: list[int], options: list[str]) -> dict[int, Floats]:
    """A model of one output gets only the rows that teach it, so it needs no condition."""
    labels = LABELS if len(outputs) > 1 else [re.sub(r":given=\w+", "", LABELS[outputs[0]])]
    with tempfile.TemporaryDirectory(dir=rows.parent) as scratch:
        model = Path(scratch) / "model"
        words = ["--model", "deep", "--format", "csv", "--features", ",".join(FEATURES)]
        words += [f"--label={label}" for label in labels]
        files = ["--data", rows, "--out", model, "--state", Path(scratch) / "state"]
        output_of(NIGHTJAR, "train", *words, *files, *options)
        text = output_of(NIGHTJAR, "predict", model, "--data", test)
    return dict(zip(outputs, np.loadtxt(io.StringIO(text), ndmin=2).T, strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("folder", type=Path, help="gets the rows, unless it has them")
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--data-seed", type=int, default=1)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--only", choices=["shared", "separate", "sequential"])
    args, options = parser.parse_known_args()
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    rows, held_out = args.folder / "train", args.folder / "test"
    if not rows.exists():
        sizes = ["--rows", args.rows, "--test-rows", 300_000, "--seed", args.data_seed]
        output_of(NIGHTJAR, "generate", "funnel", "--truth", "--out", args.folder, *sizes)
    lines = lines_in(rows)
    train, test = parse(lines), parse(lines_in(held_out))
    taught = [rows, args.folder / "clicked.csv", args.folder / "converted.csv"]
    for path, label in zip(taught[1:], ["click", "conversion"], strict=True):
        path.write_bytes(
            b"".join([lines[0], *(lines[1 + row] for row in train[label].nonzero()[0])])
        )
    for seed in range(1, args.runs + 1):
        seeded = [f"--seed={seed}", *options]
        if args.only in (None, "sequential"):
            report("sequential, shared", sequential(train, test, seed), test)
        if args.only in (None, "shared"):
            report("nightjar, shared", nightjar(rows, held_out, [0, 1, 2], seeded), test)
        if args.only in (None, "separate"):
            alone = [nightjar(taught[n], held_out, [n], seeded)[n] for n in range(3)]
            report("nightjar, separate", dict(enumerate(alone)), test)


if __name__ == "__main__":
    main()
