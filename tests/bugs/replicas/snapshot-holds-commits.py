#!/usr/bin/python3
"""A snapshot must not stop a shard's commits for over 30 s.

Shard 0 holds a cold matrix of 900 MB and, after it, a hot one of 330 MB. Once they are filled, the
disks write 25 MB/s (a preloaded library paces pwrite), and one of three servers is killed once, for
which the primary writes a snapshot. --control declares the hot matrix first. Needs 6 GB of disk.
"""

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
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>
static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
ssize_t pwrite(int fd, const void* from, size_t size, off_t at) {
  if (size > 65536 && access(getenv("SLOW_FLAG"), F_OK) == 0) {
    pthread_mutex_lock(&disk);
    usleep(size / 25);
    pthread_mutex_unlock(&disk);
  }
  return syscall(SYS_pwrite64, fd, from, size, at);
}
// Full matrices would need 55 GB, which `train` asks for. Only one shard's rows get values.
int statvfs(const char* path, struct statvfs* disk) {
  int (*real)(const char*, struct statvfs*) = dlsym(RTLD_NEXT, "statvfs");
  const int failed = real(path, disk);
  if (!failed) disk->f_bavail += (60ul << 30) / disk->f_frsize;
  return failed;
}
"""
WORKER = """
import os, time, numpy as np, nightjar
task = nightjar.join()
number = {m.name: i for i, m in enumerate(task.job.matrices)}
ones = np.ones((10000, 256), np.float32)
while True:
    name, block = ("cold", task.step) if task.step < 88 else ("hot", (task.step - 88) % 32)
    while task.step >= 120 and not os.path.exists(os.environ["SLOW_FLAG"]):
        task.pull([task.route(0, [0])]).wait()
        time.sleep(0.1)
    keys = 3 * np.arange(block * 10000, (block + 1) * 10000, dtype=np.uint64)
    task.push(task.route(number[name], keys), ones)
    task.wait_until_saved(task.commit())
"""
TABLES = [
    "[[matrix]]\nname='cold'\nwidth=256\nsize=2640000\n",
    "[[matrix]]\nname='hot'\nwidth=256\nsize=960000\n",
]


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
    open(d + "/job.toml", "w").write("".join(TABLES[::-1] if "--control" in sys.argv else TABLES))
    env = dict(
        os.environ,
        LD_PRELOAD=d + "/shim.so",
        SLOW_FLAG=d + "/slow",
    )
    job = subprocess.Popen(
        [
            NIGHTJAR,
            "run",
            d + "/job.toml",
            "--workers",
            "1",
            "--servers",
            "3",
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
        deadline = time.time() + 80
        while steps(now := status(d + "/s")) < 120:
            if time.time() > deadline or job.poll() is not None:
                print("could not judge: the matrices were not filled in time")
                return 2
            time.sleep(0.2)
        os.kill(now["servers"][2]["pid"], signal.SIGKILL)
        open(d + "/slow", "w").close()
        killed = moved = time.time()
        last, longest, why = 120, 0, ""
        while time.time() < killed + 90 and last < 170 and job.poll() is None:
            time.sleep(0.3)
            now = status(d + "/s") or now
            if steps(now) > last:
                last, moved = steps(now), time.time()
            elif time.time() - moved > longest:
                longest, why = time.time() - moved, now["explanation"]
        for event in now["timeline"]:
            print(event)
        print(f"after one kill, no step was saved for {longest:.0f} s: {why}")
        return 1 if longest > 30 else 0 if job.poll() is None else 2
    finally:
        job.kill()
        job.wait()
        time.sleep(1)


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
    end(main(folder))
