#!/usr/bin/python3
"""The agents' --store-login file gets a new password 15 s before etcd does, and the master is preempted
meanwhile. The manual says that such a later refusal is waited out. --control changes both at once."""

import os
import signal
import subprocess
import time

import rig
from rig import CONTROL, CannotJudge, main, until

USERS = """user add root:pw; role add root; user grant-role root root; user add nj:old; role add nj;
user grant-role nj nj; role grant-permission nj readwrite /nightjar/ --prefix; auth enable"""
WORKER = """
import nightjar, os, sys, time
task = nightjar.join()
while not task.retired and (task.redo(task.step) or not os.path.exists(sys.argv[1])):
    task.push(task.route(0, [0]), [1])
    task.commit()
    time.sleep(0.1)
task.finish()
"""


def case():
    (member,) = rig.Etcd().addresses

    def etcdctl(*words, text=""):
        command = ["etcdctl", "--endpoints", member, *words]
        if subprocess.run(
            command, input=text.encode(), capture_output=True, check=False
        ).returncode:
            raise CannotJudge(f"etcdctl failed: {words}")

    def write(name, text):
        with open(rig.path(name), "w") as file:
            file.write(text)

    for words in USERS.split(";"):
        etcdctl(*words.split())
    write("login", "nj:old")
    write("job.toml", '[[matrix]]\nname = "n"\nrule = "count"\n')
    store, login = f"etcd://{member}", ["--store-login", rig.path("login")]
    for name in "abc":
        rig.agent(store, name, *login, "--", "/usr/bin/python3", "-c", WORKER, rig.path("done"))
    job = rig.start("run", "job.toml", "--workers", 2, "--out", "model", "--store", store, *login)

    def running():
        status = rig.ask("status", store, *login)
        return status if status and status["state"] == "running" else None

    master = until(running, 40, "the job", every=0.1)["master"]["pid"]
    change = ["--user", "root:pw", "user", "passwd", "nj", "--interactive=false"]
    write("login", "nj:new")
    if CONTROL:
        etcdctl(*change, text="new\n")
    os.kill(master, signal.SIGKILL)
    time.sleep(15)
    if not CONTROL:
        etcdctl(*change, text="new\n")
    write("done", "")
    return job.wait(30) != 0, f"exit {job.code}: {job.last}"


main(case)
