#!/usr/bin/python3
"""One unreadable block in the newest save point must not stop a continuation for good.

A job has two save points in a folder, and loses the three machines of its servers. Reading one part
of the newest save point gives EIO, as a bad sector does. Every other file in --out can be read, so
the job must go on from the save point before. In the control the part can be read.
"""

import glob
import os
import time

import rig
from rig import chains

# Reads fail for the file to which the link $BAD_FILE leads.
BAD_BLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

ssize_t pread(int fd, void *to, size_t size, off_t at) {
  char link[40], name[4096] = "", bad[4096] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (at < 4096 && readlink(getenv("BAD_FILE"), bad, sizeof bad - 1) > 0 &&
      readlink(link, name, sizeof name - 1) > 0 && !strcmp(name, bad)) {
    errno = EIO;
    return -1;
  }
  return ((ssize_t(*)(int, void *, size_t, off_t))dlsym(RTLD_NEXT, "pread"))(fd, to, size, at);
}
"""

rig.begin(260)
rig.apply_brake()
libraries = f"{rig.ENV['LD_PRELOAD']} {rig.preload('bad.so', BAD_BLOCK)}"
rig.ENV.update(LD_PRELOAD=libraries, BAD_FILE=rig.path("bad"))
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
time.sleep(2)
newest = rig.until(lambda: chains.status(store), 20, "status")["save_point"]["number"]
if not rig.CONTROL:
    (part,) = glob.glob(rig.path(f"model/parts/*-save{newest}-shard1-part.snapshot"))
    os.symlink(part, "bad")
for number in range(3):
    rig.agent(store, f"new{number}", "--roles", "server")


def goes_on_or_ends():
    now = chains.status(store)
    return job.code is not None or (now.get("continues") and now["state"] == "running")


if rig.wait_for(goes_on_or_ends, 130, 0.5):
    rig.conclude(job.code, f"the job did not hang: {chains.last_continuation(job)}")
now = chains.status(store)
rig.conclude(
    True,
    f"two minutes into the continuation, after {len(now.get('timeline', []))} replacements, it is "
    f"{now.get('state')}: {now.get('explanation')}",
)
