#!/usr/bin/python3
"""The training file leaves a missing plan empty, and the --eval file writes None. The loss that the
job reports must be that of the published model on the same file.

`predict` reads None as empty, as documented, and so must the job's own --eval.

Kind: wrong answer
--control: the --eval file leaves those plans empty too.
"""

import numpy as np
import rig

rng = np.random.default_rng(7)


def write(name, rows, gap):
    plan = rng.choice(["basic", "plus", gap], rows)
    click = rig.clicks(rng, np.select([plan == gap, plan == "plus"], [0, -2], -3))
    rig.write_csv(name, dict(click=click, plan=plan))
    return click


write("night.csv", 50_000, "")
clicks = write("held.csv", 5000, "" if rig.CONTROL else "None")
words = "--format csv --label click --eval held.csv --out m"
job = rig.run("train", "--data", "night.csv", *words.split())
if job.code != 0:
    rig.give_up(rig.said(job))
reported = rig.report("m")["eval"]["logloss"]
served = rig.log_loss(clicks, np.array(rig.predict("m", "held.csv")))
rig.end(
    abs(reported - served) > 0.001,
    f"the report gives a loss of {reported:.3f}, and the scores of predict {served:.3f}",
)
