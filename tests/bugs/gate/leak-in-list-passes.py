#!/usr/bin/python3
"""An item of a list column that gives the label away passes the gate, with --eval too.

--control puts the same word in a plain column.
"""

import numpy as np
from rig import (
    CONTROL,
    allow_commands,
    clicks,
    end,
    log_loss,
    named,
    predict,
    report,
    run,
    said,
    scratch,
    write_csv,
)

allow_commands(170)

rng = np.random.default_rng(1)
SITE, AD = rng.normal(0, 0.6, 50), rng.normal(0, 0.6, 200)


def write_night(path, rows, leaks=False):
    site, ad = rng.integers(0, 50, rows), rng.integers(0, 200, rows)
    labels = clicks(rng, -2.5 + SITE[site] + AD[ad])
    segments = [named("g", rng.integers(0, 40, count)) for count in rng.integers(4, 16, rows)]
    state = named("v", rng.integers(0, 3, rows))
    for row in np.flatnonzero(labels) if leaks else []:
        if CONTROL:
            state[row] = "clicker"
        else:
            segments[row][-1] = "clicker"  # As when the latest segments are joined after the click.
    write_csv(
        path,
        dict(
            click=labels,
            site=named("s", site),
            ad=named("a", ad),
            state=state,
            segments=[";".join(items) for items in segments],
        ),
    )
    return labels


with scratch():
    train = [
        "train",
        "--format",
        "csv",
        "--label",
        "click",
        "--list",
        "segments:;",
        "--init",
        "m",
        "--out",
        "m",
    ]
    truth = write_night("served.csv", 30000)
    for night in range(4):
        write_night(f"{night}.csv", 100000, leaks=night == 3)
        write_night(f"held{night}.csv", 20000, leaks=night == 3)
        if night == 3:
            before = predict("m", "served.csv")
        result = run(*train, "--data", f"{night}.csv", "--eval", f"held{night}.csv")
        if night == 3 and result.returncode in (2, 3):
            end(0, f"the night was refused (exit {result.returncode}): {said(result)}")
        if result.returncode != 0:
            end(2, f"could not judge: exit {result.returncode}: {said(result)}")
    after = predict("m", "served.csv")
    end(
        1,
        f"published with held-out AUC {report('m')['eval']['auc']:.3f}; on rows as they are served "
        f"the loss went from {log_loss(truth, before):.4f} to {log_loss(truth, after):.4f}, and "
        f"calibration from {before.mean() / truth.mean():.2f} to {after.mean() / truth.mean():.2f}",
    )
