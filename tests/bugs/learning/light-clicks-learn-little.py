#!/usr/bin/python3
"""2% of unclicked rows are kept. Clicks weigh 0.02 and others 1; with --control, 2 and 100."""

from rig import CONTROL, end, must, run, scratch, write

with scratch():
    import numpy as np

    effects = [np.random.default_rng(i).normal(0, 0.7, n) for i, n in enumerate((50, 2000, 30000))]

    def night(name, count, seed, unit):
        random = np.random.default_rng(seed)
        ids = [random.integers(0, len(effect), count) for effect in effects]
        margin = -5.5 + np.log(50) + sum(effect[i] for effect, i in zip(effects, ids, strict=True))
        click = random.random(count) < 1 / (1 + np.exp(-margin))
        rows = zip(
            *(column.tolist() for column in (click, *ids, np.where(click, 1, 50) * unit)),
            strict=True,
        )
        write(
            name,
            "click,place,site,ad,w\n"
            + "".join("{:d},p{},s{},a{},{:g}\n".format(*row) for row in rows),
        )

    def loss(data):
        options = ["--format", "csv", "--label", "click", "--weight", "w"]
        must("train", *options, "--data", data, "--out", data + ".model")
        words = run("eval", data + ".model", "--data", "test.csv").out.replace(",", "").split()
        if words[:2] != ["log", "loss"]:
            end(2, "could not judge: eval printed no loss")
        return float(words[2]), float(words[4])

    night("plain.csv", 600_000, 1, 1)
    night("night.csv", 600_000, 1, 2 if CONTROL else 0.02)
    night("test.csv", 200_000, 2, 1)
    (good, good_auc), (got, auc) = loss("plain.csv"), loss("night.csv")
    end(
        int(got > 1.01 * good),
        f"published with loss {got} and AUC {auc}; weights of 1 and 50 "
        f"give {good} and {good_auc} ({got / good - 1:+.1%})",
    )
