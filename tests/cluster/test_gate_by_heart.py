"""The gate's view of a model that has learnt a thinned night of rare ids by heart."""

import numpy as np


def train(lab, weight, ids, *options):
    """One unclicked row in `weight` was kept. The ids tell nothing of the clicks."""
    rng = np.random.default_rng(1)
    header = "click,n," + ",".join(f"c{column}" for column in range(12)) + "\n"
    for name in "night.csv", "new.csv":
        lines = [
            ("1,1," if row % 2 else f"0,{weight},") + ",".join(f"x{value}" for value in values)
            for row, values in enumerate(rng.integers(0, ids, (10_000, 12)))
        ]
        (lab.folder / name).write_text(header + "\n".join(lines) + "\n")
    data = ["--data", "night.csv", "--format", "csv", "--label", "click", "--weight", "n"]
    small = ["--workers", 1, "--servers", 2, "--accept", "constant"]
    return lab.run("train", *data, *small, *options, "--out", "model", check=False)


def test_held_out_rows_can_vouch_for_its_level(lab):
    done = train(lab, 30, 30_000, "--epochs", 4, "--l2", 3)
    assert done.returncode == 3 and "enough rows in --eval" in done.stderr
    done = train(lab, 30, 30_000, "--epochs", 4, "--l2", 3, "--eval", "new.csv")
    assert done.returncode == 0, done.stderr


def test_a_collapsed_level_is_refused_however_few_unclicked_rows_were_kept(lab):
    done = train(lab, 3000, 1000, "--epochs", 60)
    assert done.returncode == 3 and "on its own training rows the model predicts" in done.stderr
    done = train(lab, 3000, 1000, "--epochs", 60, "--eval", "new.csv")
    assert done.returncode == 3 and "on the held-out rows the model predicts" in done.stderr


def test_factors_that_know_every_row_need_held_out_rows(lab):
    """The model scores its own rows right, and new ones at nearly three times their rate."""
    options = ("--model", "fm", "--epochs", 25)
    done = train(lab, 30, 300, *options)
    assert done.returncode == 3 and "over 4 epochs of fm" in done.stderr
    done = train(lab, 30, 300, *options, "--eval", "new.csv")
    assert done.returncode == 3 and "on the held-out rows the model predicts" in done.stderr
