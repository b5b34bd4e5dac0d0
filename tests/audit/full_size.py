#!/usr/bin/python3
"""Takes one job of 800 workers, 64 servers and 20 matrices through a storm of reports, zombie
attempts and a server that restarts empty. Checks its history, and forgeries of that history.

It needs root, 16 cores and 40 GB. `--workers 40 --servers 8` fits two cores.
"""

import argparse
import os
import time
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGUSR1

from rig import Rig, Shape, add_folder_option, audited, laboratory  # isort: skip
from harness import Status, is_alive, wait_until
from network import isolate, tcp_counter
from record import read_events
from scenarios import HOGS, MASTER_PAUSE, SPIN, ZOMBIE_PAUSE, cpu_share, stat_of

REPORT_MS = 100  # A tenth of the usual interval.
WORKERS_ON_A_MACHINE = 20


def await_progress(rig: Rig) -> Status:
    began = time.time()
    with rig.calm():
        status = rig.recover()
    rig.say(
        f"status shows all tasks further on, and all replicas, after {time.time() - began:.1f} s"
    )
    return status


def report_storm(rig: Rig) -> None:
    master = rig.poller.latest["master"]["pid"]
    rig.say(f"storm: the master uses {cpu_share(master, 2):.0%} of a core")
    core = max(os.sched_getaffinity(0))
    hogs = [rig.lab.start("taskset", "-c", core, "sh", "-c", SPIN) for _ in range(HOGS)]
    for thread in Path(f"/proc/{master}/task").iterdir():
        os.sched_setaffinity(int(thread.name), {core})
    rig.say(f"starved, it gets {cpu_share(master, 15):.0%}")
    for hog in hogs:
        hog.kill()
    machine = rig.machine_of(rig.poller.latest["master"]["pid"]).processes()
    rig.signal(SIGSTOP, *machine)
    time.sleep(MASTER_PAUSE)
    rig.signal(SIGCONT, *machine)
    rig.say(f"its machine has paused for {MASTER_PAUSE} s")
    rig.signal(SIGKILL, await_progress(rig)["master"]["pid"])
    rig.say("the master is killed")
    await_progress(rig)


def zombies(rig: Rig) -> set[int]:
    """All workers of one machine pause, one of them in mid-push. Returns their tasks."""
    tasks = rig.poller.latest["tasks"]
    agent, *children = rig.machine_of(tasks[-1]["pid"]).processes()
    old = [task for task in tasks if task["pid"] in children]
    pids = [task["pid"] for task in old]
    rig.signal(SIGUSR1, tasks[-1]["pid"])
    wait_until(lambda: stat_of(tasks[-1]["pid"])[0] == "T", "the pause in mid-push")
    # The agent wakes last, or it would kill the zombies before they could do any harm.
    rig.signal(SIGSTOP, agent, *pids)
    wake_at = time.time() + ZOMBIE_PAUSE
    rig.say(f"zombies: {len(old)} workers pause for {ZOMBIE_PAUSE} s")

    def are_replaced(status: Status) -> bool:
        return all(status["tasks"][task["id"]]["attempt"] > task["attempt"] for task in old)

    with rig.calm():
        rig.wait_for(are_replaced, "their successors")
        await_progress(rig)
        time.sleep(max(0, wake_at - time.time()))
        assert all(stat_of(pid)[0] == "T" for pid in pids)
        rig.signal(SIGCONT, *pids)
        wait_until(lambda: not any(map(is_alive, pids)), "the zombies to exit by themselves", 30)
    rig.signal(SIGCONT, agent)
    for task in old:
        (record,) = rig.records.glob(f"task-{task['id']}.{task['attempt']}.*")
        assert read_events(record)[-1]["is"] == "refused"
    rig.say("each has woken, and was refused")
    await_progress(rig)
    return {task["id"] for task in old}


def clock_stall(rig: Rig) -> None:
    def all_wait(status: Status) -> bool:
        return all(shard["parked_reads"] >= rig.shape.workers - 1 for shard in status["shards"])

    (rig.records / "hold").touch()
    status = rig.wait_for(all_wait, "all to wait at the bound")
    victim = status["servers"][status["shards"][0]["primary"]]
    rig.say(
        f"stall: {status['shards'][0]['parked_reads']} reads wait, and a server loses its files"
    )
    dials, queued = tcp_counter("ActiveOpens"), [0]
    rig.lab.kill_with_its_files(victim)

    def is_rebuilt(status: Status) -> bool:
        queued.extend(server["queued_bytes"] for server in status["servers"])
        is_new = status["servers"][victim["id"]]["attempt"] > victim["attempt"]
        return is_new and not status["degraded_shards"] and all_wait(status)

    rig.wait_for(is_rebuilt, "the server's return, with every read parked again")
    dials = tcp_counter("ActiveOpens") - dials
    rig.say(f"it is rebuilt, after {dials} dials and with queues of {max(queued)} bytes at most")
    (rig.records / "hold").unlink()
    await_progress(rig)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--workers", type=int, default=800, help="(800)")
    parser.add_argument("--servers", type=int, default=64, help="(64)")
    parser.add_argument("--seed", type=int, default=time.time_ns() % 10**6, help="(a new one)")
    add_folder_option(parser)
    options = parser.parse_args()
    isolate()
    machines = ["master"] * 2 + ["server"] * min(16, options.servers)
    machines += ["worker"] * max(2, options.workers // WORKERS_ON_A_MACHINE)
    shape = Shape(
        workers=options.workers,
        servers=options.servers,
        matrices=20,
        seconds=900,
        pace=3,
        bulk_keys=500,
        watch=2,
        poll_interval=0.5,
        machines=machines,
        forged=True,
        # With fewer, healthy workers would rightly be moved to the zombies' machine afterwards.
        agent_options={"cores": 2 * WORKERS_ON_A_MACHINE},
        options={"staleness": 1, "report_interval_ms": REPORT_MS, "seed": options.seed},
    )
    print(f"Seed {options.seed}, on {len(machines)} agents", flush=True)
    with laboratory(options.folder) as lab, audited(lab, shape) as rig:
        report_storm(rig)
        paused = zombies(rig)
        clock_stall(rig)
        status = rig.poller.latest
        rig.say(f"replacements: {status['replaced_by_cause']}")
        rig.finish()
        rig.say(f"the job has trained {rig.job.finish()['rows_trained']} rows")
    replaced = {task["id"] for task in status["tasks"] if task["attempt"] > 1}
    assert replaced == paused, f"healthy workers were replaced: {replaced - paused}"


if __name__ == "__main__":
    main()
