#!/usr/bin/python3
"""A fixed bug, as its tester described it.

A model of amounts with over twice the held-out deviance replaces production, even with --no-worse.

Kind: WRONG ANSWER.

A `deep` model predicts an order's value, and is trained anew each night with --eval and --no-worse.
One night's job file leaves out the column that matters most. The job exits 0 and publishes, with no
word that the previous model was not compared. `eval` of the two versions on the same held-out rows
shows the new one to be far worse. The same fault is refused as `worse` if the amount
is the second label.

Promise: docs/reference/gate.md says that with --eval, `worse` refuses a loss that is surely 0.5% above
that of the model that would be replaced. docs/several-outputs.md says that this holds for each output,
and that a job's only label may be an amount.

--control: a click is the first label, and the amount the second.
"""

import json

import numpy as np
import rig

rig.begin(110)
rng = np.random.default_rng(0)
of_shop, of_kind = rng.normal(0, 0.7, 50), np.array([-0.3, 0, 0.3])
for name, count in ("1.csv", 50_000), ("2.csv", 50_000), ("held-out.csv", 30_000):
    shops, kinds = rng.integers(0, 50, count), rng.integers(0, 3, count)
    columns = {"shop": rig.named("s", shops), "kind": rig.named("k", kinds)}
    columns["user"] = rig.named("u", rng.integers(0, 5000, count))
    columns["click"] = rig.clicks(rng, of_kind[kinds] - 1)
    columns["value"] = rng.gamma(4, 5 * np.exp(of_shop[shops] + of_kind[kinds])).round(2)
    rig.write_csv(name, columns)
options = ["--label=click" if rig.CONTROL else "--ignore=click", "--label=value:loss=gamma"]
options += "--model deep --format csv --eval held-out.csv --no-worse --out m".split()
rig.must("train", *options, "--data=1.csv")
done = rig.run("train", *options, "--data=2.csv", "--ignore=shop")


def deviance(version):
    scores = json.loads(
        rig.must("eval", f"m/versions/{version}.json", "--data=held-out.csv", "--json").out
    )
    return scores["outputs"][-1]["deviance"] if "outputs" in scores else scores["deviance"]


current = rig.report("m")["version"]
rig.conclude(
    deviance(current) > 1.1 * deviance(1),
    f"the second night exited {done.code}. The current version is {current}, with a held-out deviance "
    f"of {deviance(current):.3f}, where version 1 has {deviance(1):.3f}",
)
