#!/usr/bin/python3
"""A job has two save points in a folder, and loses the three machines of its servers. For the first
minute of the continuation, reading any part of a save point gives EIO, as when one server of a
cluster file system is down. The job's small files can be read. Both save points are sound, so the job
must go on from the newest. In the control the parts can be read.
"""

import os
import time

import rig
from rig import chains

# Reads of parts fail while the file $OUTAGE exists.
OUTAGE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t pread(int fd, void *to, size_t size, off_t at) {
  char link[40], name[4096] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (access(getenv("OUTAGE"), F_OK) == 0 && readlink(link, name, sizeof name - 1) > 0 &&
      strstr(name, "-part.snapshot")) {
    errno = EIO;
    return -1;
  }
  return ((ssize_t(*)(int, void *, size_t, off_t))dlsym(RTLD_NEXT, "pread"))(fd, to, size, at);
}
"""

rig.begin(260)
rig.apply_brake()
libraries = f"{rig.ENV['LD_PRELOAD']} {rig.preload('outage.so', OUTAGE)}"
rig.ENV.update(LD_PRELOAD=libraries, OUTAGE=rig.path("outage"))
store = rig.Etcd().url
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
ring = rig.agents(store, 3, "--roles", "server", prefix="old")
options = ["--out", "model", "--store", store, "--workers", 2, "--step-rows", 20]
options += ["--save-every", "1s", "--give-up-after", "10s"]
job = rig.start("train", *chains.write_night(300_000), *options)
chains.await_training(
    store, "two save points", lambda now: (now["save_point"] or {}).get("number", 0) > 1
)

for machine in ring:
    chains.power_off(machine)
if not rig.CONTROL:
    rig.write("outage", "")
for number in range(3):
    rig.agent(store, f"new{number}", "--roles", "server")
first = rig.until(lambda: chains.last_continuation(job), 60, "the continuation")
if not rig.CONTROL:
    time.sleep(60)
    os.remove("outage")
chains.await_training(store, "its training", lambda now: now["continues"])
last = chains.last_continuation(job)
rig.conclude(last != first, last)
