#!/usr/bin/python3
"""The Parquet reader's process computes for 28 s on one page, while its built-in worker waits.
The step is honestly long, so it must get through after at most three restarts.

--control: the page takes 1 s. Needs root, pyarrow and a C compiler.
"""

import os
import subprocess
import sys

import rig

WRITER = """
import sys, numpy as np, pyarrow as pa, pyarrow.parquet as pq
random = np.random.default_rng(1)
table = pa.table(dict(site=random.integers(0, 50, 30_000), click=random.random(30_000) < 0.1))
pq.write_table(table, sys.argv[1], compression="brotli")
"""
# Each question begins with its topic and its size. Topic 1 asks to decompress a page.
SLOW_PAGE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

static int serves_worker(void) {
  char path[64], words[700] = "";
  sprintf(path, "/proc/%d/cmdline", getppid());
  int fd = open(path, O_RDONLY);
  ssize_t size = read(fd, words, sizeof words - 1);
  close(fd);
  return size > 0 && strcmp(words + strlen(words) + 1, "worker") == 0;
}

ssize_t recv(int socket, void *data, size_t size, int flags) {
  ssize_t got = recvfrom(socket, data, size, flags, NULL, NULL);
  if (got == 16 && size == 16 && *(long *)data == 1 &&
      strcmp(program_invocation_short_name, "parquet-reader") == 0 && serves_worker() &&
      access(getenv("DECODED"), F_OK) != 0) {
    close(creat(getenv("BEGUN"), 0600));
    for (time_t end = time(NULL) + SECONDS; time(NULL) < end;) {}
    close(creat(getenv("DECODED"), 0600));
  }
  return got;
}
"""

os.path.exists(rig.PYARROW_PYTHON) or rig.give_up("no pyarrow")
folder, seconds = rig.begin(200), 1 if "--control" in sys.argv else 28
rig.call("ip", "link", "set", "lo", "up")
env = dict(rig.ENV)
compiler = f"cc -x c -shared -fPIC -DSECONDS={seconds} -o".split()
rig.call(*compiler, folder / "slow.so", "-", text=SLOW_PAGE)
rig.call(rig.PYARROW_PYTHON, "-c", WRITER, folder / "rows.parquet")
fault = {"LD_PRELOAD": "slow.so", "BEGUN": "begun", "DECODED": "decoded"}
job = subprocess.Popen(
    [rig.NIGHTJAR, *"train --label click --servers 2 --workers 1".split()]
    + ["--data", folder / "rows.parquet", "--out", folder / "model", "--state", folder / "state"],
    env=env | {name: str(folder / file) for name, file in fault.items()},
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
rig.wait_for((folder / "begun").exists, 40) or rig.give_up("the reader did not meet the fault")
began, status = rig.clock(), None
while job.poll() is None and len(rig.replacements(status)) <= 3 and rig.clock() - began < 140:
    status = rig.ask_status(env, "--state", folder / "state") or status
    rig.wait_for(lambda: job.poll() is not None, 0.5)
rig.conclude(
    job.poll() != 0,
    f"exit {job.poll()} after {rig.clock() - began:.0f} s; replaced: {rig.replacements(status)}",
)
