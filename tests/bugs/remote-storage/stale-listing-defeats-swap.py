#!/usr/bin/python3
"""A preloaded library stands in for an NFS client that adds its own new files to a stale listing. A master's
rename of its draft is slow, and `rollback` succeeds on that machine meanwhile. The rollback must hold.

Kind: wrong answer
--control: listings are never stale.
"""

import os
from pathlib import Path

import rig
from rig import CONTROL, main, until

LIBRARY = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
  const char *gate = getenv("SLOW_SWAP");
  if (gate && strstr(to, "/m/report.json")) {
    fclose(fopen(gate, "a"));
    while (access(gate, F_OK) == 0) usleep(10000);
  }
  return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
}

/* The draft is never listed. If it is a folder, its first 50 listings lack its file too. */
static int is_unlisted(const char *name) {
  static int stale = 50;
  if (!getenv("UNLISTED")) return 0;
  return !strcmp(name, getenv("UNLISTED")) || (!strcmp(name, getenv("INSIDE")) && stale-- > 0);
}

struct dirent *readdir(DIR *folder) {
  struct dirent *entry;
  while ((entry = ((struct dirent *(*)(DIR *))dlsym(RTLD_NEXT, "readdir"))(folder)) &&
         is_unlisted(entry->d_name)) {}
  return entry;
}
"""


def case():
    for number in range(2):
        rig.must(*rig.counted(number, "m"))
    library, gate = rig.preload("nfs.so", LIBRARY), rig.path("gate")
    rig.ENV.update(LD_PRELOAD=library, SLOW_SWAP=gate)
    job = rig.start(*rig.counted(2, "m"))
    until(lambda: os.path.exists(gate), 60, "the swap")
    rig.ENV.clear()
    if not CONTROL:
        (draft,) = Path("m").rglob("*draft-of-report.json*")
        inside = "".join(file.name for file in draft.glob("*"))
        rig.ENV.update(LD_PRELOAD=library, UNLISTED=draft.name, INSIDE=inside)
    rig.must("rollback", "m")
    rig.ENV.clear()
    os.remove(gate)
    code, _ = rig.finish(job)
    rows = rig.rows("m")
    return rows != 1000, f"after a rollback to 1000 rows, train exited {code} and left {rows}"


main(case)
