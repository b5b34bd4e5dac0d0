#!/usr/bin/python3
"""One of three machines makes every server crash, and the job trains on with the other two. One of those
then reboots, and is back in 4 s with its disk whole. The job has failed by then, at the first crash for
which the bad machine's server was needed. From its seventh crash on, it is tried every 8 s, so any
absence of a peer for as long ends the job.

Kind: false refusal (a job that could go on fails at one preemption)
--control: no machine reboots.
"""

import time

import rig

SHIM = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  char sign[700], link[40], path[700] = "";
  sprintf(sign, "%s/bad-%s", getenv("WORK"), getenv("BOX"));
  sprintf(link, "/proc/self/fd/%d", fd);
  if (!access(sign, F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/shard-")) abort();
  return syscall(SYS_fdatasync, fd);
}
"""

folder = rig.begin(220)
toml, worker = rig.ticking_job(folder)
env = {"LD_PRELOAD": rig.preload("shim.so", SHIM)}
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker, agent_env=env)
job = cluster.start(
    "run", toml, "--workers", 2, "--servers", 3, "--agents", 4, "--out", folder / "model"
)
status = rig.until(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 50 and s, 50, "steps"
)
bad, peer = (cluster.box_at(server["host"]) for server in status["servers"][:2])
rig.write(f"bad-{bad.name}", "")


def crashes():
    return rig.replacements(cluster.status()).count("server 0 crashed")


rig.until(lambda: crashes() >= 8, 100, "eight crashes", every=0.2)
next_start = rig.clock() + 8
rig.seconds_until_all_advance(cluster.status, 5) or rig.give_up("two servers did not train")
time.sleep(max(0, next_start - 2 - rig.clock()))
if not rig.CONTROL:
    peer.crash()
    time.sleep(4)
    peer.boot()
time.sleep(10)
if job.poll() is not None:
    rig.conclude(True, f"exit {job.poll()}: {rig.last_line((folder / 'train.out').read_text())}")
took = rig.seconds_until_all_advance(cluster.status, 30)
rig.conclude(took is None, f"the tasks went on after {took} s; server 0 crashed {crashes()} times")
