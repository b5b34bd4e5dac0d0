#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A model with format version 3 cannot be read by release 0.3.0, which calls it no Nightjar model.

Release 0.3.0 begins an `mf` series. This release trains its next night with --expire-after. The
report still has version 3, by which a scorer of 0.3.0 should serve it. That release says that it "does
not describe a Nightjar model", and advises a rollback, not an upgrade.

Kind: untrue statement
Cause: ModelVersionFor (src/registry/model_io/manifest.cc) overlooks that 0.3.0 refuses
  `expire_after` on a matrix whose rows start as noise.
Fix: give version 4 to every model that 0.3.0's checks of a job refuse.
Seen: 3 of 3 runs, control 3 of 3.
--control: no --expire-after. Needs NIGHTJAR_RELEASES.
"""

import os

import numpy as np
import rig

OLD = os.path.join(os.environ.get("NIGHTJAR_RELEASES", ""), "b86985e/build/nightjar")
rng = np.random.default_rng(43)


def case():
    if not os.path.exists(OLD):
        raise rig.CannotJudge("NIGHTJAR_RELEASES has no release 0.3.0")
    for name in ("mon.csv", "tue.csv"):
        user, item = rng.integers(0, 2000, 30_000), rng.integers(0, 500, 30_000)
        stars = 1 + item % 4 + rng.integers(0, 2, 30_000)
        rig.write_csv(name, dict(user=user, item=item, rating=stars))
    words = ["train", "--format", "ratings", "--init", "m", "--out", "m"]
    rig.must(*words, "--data", "mon.csv", program=OLD)
    rig.must(*words, "--data", "tue.csv", *([] if rig.CONTROL else ["--expire-after", 30]))
    version = rig.report("m")["model"]["version"]
    old = rig.run("predict", "m", "--data", "mon.csv", program=OLD)
    return version <= 3 and old.code != 0, f"format {version}; 0.3.0 exits {old.code}: {old.last}"


rig.main(case)
