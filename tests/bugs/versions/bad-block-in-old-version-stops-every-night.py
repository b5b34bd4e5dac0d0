#!/usr/bin/python3
"""One file of an earlier version, which no job needs, gives EIO. The next night must publish all the
same.
--control: the file has a flipped bit instead.
"""

import rig

BAD_BLOCK = r"""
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
  if (readlink(link, name, sizeof name - 1) > 0 && strstr(name, getenv("BAD_FILE"))) {
    errno = EIO;
    return -1;
  }
  return ((ssize_t(*)(int, void *, size_t, off_t))dlsym(RTLD_NEXT, "pread"))(fd, to, size, at);
}
"""


def train(night):
    rows = ((n % 2, f"n{night}r{n}") for n in range(1000))
    rig.write_rows(f"{night}.csv", ["click", "row"], rows)
    options = ["--format", "csv", "--label", "click", "--model", "count", "--keep", 2]
    return rig.attempt("train", "--data", f"{night}.csv", *options, "--out", "m", seconds=500)


def case():
    for night in 1, 2, 3:
        train(night).code == 0 or rig.give_up(f"night {night} failed")
        if night == 2:
            part = rig.weights_files("m", rig.report("m"))[0]
    if rig.CONTROL:
        rig.flip_middle_bit(part)
    else:
        rig.ENV.update(LD_PRELOAD=rig.preload("bad.so", BAD_BLOCK), BAD_FILE=part.name)
    began, night = rig.clock(), train(4)
    saw = f"night 4 exited {night.code} after {rig.clock() - began:.0f} s: {night.last}"
    return night.code != 0, saw


rig.main(case)
