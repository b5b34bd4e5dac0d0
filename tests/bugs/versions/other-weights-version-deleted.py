#!/usr/bin/python3
"""An interrupted job's snapshots say that their weights have format version 2, with sound checksums, as a later release
would write them. They must be refused by name and left alone. --control changes no file, and the job resumes."""

import ctypes
import glob
import hashlib
import os
import signal
import struct
import time

import rig
from rig import CONTROL, CannotJudge, last_line, main, night, until

XXH3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
XXH3.restype, XXH3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]


def raise_version(path):
    data, at, number = bytearray(open(path, "rb").read()), 0, 0
    while size := struct.unpack_from("<Q", data, at + 8)[0]:
        end = at + 16 + (size + 7) // 8 * 8
        if number >= 2:
            struct.pack_into("<I", data, at + 16, struct.unpack_from("<I", data, at + 16)[0] + 1)
            struct.pack_into("<Q", data, at, XXH3(bytes(data[at + 8 : end]), end - at - 8))
        at, number = end, number + 1
    open(path, "wb").write(data)


def case():
    command = night(
        rig.nights(1, 600000)[0],
        "m",
        "--state",
        "state",
        "--servers",
        3,
        "--step-rows",
        32,
        "--snapshot-bytes",
        100000,
        "--weights",
        100000,
    )
    job = rig.start(*command)

    def files(pattern):
        return sorted(
            p
            for p in glob.glob(rig.path("state", "**", pattern), recursive=True)
            if os.path.isfile(p) and "/logs/" not in p
        )

    until(lambda: len(files("*snapshot")) == 9, 60, "snapshots")
    time.sleep(1)
    job.send_signal(signal.SIGINT)
    if rig.finish(job)[0] != 130:
        raise CannotJudge("the job was not interrupted")
    if CONTROL:
        return False, "resumed: " + last_line(rig.must(*command).text)
    snapshots = files("*snapshot")
    for path in snapshots:
        raise_version(path)

    def digest(path):
        return os.path.exists(path) and hashlib.md5(open(path, "rb").read()).digest()

    before = [digest(path) for path in snapshots]
    try:
        code, text = rig.outcome(*command, seconds=40)
    except CannotJudge:
        code, text = None, "it still runs"
    gone = sum(digest(path) != was for path, was in zip(snapshots, before, strict=False))
    return (
        gone > 0 or not code or "unknown version" not in text,
        f"exit {code}; {gone} of {len(snapshots)} snapshots were deleted or overwritten: {last_line(text)}",
    )


main(case)
