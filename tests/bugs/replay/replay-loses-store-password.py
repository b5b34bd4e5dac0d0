#!/usr/bin/python3
"""`replay` drops the password in `--store`.
--control: the login is given with `--store-login`."""

import os
import random

import rig
from rig import CONTROL, CannotJudge, main


def write_day(folder, seed, rows=10000, extra=None):
    """`extra` gives the value of one more column, `discount`."""
    draw = random.Random(seed)
    os.makedirs(rig.path(folder), exist_ok=True)
    with open(rig.path(folder, "part.csv"), "w") as file:
        file.write("click,site,ad,user" + (",discount" if extra else "") + "\n")
        for _ in range(rows):
            site, ad, user = draw.randrange(30), draw.randrange(200), draw.randrange(50000)
            click = int(draw.random() < 0.04 + 0.2 * (site % 3 == 0) + 0.15 * (ad % 4 == 0))
            file.write(
                f"{click},s{site},a{ad},u{user}" + (f",{extra(draw)}" if extra else "") + "\n"
            )


def night(folder, *more):
    return [
        "train",
        "--data",
        folder,
        "--format",
        "csv",
        "--label",
        "click",
        "--init",
        "m",
        "--out",
        "m",
        *more,
    ]


def case():
    address = rig.Etcd().addresses[0]
    for words in (
        ["user", "add", "root:sesame"],
        ["user", "grant-role", "root", "root"],
        ["auth", "enable"],
    ):
        done = rig.spawn(["etcdctl", "--endpoints", address, *words], env={"ETCDCTL_API": "3"})
        if done.wait() != 0:
            raise CannotJudge("etcdctl: " + done.last)
    store = "etcd://root:sesame@" + address
    rig.agents(store, 3)
    for day in (1, 2):
        write_day(f"d{day}", day)
        rig.must(*night(f"d{day}", "--store", store))
    with open(rig.path("login"), "w") as file:
        file.write("root:sesame\n")
    where = (
        ["--store", "etcd://" + address, "--store-login", "login"]
        if CONTROL
        else ["--store", store]
    )
    replay = rig.run("replay", "m", 1, *where)
    return replay.code != 0, f"replay exited {replay.code}: " + " ".join(
        replay.err.splitlines()[-2:]
    )


main(case)
