#!/usr/bin/python3
"""After a power cut, the agents start 3 s before the store's name resolves. The job never goes on.

The agents have no --host, as in the systemd recipe, and each machine's own name is only in its own
/etc/hosts, as on Debian. --control: the name resolves from the start. --route: the store is given
by its address, and the machines get theirs late. Needs root and etcd.
"""

import signal
import subprocess
import sys
import time

import rig

folder = rig.begin(120)
control, route = "--control" in sys.argv, "--route" in sys.argv
(folder / "nsswitch").write_text("passwd: files\ngroup: files\nhosts: files\n")
rig.call("mount", "--bind", folder / "nsswitch", "/etc/nsswitch.conf")
toml, worker = rig.ticking_job(folder)
cluster = rig.Machines(folder, ["master,server,worker"] * 3, worker, boot=False)
OWN_NAMES = 'hostname "$1" && mount --bind "$2" /etc/hosts && shift 2 && exec "$@"'


def set_names(with_store):
    for box in cluster.boxes:
        store = f"{cluster.etcds[0].ip} e1\n" if with_store else ""
        (folder / f"{box.name}.hosts").write_text(f"127.0.1.1 {box.name}\n{store}")


def set_network(up):
    if not route:
        return set_names(up)
    for box in cluster.boxes:
        rig.call(*box.inside, "ip", "addr", "add" if up else "del", f"{box.ip}/24", "dev", "eth0")


set_names(True)
for box in cluster.boxes:
    at = box.words.index("--host")
    del box.words[at : at + 2]
    if not route:
        box.words[box.words.index(cluster.store)] = "etcd://e1:2379"
    names = [box.name, folder / f"{box.name}.hosts"]
    box.words = ["unshare", "--uts", "--mount", "sh", "-c", OWN_NAMES, "sh", *names, *box.words]
    box.boot()
job = cluster.start(
    "run", toml, "--workers", 2, "--servers", 3, "--agents", 3, "--out", folder / "model"
)
rig.wait_for(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 20, 40
) or rig.give_up("the job did not start")

rig.signal_all([pid for box in cluster.boxes for pid in box.pids()], signal.SIGSTOP)
for box in cluster.boxes:
    box.crash()
if not control:
    set_network(False)
for box in cluster.boxes:
    box.boot()
time.sleep(3)
if not control:
    set_network(True)
if not all(box.running() for box in cluster.boxes):
    for box in cluster.boxes:  # As systemd would.
        box.boot()

took = rig.seconds_until_all_advance(cluster.status, 40, by=60)
if took is not None:
    rig.conclude(False, f"the tasks went on after {took:.0f} s")


def ask(*words):
    done = subprocess.run([rig.NIGHTJAR, *words], env=cluster.env, capture_output=True, text=True)
    return done.returncode, (done.stdout + done.stderr).strip()[:300]


ready = [ask("health", "--ready", "--state", box.state)[0] for box in cluster.boxes]
rig.conclude(
    True,
    f"the tasks stood still for 40 s; status gives {ask('status', '--store', cluster.store)}; "
    f"health --ready exits {ready}",
)
