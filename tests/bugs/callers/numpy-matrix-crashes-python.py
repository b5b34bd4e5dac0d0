#!/usr/bin/python3
"""A vector column that is passed as a numpy.matrix ends the scoring process with SIGSEGV.

Kind: CRASH.

A `deep` model has a vector column. The caller passes its vectors as a numpy.matrix, the
two-dimensional array that a SciPy sparse matrix's todense() returns. model.predict does not raise:
the whole Python process dies of a segmentation fault.

Promise: docs/your-logs.md says that Python takes a vector column as a two-dimensional array, and
docs/reference/serving.md that nightjar.Error names a column whose values do not fit.

--control: the same numbers are passed as a plain ndarray.
"""

import sys

import numpy as np
import rig

rig.begin(100)
rng = np.random.default_rng(0)
vectors, sites = rng.normal(0, 1, (20_000, 3)).round(3), rng.integers(0, 20, 20_000)
texts = [f'"{vector}"' for vector in vectors.tolist()]
clicks = rig.clicks(rng, vectors[:, 0] - 1.5)
rig.write_csv("logs.csv", {"site": rig.named("s", sites), "topic": texts, "click": clicks})
rig.must(
    "train",
    *"--model deep --format csv --label click --vector topic --data logs.csv --out m".split(),
)
rig.write(
    "score.py",
    f"""
import nightjar, numpy

model = nightjar.load("m")
vectors = numpy.array([[0.5, 0.1, 0.0], [-1.0, 0.0, 0.2]])
right = model.predict({{"site": ["s1"], "topic": vectors}})
print("scored the array", flush=True)
try:
    got = model.predict({{"site": ["s1"], "topic": numpy.{"asarray" if rig.CONTROL else "asmatrix"}(vectors)}})
    print("the same" if (got == right).all() else "other scores")
except (nightjar.Error, TypeError):
    print("refused")
""",
)
done = rig.run("score.py", program=sys.executable)
if "scored the array" not in done.out:
    rig.give_up(done.last)
rig.conclude(
    done.code != 0 or "other scores" in done.out,
    f"the scoring process ended with the code {done.code}, after: {rig.last_line(done.out)}",
)
