"""What the scripts about resizes and continuations share."""

import json
import re
import signal

import rig
from rig.machines import family


def write_night(rows, name="night.csv"):
    """Each row has a value of its own, so a `count` model shows how often each was trained."""
    rig.write_rows(name, ["click", "row"], ((n % 2, f"r{n}") for n in range(rows)))
    return ["--data", name, "--format", "csv", "--label", "click", "--model", "count"]


def holds_each_row_once(model, rows):
    return sorted(rig.counts(model).values()) == [1] * rows + [rows]


def status(store, *job):
    """Empty if there is no answer."""
    answer = rig.attempt("status", *job, "--store", store, "--json", seconds=15)
    return json.loads(answer.out) if answer.code == 0 else {}


def await_training(store, what="training", test=lambda now: True, seconds=60):
    def trains():
        now = status(store)
        return now.get("state") == "running" and now["rows_trained"] > 0 and test(now) and now

    return rig.until(trains, seconds, what, every=0.2)


def power_off(agent):
    """Ends an agent and all that it has started, at one moment."""
    pids = family(agent.pid)
    rig.signal_all(pids, signal.SIGSTOP)
    rig.signal_all(pids, signal.SIGKILL)
    agent.wait()


def agent_without(folder, store, name, *more):
    """An agent that sees an empty `folder`, as when a mount is missing. None hides nothing."""
    if folder is None:
        return rig.agent(store, name, *more)
    words = [
        rig.NIGHTJAR,
        "agent",
        "--store",
        store,
        "--state",
        rig.path(name),
        "--cores",
        2,
        *more,
    ]
    hide = 'mount -t tmpfs empty "$0" && exec "$@"'
    return rig.spawn(["unshare", "--mount", "sh", "-c", hide, rig.path(folder), *words])


def rows_trained_again(command):
    """By what a `train` has said so far."""
    return sum(map(int, re.findall(r"trains (\d+) rows again", command.err)))


def last_continuation(command):
    return rig.last_line(
        "\n".join(re.findall(r"^Job .* (?:has failed|goes on).*", command.err, re.M))
    )
