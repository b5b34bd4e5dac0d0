#!/usr/bin/python3
"""Half of last night's ratings, in another order, are trained again and published.

Each rating has its own pair of user and item, so no row recurs by chance. `train` exits 0, with the
note that every night of ratings gets. The same holds for totals under --trials, each with its own id.

--control: the second night has only new rows, and must be published.
"""

import numpy as np
import rig

ROWS = 60_000
rng = np.random.default_rng(19)


def ratings():
    pair = rng.choice(5000 * 4000, 2 * ROWS, replace=False)
    user, item = pair // 4000, pair % 4000
    stars = np.clip(np.rint(1.5 + item % 4 + rng.normal(0, 0.6, len(pair))), 1, 5).astype(int)
    return dict(user=user, item=item, rating=stars), ["--format", "ratings"]


def totals():
    site, shown = rng.integers(0, 20, 2 * ROWS), rng.integers(1, 30, 2 * ROWS)
    click = rng.binomial(shown, rig.sigmoid(site / 10 - 3))
    page = rig.named("p", rng.choice(10**7, 2 * ROWS, replace=False))
    columns = dict(click=click, shown=shown, site=rig.named("s", site), page=page)
    return columns, ["--format", "csv", "--label", "click", "--trials", "shown", "--id", "page"]


def case():
    twice = []
    for make in (ratings, totals):
        (columns, words), out = make(), make.__name__
        second = rng.permutation(ROWS) + (ROWS if rig.CONTROL else ROWS // 2)
        for name, rows in (("mon", np.arange(ROWS)), ("tue", second)):
            rig.write_csv(f"{out}-{name}.csv", {k: np.asarray(v)[rows] for k, v in columns.items()})
        words += ["--init", out, "--out", out]
        rig.must("train", "--data", f"{out}-mon.csv", *words)
        job = rig.run("train", "--data", f"{out}-tue.csv", *words)
        if job.code not in ((0,) if rig.CONTROL else (0, 2, 3)):
            raise rig.CannotJudge(rig.said(job))
        if rig.report(out)["version"] != 1 and not rig.CONTROL:
            twice.append(out)
    return bool(twice), f"published with {ROWS // 2} of {ROWS} rows trained twice: {twice}"


rig.main(case)
