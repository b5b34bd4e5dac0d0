"""Agents of the release before this one.

NIGHTJAR_PREVIOUS may name that release's program. Without it, a copy of this program stands in,
whose record version is one lower. That number is all by which one release knows another.
"""

import os
import re
import shutil

import rig


def program():
    if named := os.environ.get("NIGHTJAR_PREVIOUS"):
        return named
    copy = rig.path("previous-nightjar")
    if not os.path.exists(copy):
        with open(rig.NIGHTJAR, "rb") as file:
            lower, count = re.subn(
                rb"(?<=nightjar record version )\d\d",
                lambda found: b"%02d" % (int(found[0]) - 1),
                file.read(),
            )
        if count != 1:
            rig.give_up(f"the program names its record version {count} times")
        with open(copy, "wb") as file:
            file.write(lower)
        shutil.copymode(rig.NIGHTJAR, copy)
    return copy


def start_agents(store, count, *options, program, prefix="old"):
    """Returns the agents and their names."""
    folders = [rig.path(f"{prefix}{n}") for n in range(count)]
    words = ["agent", "--store", store, "--cores", 2, *options]
    agents = [rig.start(*words, "--state", folder, program=program) for folder in folders]
    files = [os.path.join(folder, "name") for folder in folders]
    rig.until(lambda: all(map(os.path.exists, files)), 30, "the agents' names", every=0.1)
    return agents, [open(file).read().strip() for file in files]


def await_listing(store, names, program):
    def lists_all():
        listed = rig.attempt("agents", "--store", store, program=program).out
        return all(name in listed for name in names)

    rig.until(lists_all, 40, "the agents", every=0.2)


def old_cluster():
    """The options that run a job on three agents, and their names.

    With --control they are of this release."""
    theirs = rig.NIGHTJAR if rig.CONTROL else program()
    store = rig.Etcd().url
    _, names = start_agents(store, 3, program=theirs)
    await_listing(store, names, theirs)
    return ["--store", store, "--agents", 3, "--deadline", "40s"], names


def judge_refusal(result, names):
    """Concludes, unless this is the control. The job must not have begun."""
    if rig.CONTROL:
        return
    is_named = "another release" in result.last and all(name in result.last for name in names)
    rig.conclude(
        result.code == 0 or not is_named or rig.report("m"),
        f"the job exited {result.code}: {result.last}",
    )
