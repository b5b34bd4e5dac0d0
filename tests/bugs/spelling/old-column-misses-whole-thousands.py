#!/usr/bin/python3
"""Release 0.4.0 learnt ids such as 2000. A file that writes them as 2.000 scores them as unseen,
where a column that this release began would refuse it.

Kind: wrong answer
--control: this release trains the model.
"""

import tarfile

import numpy as np
import rig

numbers = np.random.default_rng(1).integers(1, 60, 4000)
labels = rig.clicks(np.random.default_rng(2), numbers % 2 * 2.0 - 2)
rig.write_csv("plain.csv", dict(click=labels, ad=numbers * 1000))
rig.write("dotted.csv", "click;ad\n" + "".join(f"0;{number}.000\n" for number in numbers))
if rig.CONTROL:
    rig.must(
        *"train --format csv --label click --categorical ad --data plain.csv --out ads".split()
    )
else:
    with tarfile.open(f"{rig.ROOT}/tests/released/0.4.0-continued.tar.xz") as archive:
        archive.extractall()
learnt = rig.predict("ads", "plain.csv")
scored = rig.run("predict", "ads", "--data", "dotted.csv")
if scored.code == 2 and ".000" in scored.err:
    rig.end(0, f"refused: {scored.last}")
error = abs(rig.predict("ads", "dotted.csv") - learnt).mean()
rig.end(error > 0.01, f"the scores are off by {error:.2f} on average")
