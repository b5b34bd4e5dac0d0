#!/usr/bin/python3
"""A cluster is upgraded in the middle of a job, and some machines are out of step.

First an agent of this release starts beside the old ones, whose master is killed. The job must stay
with the old agents, and this release's `cancel` must be refused with their names. Then they are killed
and upgraded, and an old agent starts beside them. The job must finish without it, with each row once.

See rig/previous_release.py for the old agents."""

import json
import os
import signal

import rig
from rig import previous_release, restores

rig.begin(240)
rig.apply_brake()
store, old = rig.Etcd().url, previous_release.program()
agents, names = previous_release.start_agents(store, 3, program=old)
previous_release.await_listing(store, names, old)
night = restores.night("night", 300_000, store)
command = rig.start(*night, program=old)


def await_steps(program, what, master_above=0):
    """Until a master of that release has shown two counts of rows."""
    counts = set()

    def advances():
        answer = rig.attempt("status", "--store", store, "--json", program=program, seconds=15)
        now = json.loads(answer.out) if answer.code == 0 else {}
        if now.get("state") == "running" and now["master"]["attempt"] > master_above:
            counts.add(now["rows_trained"])
        return len(counts - {0}) > 1 and now

    return rig.wait_for(advances, 60, 0.2) or rig.conclude(True, f"no steps {what}")


def expect_idle(agent):
    if "joining job" in agent.err:
        rig.conclude(True, f"an agent joined a job of the other release: {agent.err}")


before = await_steps(old, "at the start")
[early], _ = previous_release.start_agents(store, 1, program=rig.NIGHTJAR, prefix="early")
rig.wait_for(lambda: "another release" in early.err, 30)
os.kill(before["master"]["pid"], signal.SIGKILL)
before = await_steps(old, "beside a new agent", before["master"]["attempt"])
expect_idle(early)
refused = rig.run("cancel", "--store", store)
if refused.code == 0 or not all(name in refused.last for name in names):
    rig.conclude(True, f"cancel exited {refused.code}: {refused.last}")

rig.stop(command, signal.SIGKILL)
restores.power_off([early, *agents])
port = rig.free_port()
for n in range(3):
    ports = ["--ports", f"{port + 100}-{port + 199}"] if n == 0 else []
    rig.start("agent", "--store", store, "--state", rig.path(f"old{n}"), "--cores", 2, *ports)
await_steps(rig.NIGHTJAR, "after the upgrade", before["master"]["attempt"])
seed = ["--join", f"127.0.0.1:{port + 100}"]
[late], [name] = previous_release.start_agents(store, 1, *seed, program=old, prefix="late")
if not rig.wait_for(lambda: name in rig.run("agents", "--store", store).err, 40, 0.3):
    rig.conclude(True, "`agents` does not name the old agent")
command = rig.start(*night)
rig.release_brake()
code = command.wait(120)
expect_idle(late)
report = rig.report("model")
rig.conclude(
    code != 0
    or report["model"]["job"]["id"] != before["job"]
    or report["continuations"]
    or rig.rows("model") != 300_000,
    f"train exited {code}: {command.last}",
)
