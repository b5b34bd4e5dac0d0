#!/usr/bin/python3
"""Night 3 is submitted from a machine on which the models' share is not mounted, so it sees an empty folder.
The agents see the real one. The model of nights 1 and 2 must stay. Needs root, for a mount namespace.
--control has the share mounted."""

import subprocess

import rig
from rig import CONTROL, NIGHTJAR, CannotJudge, main


def case():
    if subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        raise CannotJudge("no mount namespace")
    rig.days(3, 50000)
    store = rig.Etcd().url
    rig.agents(store, 3)

    def night(n):
        return [
            "train",
            "--data",
            f"days/{n}/train",
            "--eval",
            "days/1/test",
            "--format",
            "criteo",
            "--init",
            "models/clicks",
            "--out",
            "models/clicks",
            "--store",
            store,
        ]

    rig.must(*night(1))
    rig.must(*night(2))
    hide = "true" if CONTROL else "mount -t tmpfs tmpfs models"
    p = rig.spawn(
        ["unshare", "--mount", "sh", "-c", hide + ' && exec "$@"', "sh", NIGHTJAR, *night(3)]
    )
    p.wait()
    report = rig.report("models/clicks")
    cold = report["parent"] is None
    return cold, (
        f"night 3 exited {p.code} ({p.last[:90]}); the current model is version {report['version']}, "
        f"{'trained from nothing' if cold else 'with its earlier nights'}"
    )


main(case)
