#!/usr/bin/python3
"""A night is stopped and started again with another option. Power fails as the old replicas go.

--control syncs the file system before the cut. Needs root, for a loop device, and a C compiler.
"""

import glob
import os
import signal
import subprocess
import time

import rig
from rig import CONTROL, CannotJudge, last_line, main, night, until

# It only times the cut: the first removal of a replica's file never returns.
SLOW_REMOVAL = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int unlinkat(int folder, const char *name, int flags) {
  char link[64], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", folder);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".state/servers/")) {
    for (mkdir("removing", 0777);;) pause();
  }
  return syscall(SYS_unlinkat, folder, name, flags);
}
"""


def shell(*words, text=None):
    done = subprocess.run(words, input=text, capture_output=True, text=True)
    if done.returncode != 0:
        raise CannotJudge(" ".join(words) + ": " + done.stderr)


def unmount(folder):
    return subprocess.run(["umount", folder], capture_output=True).returncode == 0


def case():
    one, two, three = rig.nights(3, rows=5000)
    disk, after, folder = rig.path("disk"), rig.path("after"), rig.path("local")
    out = os.path.join(folder, "m")
    shell("cc", "-x", "c", "-shared", "-fPIC", "-o", rig.path("slow.so"), "-", text=SLOW_REMOVAL)
    os.mkdir(folder)
    shell("truncate", "-s", "512M", disk)
    shell("mkfs.ext4", "-q", disk)
    shell("mount", "-o", "loop", disk, folder)

    def counts(data, *more):
        return night(data, out, "--model", "count", *more)

    try:
        mistaken = rig.start(*counts(one, "--epochs", 3000))
        until(lambda: glob.glob(out + ".state/servers/*/*/*"), 20, "the first job's replicas")
        time.sleep(0.5)
        mistaken.send_signal(signal.SIGINT)
        rig.finish(mistaken)

        rig.ENV["LD_PRELOAD"] = rig.path("slow.so")
        meant = rig.start(*counts(one))
        del rig.ENV["LD_PRELOAD"]
        until(lambda: os.path.exists(rig.path("removing")), 20, "the old replicas' removal")
        if CONTROL:
            shell("sync", "-f", folder)
        shell("cp", "--sparse=always", disk, after)  # What the disk holds at the cut.
        os.killpg(meant.pid, signal.SIGKILL)
        meant.wait()
        until(lambda: unmount(folder), 10, "umount")
        shell("mount", "-o", "loop", after, folder)

        rig.must(*counts(one))
        code, why = rig.outcome(*counts(two))
        if code == 0:
            return False, "the next night was trained"
        fresh, _ = rig.outcome(*counts(two, "--fresh"))
        later, _ = rig.outcome(*counts(three))
        return (
            True,
            f"night 2: exit {code}, {last_line(why)}; --fresh: {fresh}; night 3: exit {later}",
        )
    finally:
        subprocess.run(["umount", "-l", folder], capture_output=True)


main(case)
