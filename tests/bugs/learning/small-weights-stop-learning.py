#!/usr/bin/python3
"""A warm start whose row weights sum to 1 learns nothing, if the first night had no weights.

--control gives the first night such weights too.
"""

import numpy as np
from rig import CONTROL, clicks, end, named, predict, report, run, said, scratch, write_csv

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.6, 50), rng.normal(0, 0.7, 400)


def night(rows, ads):
    site, ad = rng.integers(0, 50, rows), rng.integers(0, ads, rows)
    return dict(
        click=clicks(rng, -1.5 + SITE[site] + AD[ad]),
        site=named("s", site),
        ad=named("a", ad),
        user=named("u", rng.integers(0, 300, rows)),
    )


with scratch():
    train = ["train", "--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    write_csv("test.csv", night(50000, 400))
    for number, ads in enumerate((200, 260, 320, 400, 400)):
        rows, weighted = night(100000, ads), number > 0 or CONTROL
        if weighted:
            rows["w"] = ["0.00001"] * 100000
        write_csv(f"{number}.csv", rows)
        result = run(
            *train,
            "--data",
            f"{number}.csv",
            "--eval",
            "test.csv",
            *(["--weight", "w"] if weighted else []),
        )
        if result.returncode in (2, 3):
            end(0, f"night {number + 1} was refused: {said(result)}")
        if result.returncode != 0:
            end(2, f"could not judge: exit {result.returncode}: {said(result)}")
    write_csv("new.csv", dict(site=["s1"] * 200, ad=named("a", range(200, 400)), user=["u1"] * 200))
    chances = predict("m", "new.csv")
    spread = np.log(chances / (1 - chances)).std()
    end(
        1 if spread < 0.3 else 0,
        f"five nights were published; the log odds of the 200 ads that came after the first spread by "
        f"{spread:.4f} (truth {AD[200:].std():.2f}); held-out loss {report('m')['eval']['logloss']:.4f}",
    )
