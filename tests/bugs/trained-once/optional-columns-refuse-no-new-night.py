#!/usr/bin/python3
"""Three hosts log the same users, and gain and lose optional columns from night to night. Their rows are new, though
many are equal but for those columns. No night may be refused as a repeat.

--control: no host changes its columns.
"""

import numpy as np
import rig

rng = np.random.default_rng(1)
USERS = 3000
HABITS = np.where(np.arange(USERS) % 4 == 0, 0.8, 0.01)
# Each gives a file's users and their chances of a click.
LOGS = {
    "roster": lambda: (np.arange(USERS), np.full(USERS, 0.1)),
    "rare": lambda: (np.arange(USERS), np.full(USERS, 0.01)),
    "habits": lambda: (np.arange(USERS), HABITS),
    "drawn": lambda: (users := rng.integers(0, USERS, USERS), HABITS[users]),
}
COLUMNS = [["device", "browser"], [], ["device"]]


def case():
    for model, draw in LOGS.items():
        for night in range(3):
            for host in range(3):
                users, chances = draw()
                columns = {"click": (rng.random(USERS) < chances).astype(int)}
                columns["user"] = rig.named("u", users)
                for name in COLUMNS[(host + night * (not rig.CONTROL)) % 3]:
                    columns[name] = rig.named(name, rng.integers(0, 50, USERS))
                rig.write_csv(f"{model}{night}/{host}.csv", columns)
            words = ["--format=csv", "--label=click", "--model=count", f"--init={model}"]
            job = rig.run(
                "train", f"--data={model}{night}", *words, f"--out={model}", "--accept=uncompared"
            )
            if job.code != 0:
                return True, f"{model}, night {night}: {rig.last_line(job.err)}"
    return False, "every night was trained"


rig.main(case)
