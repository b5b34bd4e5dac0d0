#!/usr/bin/python3
"""A fixed bug, as its tester described it.

`eval A B` says that B is surely worse, although B has under half of A's squared error.

Kind: WRONG ANSWER.

A shop's orders have gained a few large ones from trade customers, beyond the range of the model in
production. So a new model is trained, as docs/several-outputs.md says to. `nightjar eval production
candidate` then gives a positive DIFFERENCE of several standard errors, which means that the candidate
is worse. By the predictions of `nightjar predict` on the same rows, it is far better. The output notes
that some amounts lie beyond the first model's range, but not that its comparison is void.

Promise: docs/models-and-serving.md says that `eval` scores several models on the same rows, and that
the sign of a DIFFERENCE of more than twice its ERROR says which is better.

--control: production was trained on orders of both kinds too.
"""

import json

import numpy as np
import rig

rig.begin(110)
rng = np.random.default_rng(0)
of_shop = np.exp(rng.normal(0, 0.5, 50))


def write_orders(name, count, trade_share):
    shops, is_trade = rng.integers(0, 50, count), rng.random(count) < trade_share
    values = rng.gamma(4, 5 * of_shop[shops] * np.where(is_trade, 1000, 1)).round(2)
    kinds = np.where(is_trade, "trade", "retail")
    users = rig.named("u", rng.integers(0, 5000, count))
    rig.write_csv(
        name, {"shop": rig.named("s", shops), "kind": kinds, "user": users, "value": values}
    )
    return values


write_orders("production.csv", 100_000, 0.015 if rig.CONTROL else 0)
write_orders("candidate.csv", 100_000, 0.015)
values = write_orders("held-out.csv", 50_000, 0.015)
errors = []
for model in "production", "candidate":
    options = "--model deep --format csv --label value:loss=squared".split()
    rig.must("train", *options, f"--data={model}.csv", f"--out={model}")
    errors.append(np.mean((rig.predict(model, "held-out.csv") - values) ** 2))
done = rig.run("eval", "production", "candidate", "--data=held-out.csv", "--json")
if done.code == 2:
    rig.conclude(False, f"the comparison was refused: {done.last}")
second = json.loads(done.out)[1]
if "difference" not in second:
    rig.conclude(False, "no difference was given")
said, error, true = second["difference"], second["standard_error"], errors[1] - errors[0]
rig.conclude(
    abs(said) > 2 * error and said * true < 0,
    f"eval gives the difference {said:+.3g} with an error of {error:.2g}. The mean squared errors are "
    f"{errors[0]:.3g} and {errors[1]:.3g}, so it is {true:+.3g}",
)
