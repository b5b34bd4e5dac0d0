#!/usr/bin/python3
"""--out takes 18 s to sync each part's weights, and every call succeeds. Eight servers export side by side.
One may be cut off as a trial, so that its part takes a second turn. The job must end within 50 s, with at most three replacements.

--control: a sync takes 12 s, which is under the limit for a hang. Needs root and a C compiler.
"""

import subprocess
import sys

import rig

SLOW_SYNC = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
  char text[700], path[700] = "";
  sprintf(text, "/proc/self/fd/%d", fd);
  if (readlink(text, path, sizeof path - 1) > 0 && strstr(path, "/published/parts/") && strstr(path, ".weights")) {
    sprintf(text, "%s/syncs", getenv("WORK"));
    FILE *log = fopen(text, "ae");
    fprintf(log, "%s\n", path);
    fclose(log);
    sleep(SECONDS);
  }
  return syscall(SYS_fsync, fd);
}
"""

folder, seconds = rig.begin(150), 12 if "--control" in sys.argv else 18
rig.call("ip", "link", "set", "lo", "up")
env = dict(rig.ENV)
rig.call(
    *f"cc -x c -shared -fPIC -DSECONDS={seconds} -o".split(),
    folder / "slow.so",
    "-",
    text=SLOW_SYNC,
)
rig.call(rig.NIGHTJAR, "generate", "clicks", "--rows", 30000, "--out", folder / "logs")
job = subprocess.Popen(
    [
        rig.NIGHTJAR,
        *"train --format criteo --servers 8 --workers 2".split(),
        "--data",
        folder / "logs/train",
    ]
    + ["--out", folder / "published", "--state", folder / "state"],
    env={**env, "LD_PRELOAD": str(folder / "slow.so")},
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
rig.wait_for((folder / "syncs").exists, 40) or rig.give_up("the export did not meet the fault")
began, status = rig.clock(), None
while job.poll() is None and rig.clock() - began < 50:
    status = rig.ask_status(env, "--state", folder / "state") or status
    rig.wait_for(lambda: job.poll() is not None, 0.5)
replaced, writes = rig.replacements(status), len((folder / "syncs").read_text().splitlines())
rig.conclude(
    job.poll() != 0 or len(replaced) > 3,
    f"exit {job.poll()} after {rig.clock() - began:.0f} s; {writes} exports were begun for 8 shards; replaced: {replaced}",
)
