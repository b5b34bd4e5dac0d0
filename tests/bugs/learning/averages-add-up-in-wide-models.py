#!/usr/bin/python3
"""A new site, in models of over 128 columns. A few crosses, a related column, or very many crosses share the
site's effect. --control has no crosses and no related column."""

from rig import CONTROL, end, must, scratch, write

with scratch():
    import numpy as np

    import nightjar as library

    random, count = np.random.default_rng(1), 120_000
    site = random.integers(0, 60, count)
    margin = -3 + np.random.default_rng(100).normal(0, 1, 60)[site]
    click = random.random(count) < 1 / (1 + np.exp(-margin))
    columns = {f"c{i}": random.choice(["a", "b"], count).tolist() for i in range(140)}
    columns["site"] = columns["domain"] = [f"s{each}" for each in site.tolist()]
    rows = map(",".join, zip(map(str, click.astype(int).tolist()), *columns.values(), strict=True))
    write("rows.csv", "\n".join([",".join(["click", *columns]), *rows, ""]))
    asked = {name: values[:3000] for name, values in columns.items()}
    unseen = dict.fromkeys(("site", "domain"), [f"new{i}" for i in range(3000)])
    ratios = {}
    for crosses in (0,) if CONTROL else (3, 100):
        options = ["--ignore=domain"] if CONTROL else [f"--cross=site:c{i}" for i in range(crosses)]
        data = ["--format", "csv", "--label", "click", "--data", "rows.csv"]
        must("train", *data, "--out", f"m{crosses}", *options)
        model = library.load(f"m{crosses}")
        ratios[crosses] = model.predict(asked | unseen).mean() / model.predict(asked).mean()
    end(
        int(max(abs(ratio - 1) for ratio in ratios.values()) > 0.1),
        f"against the mean over known sites, a new one scores this, by the number of crosses: {ratios}",
    )
