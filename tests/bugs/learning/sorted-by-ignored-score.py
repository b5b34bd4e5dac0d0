#!/usr/bin/python3
"""A night is sorted by last model's score, which is ignored. --control leaves it unsorted."""

from rig import CONTROL, end, must, run, scratch, write

with scratch():
    import numpy as np

    effects = [np.random.default_rng(i).normal(0, 0.6, n) for i, n in enumerate((50, 300, 2000))]

    def night(name, count, seed, sort):
        random = np.random.default_rng(seed)
        ids = [random.integers(0, len(effect), count) for effect in effects]
        margin = -3 + sum(effect[i] for effect, i in zip(effects, ids, strict=True))
        click = random.random(count) < 1 / (1 + np.exp(-margin))
        score = 1 / (1 + np.exp(-margin - random.normal(0, 0.15, count)))
        order = np.argsort(-score) if sort else np.arange(count)
        rows = zip(*(column[order].tolist() for column in (click, *ids, score)), strict=True)
        lines = "".join("{:d},p{},s{},a{},{:.5f}\n".format(*row) for row in rows)
        write(name, "click,place,site,ad,old_score\n" + lines)

    def loss(data):
        options = ["--format", "csv", "--label", "click", "--ignore", "old_score"]
        must("train", *options, "--data", data, "--out", data + ".model")
        words = run("eval", data + ".model", "--data", "test.csv").out.replace(",", "").split()
        if words[:2] != ["log", "loss"]:
            end(2, "could not judge: eval printed no loss")
        return float(words[2]), float(words[4])

    night("plain.csv", 600_000, 1, False)
    night("night.csv", 600_000, 1, not CONTROL)
    night("test.csv", 200_000, 2, False)
    (good, good_auc), (got, auc) = loss("plain.csv"), loss("night.csv")
    end(
        int(got > 1.015 * good),
        f"published with loss {got} and AUC {auc}; the same rows unsorted "
        f"give {good} and {good_auc} ({got / good - 1:+.1%})",
    )
