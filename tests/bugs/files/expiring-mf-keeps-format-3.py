#!/usr/bin/python3
"""A model with format version 3 cannot be read by release 0.3.0, which calls it no Nightjar model.

Release 0.3.0 begins an `mf` series. This release trains its next night with --expire-after. The
report still has version 3, by which a scorer of 0.3.0 should serve it. That release says that it "does
not describe a Nightjar model", and advises a rollback, not an upgrade.

Without NIGHTJAR_RELEASES this release trains both nights, and the version must rise with the option.

--control: no --expire-after.
"""

import os

import numpy as np
import rig

OLD = os.path.join(os.environ.get("NIGHTJAR_RELEASES", ""), "b86985e/build/nightjar")
rng = np.random.default_rng(43)


def case():
    has_old = os.path.exists(OLD)
    for name in ("mon.csv", "tue.csv"):
        user, item = rng.integers(0, 2000, 30_000), rng.integers(0, 500, 30_000)
        stars = 1 + item % 4 + rng.integers(0, 2, 30_000)
        rig.write_csv(name, dict(user=user, item=item, rating=stars))
    words = ["train", "--format", "ratings", "--init", "m", "--out", "m"]
    rig.must(*words, "--data", "mon.csv", program=OLD if has_old else None)
    if rig.report("m")["model"]["version"] > 3:
        raise rig.CannotJudge("the first night has a later format than 3")
    rig.must(*words, "--data", "tue.csv", *([] if rig.CONTROL else ["--expire-after", 30]))
    version = rig.report("m")["model"]["version"]
    if not has_old:
        return (version <= 3) != rig.CONTROL, f"format {version}"
    old = rig.run("predict", "m", "--data", "mon.csv", program=OLD)
    return version <= 3 and old.code != 0, f"format {version}; 0.3.0 exits {old.code}: {old.last}"


rig.main(case)
