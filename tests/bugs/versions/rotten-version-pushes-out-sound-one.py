#!/usr/bin/python3
"""Pruning must not delete the last sound earlier version, and keep a damaged one in its place.

Each night trains from nothing, with --keep 1. One bit of the current version's weights flips on disk.
After the next night, `rollback` must find the sound version before.
--control: the same file loses its last byte instead."""

import rig


def train(night):
    rig.write_rows(
        f"{night}.csv", ["click", "row"], ((n % 2, f"n{night}r{n}") for n in range(1000))
    )
    options = ["--format", "csv", "--label", "click", "--model", "count", "--keep", 1]
    rig.must("train", "--data", f"{night}.csv", *options, "--out", "m")


def case():
    train(1)
    train(2)
    part = rig.weights_files("m", rig.report("m"))[0]
    if rig.CONTROL:
        part.write_bytes(part.read_bytes()[:-1])
    else:
        rig.flip_middle_bit(part)
    train(3)
    kept = sorted(rig.versions("m"))
    back = rig.run("rollback", "m")
    return back.code != 0, f"versions {kept} are kept; rollback exited {back.code}: {back.last}"


rig.main(case)
