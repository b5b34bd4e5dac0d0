#!/usr/bin/python3
"""Two columns that go together are empty throughout a small night. --control makes it as large as night 1."""

from rig import CONTROL, end, must, scratch, write

with scratch():
    import numpy as np

    import nightjar as library

    effects = np.random.default_rng(0).normal(0, 1.3, 30)
    names = ["site", "domain", "publisher", "device"]

    def night(name, seed, count, empty, *options):
        random = np.random.default_rng(seed)
        site, device = random.integers(0, 30, count), random.integers(0, 3, count)
        click = random.random(count) < 1 / (1 + np.exp(3.5 - effects[site] - 0.3 * device))
        line = "{0:d},,,,d{2}\n" if empty else "{0:d},s{1},w{1},p{1},d{2}\n"
        rows = zip(click.tolist(), site.tolist(), device.tolist(), strict=True)
        write(name, f"click,{','.join(names)}\n" + "".join(line.format(*row) for row in rows))
        data = ["--format", "csv", "--label", "click", "--data", name]
        must("train", *data, "--init", "m", "--out", "m", *options)
        return click.mean()

    night("1.csv", 1, 600_000, False)
    rate = night("2.csv", 2, 600_000 if CONTROL else 100_000, True, "--accept", "all")
    mean = library.load("m").predict("2.csv").mean()
    end(
        int(abs(mean / rate - 1) > 0.07),
        f"night 2's own rows have a click rate of {rate:.4f} and score {mean:.4f} ({mean / rate - 1:+.0%})",
    )
