#!/usr/bin/python3
"""A folder's first job is interrupted between writing versions/1.json and report.json.

The same command should resume it. --control interrupts it one rename earlier. Needs a C compiler.
"""

import os
import signal
import subprocess

from storage_rig import CONTROL, CannotJudge, main, night, until

# It only times the interruption: the rename to the given name never returns.
SLOW_RENAME = r"""
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int renameat(int, const char *, int, const char *);

int rename(const char *from, const char *to) {
  const char *name = strrchr(to, '/');
  if (name && !strcmp(name + 1, getenv("SLOW_NAME"))) {
    for (mkdir(getenv("SLOW_SIGN"), 0777);;) pause();
  }
  return renameat(-100, from, -100, to);
}
"""


def case(rig):
    (one,) = rig.nights(1)
    compiler = ["cc", "-x", "c", "-shared", "-fPIC", "-o", rig.path("slow.so"), "-"]
    if subprocess.run(compiler, input=SLOW_RENAME, text=True).returncode != 0:
        raise CannotJudge("no C compiler")
    words = night(one, rig.path("m"))
    rig.env.update(
        LD_PRELOAD=rig.path("slow.so"),
        SLOW_NAME="1.json" if CONTROL else "report.json",
        SLOW_SIGN=rig.path("renaming"),
    )
    first = rig.start(*words)
    del rig.env["LD_PRELOAD"]
    until(lambda: os.path.exists(rig.path("renaming")), 40, "the publication")
    first.send_signal(signal.SIGINT)
    code, _ = rig.finish(first)
    again = rig.must(*words)
    resumed = "Resuming job" in again
    return (
        not resumed,
        f"exit {code}; the same command {'resumed' if resumed else 'started a new job'}; "
        f"versions {rig.versions(rig.path('m'))}",
    )


main(case)
