#!/usr/bin/python3
"""Under --l1, night 2 lacks the sites whose learnt weight is 0. --control has no L1."""

from rig import CONTROL, end, must, scratch, write

with scratch():
    import numpy as np

    import nightjar as library

    effects = np.array([1.5, 1.5, -1.5, -1.5] + [0] * 40)

    def night(name, seed, shares, *options):
        random = np.random.default_rng(seed)
        site = random.choice(len(shares), 200_000, p=np.divide(shares, sum(shares)))
        click = random.random(len(site)) < 1 / (1 + np.exp(3 - effects[site]))
        rows = zip(
            click.tolist(), site.tolist(), random.integers(0, 3, len(site)).tolist(), strict=True
        )
        write(name, "click,site,device\n" + "".join("{:d},s{},d{}\n".format(*row) for row in rows))
        must(
            "train",
            "--format",
            "csv",
            "--label",
            "click",
            "--data",
            name,
            "--init",
            "m",
            "--out",
            "m",
            *options,
        )
        model = library.load("m")
        return model.predict({"site": [f"s{i}" for i in range(4, 44)], "device": ["d0"] * 40})

    before = night("1.csv", 1, [45] * 4 + [0.5] * 40, *([] if CONTROL else ["--l1", "5"]))
    after = night("2.csv", 2, [1] * 4)
    moved = after / before
    end(
        int((abs(moved - 1) > 0.25).any()),
        f"{(abs(moved - 1) > 0.25).sum()} of 40 trained sites that night 2 lacks moved by over 25%; "
        f"their mean went from {before.mean():.3f} to {after.mean():.3f}, and the truth is 0.047",
    )
