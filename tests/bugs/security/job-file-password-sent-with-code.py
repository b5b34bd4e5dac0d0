#!/usr/bin/python3
"""`run job.toml --code .` sends the job file, with etcd's password in it, to the workers' machines.

That is the documented command, and `store` is a documented key. The agents here have a login of
their own. A worker finds the submitter's password in a file of its folder, with mode 644.

--control: the password is on the command line.
"""

import os

import rig

PASSWORD = "sesame-of-the-submitter"
WORKER = """
import glob, os, nightjar
task = nightjar.join()
with open(os.environ["WORK"] + "/seen", "w") as seen:
    for name in glob.glob("*.toml"):
        print(os.path.abspath(name), oct(os.stat(name).st_mode), repr(open(name).read()), file=seen)
task.tick(0)
task.commit()
task.finish()
"""


def case():
    address = rig.Etcd().addresses[0]
    for user, password in (("root", PASSWORD), ("agent", "other")):
        rig.must("--endpoints", address, "user", "add", f"{user}:{password}", program="etcdctl")
        rig.must("--endpoints", address, "user", "grant-role", user, "root", program="etcdctl")
    rig.must("--endpoints", address, "auth", "enable", program="etcdctl")
    rig.agents(f"etcd://agent:other@{address}", 3, "--allow-code")
    store = f"etcd://root:{PASSWORD}@{address}"
    rig.write("project/worker.py", WORKER)
    rig.write("project/job.toml", ("" if rig.CONTROL else f'store = "{store}"\n') + rig.COUNTER)
    os.chdir("project")
    words = [
        "--code",
        ".",
        "--workers",
        1,
        "--out",
        rig.path("m"),
        *["--store", store] * rig.CONTROL,
    ]
    job = rig.run("run", "job.toml", *words, "--", "/usr/bin/python3", "worker.py")
    if job.code == 2 and "job.toml" in job.err and not rig.CONTROL:
        return False, f"refused: {job.last}"
    if job.code != 0:
        raise rig.CannotJudge(rig.said(job))
    seen = open(rig.path("seen")).read().strip()
    return PASSWORD in seen, f"the worker's copy of the code holds: {seen}"


rig.main(case)
