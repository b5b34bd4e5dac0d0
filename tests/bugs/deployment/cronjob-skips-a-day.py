#!/usr/bin/python3
"""A Job that is made by hand from the CronJob must not take its day from the clock, since its pod may be
replaced after midnight. It trains the day in its name, or is refused."""

import os
import re
import shutil
import textwrap

import rig
from rig import main


def case():
    helm = shutil.which("helm") or os.path.join(rig.ROOT, ".tools/kube-apiserver/bin/helm")
    values = "image=i,existingSecret=s,store.url=etcd://e:2379,nightly.job=x,nightly.data=logs/%F"
    p = rig.spawn(
        [helm, "template", "ads", os.path.join(rig.ROOT, "deploy/helm/nightjar"), "--set", values]
    )
    p.wait()
    script = textwrap.dedent(re.search(r"- \|\n( +case .*?)\n +- sh\n", p.out, re.S)[1])
    os.makedirs(rig.path("bin"))
    with open(rig.path("bin/nightjar"), "w") as f:
        f.write('#!/bin/sh\nfor last; do :; done; echo "$last"\n')
    os.chmod(rig.path("bin/nightjar"), 0o755)
    found = []
    for name in "rerun-2020-02-29", "rerun":
        path = rig.path("bin") + ":" + os.environ["PATH"]
        p = rig.spawn(
            ["sh", "-c", script, "sh"], env={"DATA": "logs/%F", "JOB_NAME": name, "PATH": path}
        )
        p.wait()
        found.append((p.code, p.out.strip()))
    return found != [(0, "logs/2020-02-29"), (2, "")], f"exit codes and --data: {found}"


main(case)
