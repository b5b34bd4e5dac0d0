#!/usr/bin/python3
"""A primary with one unreadable block in its log must still refill a replica from its memory.

A small preloaded library gives EIO for one block of server 0's log, until that block is written,
cut off or deleted. Then server 1 is lost with its disk. --control overwrites the same block with
garbage instead.
"""

import glob
import json
import os
import signal
import subprocess
import sys
import tempfile
import time

from rig import NIGHTJAR, end

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int hits(int fd, off_t from, off_t to) {
  struct stat a, b;
  return from < 12288 && to > 8192 && stat(getenv("BAD_FILE"), &a) == 0 && fstat(fd, &b) == 0 &&
         a.st_ino == b.st_ino && a.st_dev == b.st_dev;
}
ssize_t pread(int fd, void* to, size_t size, off_t at) {
  if (hits(fd, at, at + size)) return errno = EIO, -1;
  return syscall(SYS_pread64, fd, to, size, at);
}
ssize_t pwrite(int fd, const void* from, size_t size, off_t at) {
  if (hits(fd, at, at + size)) unlink(getenv("BAD_FILE"));
  return syscall(SYS_pwrite64, fd, from, size, at);
}
int ftruncate(int fd, off_t size) {
  if (size <= 8192 && hits(fd, 8192, 12288)) unlink(getenv("BAD_FILE"));
  return syscall(SYS_ftruncate, fd, size);
}
"""
WORKER = """
import time, nightjar
task = nightjar.join()
while not task.retired and task.step < 300:
    task.push(task.route(0, [0, 1, 2, 3]), [1, 1, 1, 1])
    task.wait_until_saved(task.commit())
    time.sleep(0.02)
task.finish()
"""


def status(state):
    text = subprocess.run(
        [NIGHTJAR, "status", "--state", state, "--json"], capture_output=True, text=True
    ).stdout
    return json.loads(text) if text.startswith("{") else {}


def steps(now):
    return now["tasks"][0]["steps"] if now.get("tasks") else 0


def main(d):
    open(d + "/shim.c", "w").write(SHIM)
    if (
        subprocess.run(["cc", "-shared", "-fPIC", "-o", d + "/shim.so", d + "/shim.c"]).returncode
        != 0
    ):
        print("could not judge: no C compiler")
        return 2
    open(d + "/job.toml", "w").write("[[matrix]]\nname='n'\nrule='count'\n")
    env = dict(
        os.environ,
        LD_PRELOAD=d + "/shim.so",
        BAD_FILE=d + "/bad",
    )
    job = subprocess.Popen(
        [
            NIGHTJAR,
            "run",
            d + "/job.toml",
            "--workers",
            "1",
            "--servers",
            "2",
            "--out",
            d + "/m",
            "--state",
            d + "/s",
            "--",
            "/usr/bin/python3",
            "-c",
            WORKER,
        ],
        env=env,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        deadline = time.time() + 30
        while steps(now := status(d + "/s")) < 40:
            if time.time() > deadline or job.poll() is not None:
                print("could not judge: the job did not start")
                return 2
            time.sleep(0.1)
        server = now["servers"][1]
        log = min(glob.glob(now["servers"][0]["state_dir"] + "/shard-0.log-*"))
        if "--control" in sys.argv:
            with open(log, "r+b") as file:
                file.seek(8192)
                file.write(b"\x5a" * 4096)
        else:
            os.link(log, d + "/bad")
        os.kill(server["pid"], signal.SIGSTOP)
        time.sleep(0.1)
        for path in glob.glob(server["state_dir"] + "/shard-*"):
            os.unlink(path)
        os.kill(server["pid"], signal.SIGKILL)
        try:
            code = job.wait(60)
        except subprocess.TimeoutExpired:
            now = status(d + "/s")
            print(
                f"60 s after the loss the job is still at step {steps(now)} of 300, and server 0 at attempt "
                f"{now['servers'][0]['attempt']}: {now['explanation']}"
            )
            return 1
        counts = [
            line.split()[-1]
            for line in subprocess.run(
                [NIGHTJAR, "dump", d + "/m"], capture_output=True, text=True
            ).stdout.splitlines()
        ]
        print(f"exit {code}, counts {counts}")
        return 0 if code == 0 and counts == ["300"] * 4 else 1
    finally:
        job.kill()
        job.wait()


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
    end(main(folder))
