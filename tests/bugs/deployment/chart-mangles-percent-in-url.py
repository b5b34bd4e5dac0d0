#!/usr/bin/python3
"""The chart's nightly.data is a URL with an escape, dt%3D%Y-%m-%d. The CronJob's script must pass it on
with only the date filled in. --control writes the escape as date(1) wants it, %%3D."""

import os
import re
import shutil
import textwrap

import rig
from rig import CONTROL, main


def case():
    helm = shutil.which("helm") or os.path.join(rig.ROOT, ".tools/kube-apiserver/bin/helm")
    data = "http://logs/dt" + ("%%3D" if CONTROL else "%3D") + "%Y-%m-%d/"
    p = rig.spawn(
        [
            helm,
            "template",
            "ads",
            os.path.join(rig.ROOT, "deploy/helm/nightjar"),
            "--set",
            "image=i,existingSecret=s,store.url=etcd://e:2379,nightly.job=x",
            "--set-string",
            "nightly.data=" + data,
        ]
    )
    p.wait()
    script = textwrap.dedent(re.search(r"- \|\n( +case .*?)\n +- sh\n", p.out, re.S)[1])
    os.makedirs(rig.path("bin"))
    with open(rig.path("bin/nightjar"), "w") as f:
        f.write('#!/bin/sh\nfor last; do :; done; echo "$last"\n')
    os.chmod(rig.path("bin/nightjar"), 0o755)
    p = rig.spawn(
        ["sh", "-c", script, "sh"],
        env={
            "DATA": data,
            "JOB_NAME": "ads-nightly-29988120",
            "PATH": rig.path("bin") + ":" + os.environ["PATH"],
        },
    )
    p.wait()
    return not re.fullmatch(
        r"http://logs/dt%3D\d{4}-\d\d-\d\d/", p.out.strip()
    ), "--data " + p.out.strip()


main(case)
