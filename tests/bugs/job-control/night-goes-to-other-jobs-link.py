#!/usr/bin/python3
"""Monday's job names the model through a link. Tuesday's, another night, names the real folder and waits its turn.
The link is removed when Monday's job has ended. Tuesday's night must reach the folder that its command named.
--repoint: the link is given another target instead. --control: the link stays."""

import os
import signal
import sys

import rig
from rig import CONTROL, main, until


def case():
    os.mkdir(rig.path("models"))
    os.mkdir(rig.path("elsewhere"))
    os.symlink("models", rig.path("link"))
    store = rig.Etcd().url
    rig.agents(store, 3)

    def train(day, out, rows, *more):
        with open(rig.path(f"{day}.csv"), "w") as file:
            file.write("click,row\n")
            file.writelines(f"{row % 2},{day}{row}\n" for row in range(rows))
        options = ["--format", "csv", "--label", "click", "--model", "count", "--store", store]
        return rig.start(
            "train", "--data", f"{day}.csv", "--init", out, "--out", out, *options, *more
        )

    def rows(model):
        dump = rig.run("dump", model)
        return sum(int(line.split()[-1]) for line in dump.out.splitlines()) // 2

    monday = train("mon", "link/m", 3000, "--step-rows", 2, "--workers", 2, "--staleness", 0)
    until(lambda: rig.ask("jobs", store), 40, "Monday's job", every=0.1)
    tuesday = train("tue", "models/m", 3000)
    until(lambda: len(rig.ask("jobs", store)) == 2, 40, "Tuesday's place in the queue", every=0.1)
    tuesday.send_signal(signal.SIGSTOP)  # Stands for any wait, such as for a third job in between.
    if monday.wait() != 0:
        raise RuntimeError(monday.last)
    if not CONTROL:
        os.remove(rig.path("link"))
        if "--repoint" in sys.argv:
            os.symlink("elsewhere", rig.path("link"))
    tuesday.send_signal(signal.SIGCONT)
    code = tuesday.wait()
    return code != 0 or rows("models/m") != 6000, (
        f"`train --out models/m` exited {code}; models/m holds {rows('models/m')} of 6000 rows, "
        f"and link/m {rows('link/m')}"
    )


main(case)
