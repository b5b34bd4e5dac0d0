#!/usr/bin/python3
"""Root submits a night, and rolls one back, under umask 027. The agents run as another user.

The manual says that root may submit. --control uses umask 022.
"""

import os
import subprocess
import time

import numpy as np
from rig import CONTROL, NIGHTJAR, clicks, end, free_port, named, said, scratch, write_csv

USER, UMASK = 10001, 0o022 if CONTROL else 0o027
rng = np.random.default_rng(1)
SITE = rng.normal(0, 0.5, 50)
ENV = dict(os.environ, AWS_EC2_METADATA_DISABLED="true")
AS_USER = dict(user=USER, group=USER, extra_groups=[], umask=0o022, env=ENV)
QUIET = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def nightjar(*words, root=False):
    who = dict(umask=UMASK, env=ENV) if root else AS_USER
    return subprocess.run([NIGHTJAR, *words], capture_output=True, text=True, timeout=170, **who)


def night(day, root=False):
    site = rng.integers(0, 50, 5000)
    write_csv(f"{day}.csv", dict(click=clicks(rng, SITE[site] - 1.5), site=named("s", site)))
    options = ["--format", "csv", "--label", "click", "--init", "m", "--out", "m", "--agents", "3"]
    return nightjar("train", *options, *where, "--data", f"{day}.csv", root=root)


if os.geteuid() != 0:
    end(2, "could not judge: needs root")
os.umask(0o022)
with scratch() as folder:
    os.chown(folder, USER, USER)
    client, peer = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
    where = ["--store", client.replace("http", "etcd"), "--secret-file", f"{folder}/secret"]
    etcd = ["etcd", "--data-dir", "etcd", "--listen-peer-urls", peer]
    etcd += ["--listen-client-urls", client, "--advertise-client-urls", client]
    started = [subprocess.Popen(etcd, **QUIET)]
    try:
        for number in range(3):
            agent = [NIGHTJAR, "agent", *where, "--state", f"agent{number}"]
            started.append(subprocess.Popen(agent, **AS_USER, **QUIET))
            while not os.path.exists("secret") and started[-1].poll() is None:
                time.sleep(0.2)
        for day in 1, 2:
            if (result := night(day)).returncode != 0:
                end(2, f"could not judge: the agents' user cannot train: {said(result)}")
        faults = []
        if (result := night(3, root=True)).returncode != 0:
            faults.append(f"root's night exited {result.returncode}: {said(result)}")
        if (result := nightjar("rollback", "m", root=True)).returncode != 0:
            end(2, f"could not judge: rollback exited {result.returncode}: {said(result)}")
        for name, result in (
            ("predict", nightjar("predict", "m", "--data", "1.csv")),
            ("the next night", night(4)),
        ):
            if result.returncode != 0:
                faults.append(
                    f"after root's rollback, {name} exited {result.returncode}: {said(result)}"
                )
        end(1 if faults else 0, "\n".join(faults) or "root's night and rollback locked nobody out")
    finally:
        for process in started:
            process.kill()
            process.wait()
