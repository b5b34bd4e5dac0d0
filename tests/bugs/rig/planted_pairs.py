"""A planted click model over four skewed columns, of which two pairs interact."""

import numpy as np

from rig import CannotJudge, named, sigmoid, train

SIZES = (5000, 1000, 200, 20)


class World:
    def __init__(self, seed=1, sizes=SIZES):
        rng = np.random.default_rng(seed)
        self.sizes = sizes
        self.linear = [rng.normal(0, 0.5, size) for size in sizes]
        self.factors = [rng.normal(0, 1, (size, 4)) for size in sizes]

    def draw(self, rng, rows, bias=-3.0):
        """The columns of so many rows, and each row's chance of a click."""
        ids = [
            np.minimum((np.exp(rng.random(rows) * np.log(size + 1)) - 1).astype(int), size - 1)
            for size in self.sizes
        ]
        f = [factors[some] for factors, some in zip(self.factors, ids, strict=True)]
        margins = sum(linear[some] for linear, some in zip(self.linear, ids, strict=True))
        margins += ((f[0] * f[3]).sum(1) + (f[1] * f[2]).sum(1)) / 4
        return {f"c{n}": named("v", some) for n, some in enumerate(ids)}, sigmoid(margins + bias)


def held_out_loss(out, *options):
    """None if the job was refused, which loses nothing."""
    code, report, last = train("--format", "csv", "--out", out, *options)
    if code in (2, 3):
        return None
    if code != 0:
        raise CannotJudge(f"train exited {code}: {last}")
    return report["eval"]["logloss"]
