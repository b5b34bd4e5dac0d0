#!/usr/bin/python3
"""A scorer has loaded a sound `deep` model. Then a sector of one part goes bad on the disk, without an
error, and the kernel reclaims the part's pages, as it does when other files need the cache. The scores
must stay the same. --control leaves the disk sound."""

import ctypes
import os
import shutil
from pathlib import Path

from rig import CONTROL, call, end, train_hour, weights_files

import nightjar

MADV_PAGEOUT = 21
USERS = range(3000)
ROWS = {"user": [f"u{user}" for user in USERS], "site": [f"s{user % 7}" for user in USERS]}


def reclaim_pages(file):
    for line in Path("/proc/self/maps").read_text().splitlines():
        if line.endswith(file.name):
            first, last = (int(word, 16) for word in line.split()[0].split("-"))
            size = ctypes.c_size_t(last - first)
            ctypes.CDLL(None).madvise(ctypes.c_void_p(first), size, MADV_PAGEOUT)


part = weights_files("disk/model", train_hour("model", 0))[0]
call("mkfs.ext4", "-q", "-b", 4096, "image", "16M")
os.mkdir("disk")
call("mount", "-o", "loop", "image", "disk")
shutil.copytree("model", "disk/model")
call("sync", "-f", part)
model = nightjar.load("disk/model")
before = model.predict(ROWS)
if not CONTROL:
    with open("image", "r+b") as image:
        image.seek(image.read().index(part.read_bytes()[16384:20480]))
        image.write(bytes(4096))
reclaim_pages(part)
wrong = (model.predict(ROWS) != before).sum()
end(wrong > 0, f"{wrong} of {len(USERS)} scores have changed")
