"""What the scripts about restored stores and machine images share."""

import json
import os
import re
import shutil
import signal

import rig
from rig.machines import family


def night(name, rows, store):
    """The words that count a night's rows, each of which has a value of its own."""
    rig.write_rows(f"{name}.csv", ["click", "row"], ((n % 2, f"{name}{n}") for n in range(rows)))
    reading = ["--data", f"{name}.csv", "--format", "csv", "--label", "click", "--model", "count"]
    return [
        "train",
        *reading,
        "--out",
        "model",
        "--store",
        store,
        "--workers",
        2,
        "--step-rows",
        20,
    ]


def status(store):
    """Empty if there is no answer."""
    answer = rig.attempt("status", "--store", store, "--json", seconds=15)
    return json.loads(answer.out) if answer.code == 0 else {}


def await_training(store, other_than=None, rows=1):
    def trains():
        now = status(store)
        is_going = now.get("state") == "running" and now["rows_trained"] >= rows
        return is_going and now["job"] != other_than and now

    return rig.until(trains, 60, "training", every=0.2)


def await_rest(store, seconds=60):
    """Until the store has listed no unfinished job for a while."""
    quiet_since = rig.clock()

    def rests():
        nonlocal quiet_since
        if status(store).get("state") not in ("failed", "succeeded", "cancelled"):
            quiet_since = rig.clock()
        return rig.clock() - quiet_since > 5

    rig.until(rests, seconds, "the jobs to end", every=0.3)


class Image:
    """Machines that start from an image in which an agent has once run, and has held no replica."""

    def __init__(self, store):
        self.store = store
        rig.stop(rig.agents(store, 1, "--roles", "server", prefix="image")[0])
        self.await_listing(1)

    def await_listing(self, count):
        rig.until(lambda: len(rig.ask("agents", self.store) or []) == count, 40, "the agents", 0.1)

    def boot(self, name, from_image=True, env=None):
        if from_image and not os.path.exists(name):
            shutil.copytree("image0", name)
        own = ["--state", rig.path(name), "--cores", 2, "--roles", "server"]
        return rig.spawn([rig.NIGHTJAR, "agent", "--store", self.store, *own], env)


def power_off(agents):
    pids = [pid for agent in agents for pid in family(agent.pid)]
    rig.signal_all(pids, signal.SIGSTOP)
    rig.signal_all(pids, signal.SIGKILL)
    for agent in agents:
        agent.wait()


def renaming(agent):
    return rig.last_line("\n".join(re.findall(r"another running agent.*", agent.err)))


def judge_recovery(store, command, before, agent):
    """Concludes once the job trains on under its own id, or a continuation has taken over."""

    counts = set()  # Status lags, so a single rise may be of rows from before the fault.

    def outcome():
        if given_up := re.findall(r"^Job .* has failed.*", command.err, re.M):
            return True, f"{given_up[0]} The agent with a sound disk said: {renaming(agent)}"
        now = status(store)
        if now.get("job") == before["job"] and now["rows_trained"] > before["rows_trained"]:
            counts.add(now["rows_trained"])
        return len(counts) > 6 and (False, "the job went on with all that it had saved")

    rig.conclude(*rig.until(outcome, 100, "the job to go on", every=0.5))
