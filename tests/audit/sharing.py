#!/usr/bin/python3
"""Runs elastic jobs side by side while machines and jobs come and go, and checks each exactly.

A round makes one change to the cluster, with faults in the middle of it. The cluster must then
settle as the manual says: every job that has room runs, whole and with a task for each core, and
machines are shared by priority and evenly. Every job must succeed in the end, also a cancelled one.
"""

import argparse
import json
import re
import sys
import time
from collections import Counter
from collections.abc import Callable
from random import Random
from signal import SIGKILL, SIGTERM

from rig import HERE, PATIENCE, Cluster, Machine, Shape, add_folder_option, laboratory  # isort: skip
from deep import halve_step
from drive import strike
from faults import FAULTS, LOSE_DATA, NEED_MOUNTS, NEED_NETWORK, paused
from harness import BUILD, Lab, wait_until
from network import isolate
from shares import CORES, LEAST_MACHINES, Share, wrong_shares
from tenants import TENANTS, Tenant

MOST_JOBS = 3
WRITE_SECONDS = 0.03  # Keeps the jobs going, and a join unfinished for long enough to strike it.
STEPS_FOR_A_ROUND = 1500
AMBUSH_SECONDS = 4
# What a master's or an agent's log says in the middle of a join, a retirement or a taking back.
CUES = re.compile(r"placed task \d+, attempt 1,|task \d+ leaves|recalled from job")


class SharedCluster(Cluster):
    def __init__(self, lab: Lab, shape: Shape, kinds: list[str], steps: int, draw: Random) -> None:
        lab.env["PYTHONPATH"] = str(BUILD / "python")
        recorder = [sys.executable, HERE / "recorder.py", lab.folder, "--pace=0.01"]
        super().__init__(lab, shape, [*recorder, f"--bulk-keys={shape.bulk_keys}"])
        self.kinds, self.steps, self.draw = kinds, steps, draw
        self.absent: list[Machine] = []
        self.tenants: list[Tenant] = []
        self.running: list[Tenant] = []  # When the cluster last settled.
        self.seen: Counter[str] = Counter()
        self.pace(WRITE_SECONDS)

    def say(self, text: str) -> None:
        print(f"{time.strftime('%T')}  {text}", flush=True)

    def pace(self, seconds: float) -> None:
        for machine in self.machines + self.absent:
            (machine.requests / "seconds-per-write").write_text(str(seconds))

    def listed(self, what: str) -> list[dict]:
        done = self.lab.run(what, "--json", "--store", self.etcd.url, check=False)
        return json.loads(done.stdout) if done.returncode == 0 else []

    def active(self) -> list[Tenant]:
        return [tenant for tenant in self.tenants if not tenant.cancelled]

    def scheduler(self) -> list[Machine]:
        def schedules(machine: Machine) -> bool:
            return re.findall("is (now|no longer) the sched", machine.agent.output)[-1:] == ["now"]

        return list(filter(schedules, self.machines))

    def submit(self) -> str:
        kind = self.kinds[self.seen["jobs"] % len(self.kinds)]
        self.seen["jobs"] += 1
        options = {"priority": self.draw.choice([0, 0, 1, 2])}
        options["workers"] = self.draw.choice(TENANTS[kind].WORKERS)
        options["max_cores"] = self.draw.choice([None, None, None, 4 * CORES])
        name = f"{kind}-{self.seen['jobs']}"
        self.tenants.append(TENANTS[kind](self, name, self.steps, self.draw, **options))
        return f"{name} {options}"

    def cancel(self) -> str:
        tenant = self.draw.choice(self.active())
        for job in self.listed("jobs"):
            if job["owner"] == tenant.name:
                done = self.lab.run("cancel", job["job"], "--store", self.etcd.url, check=False)
                tenant.cancelled = done.returncode == 0  # It may have been publishing.
        assert not tenant.cancelled or tenant.job.process.wait() == 130, tenant.job.process.output
        return tenant.name

    def resume(self) -> str:
        tenant = next(tenant for tenant in self.tenants if tenant.cancelled)
        tenant.cancelled = False
        tenant.submit()
        return tenant.name

    def add(self) -> str:
        machines = [self.absent.pop(0) for _ in range(self.draw.randint(1, len(self.absent)))]
        for machine in machines:
            machine.boot()
        self.machines += machines
        return f"machines {[machine.index for machine in machines]}"

    def remove(self, how: Callable[[Machine], None]) -> str:
        machine = self.machines.pop(self.draw.randrange(len(self.machines)))
        self.absent.append(machine)
        how(machine)
        return f"machine {machine.index}"

    def drain(self) -> str:
        return self.remove(lambda machine: machine.agent.signal(SIGTERM))

    def lose(self) -> str:
        return self.remove(Machine.kill)

    def is_fragile(self) -> bool:
        """Whether a job may lack a replica already, so that no promise covers another's loss."""
        whole = [tenant for tenant in self.running if not tenant.poller.latest["degraded_shards"]]
        return len(self.tenants) > min(len(whole), len(self.machines) // LEAST_MACHINES)

    def possible_changes(self) -> list[str]:
        can_spare = len(self.machines) > LEAST_MACHINES + 1
        possible = {
            "submit": len(self.tenants) < MOST_JOBS,
            "add": self.absent,
            "drain": can_spare,
            "lose": can_spare and not self.is_fragile(),
            "cancel": len(self.active()) > 1,
            "resume": len(self.active()) < len(self.tenants),
        }
        return [change for change, is_possible in possible.items() if is_possible]

    def cues(self) -> list[str]:
        logs = [log.read_text() for log in self.lab.folder.glob("machine-*/logs/*/master*.log")]
        return CUES.findall("".join(logs + [machine.agent.output for machine in self.machines]))

    def play_round(self, change: str, faults: list[str], hold: float) -> None:
        before = Counter(self.cues())
        self.say(f"{change}: {getattr(self, change)()}")
        self.seen[change] += 1
        deadline = time.time() + AMBUSH_SECONDS
        while not (cues := Counter(self.cues()) - before) and time.time() < deadline:
            time.sleep(0.005)
        time.sleep(self.draw.choice([0, 0.1]) * self.draw.random())
        self.seen.update({"struck at: " + re.sub(r" \d+", "", cue) for cue in cues})
        strike(self, faults, hold, self.draw, SHARING_FAULTS)
        for machine in self.absent:
            assert not machine.agent.running() or machine.agent.wait() == 0, machine.agent.output
        self.settle()

    def check_ended_jobs(self) -> None:
        for tenant in self.active():
            tenant.watch()
            if not tenant.job.process.running():
                self.say(f"{tenant.name} has ended: " + tenant.check().replace("\n", "; "))
                self.tenants.remove(tenant)

    def shares(self, since: float) -> dict[Tenant, Share]:
        jobs = {job["owner"]: job for job in self.listed("jobs")}
        loans = Counter(agent["job"] for agent in self.listed("agents"))
        shares = {}
        for tenant in self.active():
            job = jobs.get(tenant.name, {"state": "unlisted", "explanation": ""})
            status = tenant.poller and tenant.poller.latest
            shares[tenant] = Share(
                name=tenant.name,
                priority=tenant.options["priority"],
                most_workers=int(tenant.options["workers"].split("..")[1]),
                max_cores=tenant.options["max_cores"],
                state=job["state"],
                why=job["explanation"],
                machines=loans[tenant.id],
                status=status if status and status["asked"] > since else None,
            )
        return shares

    def settle(self) -> None:
        """Waits until the machines are shared as they should be, and each running job advances."""
        since = time.time()
        complain_at = since + 15
        first: dict[Tenant, dict] = {}  # Each job's first status since it last waited.
        while True:
            self.check_ended_jobs()
            shares = self.shares(since)
            found = list(wrong_shares(list(shares.values()), len(self.machines)))
            for tenant, share in shares.items():
                if share.state != "running":
                    first.pop(tenant, None)
                elif share.status:
                    rows = first.setdefault(tenant, share.status)["rows_trained"]
                    found += [f"{tenant.name} stands"] * (share.status["rows_trained"] == rows)
            if not found:
                break
            assert time.time() < since + PATIENCE, found
            if time.time() > complain_at:
                self.say(f"unsettled: {found}")
                complain_at += 15
            time.sleep(0.2)
        for tenant, status in first.items():
            tenant.calm.append((status["asked"], time.time()))
        self.seen.update(share.state for share in shares.values())
        self.say(f"settled in {time.time() - since:.0f} s: {', '.join(map(str, shares.values()))}")
        self.running = [tenant for tenant in first if tenant in shares]

    def aim(self) -> None:
        """Chooses the job whose processes and disks the next faults strike."""
        while not self.running:
            self.say(f"idle, so: {self.resume() if self.tenants else self.submit()}")
            self.settle()
        self.poller = self.draw.choice(self.running).poller

    def finish(self) -> None:
        while len(self.active()) < len(self.tenants):
            self.resume()
        self.pace(0)
        for tenant in self.tenants:
            (tenant.folder / "records").mkdir(exist_ok=True)
            (tenant.folder / "records/hurry").touch()
        while count := len(self.tenants):
            wait_until(lambda: self.check_ended_jobs() or len(self.tenants) < count, "a job's end")


def kill_masters(rig: SharedCluster, draw: Random):
    rig.signal(SIGKILL, *(tenant.poller.latest["master"]["pid"] for tenant in rig.running))
    yield "of every job"


def kill_scheduler(rig: SharedCluster, draw: Random):
    for machine in (machines := rig.scheduler()):
        machine.kill()
    yield f"machines {[machine.index for machine in machines]}"
    for machine in machines:
        machine.boot()


def pause_scheduler(rig: SharedCluster, draw: Random):
    yield from paused(rig, "its agent", *(machine.agent.pid for machine in rig.scheduler()))


AMBUSHES = {
    "kill-masters": kill_masters,
    "kill-scheduler": kill_scheduler,
    "pause-scheduler": pause_scheduler,
}
SHARING_FAULTS = FAULTS | AMBUSHES | {"halve-step": halve_step}
OTHER_FAULTS = sorted(SHARING_FAULTS.keys() - {*AMBUSHES, *NEED_MOUNTS, "kill-everything"})


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--jobs", nargs="+", choices=TENANTS, default=list(TENANTS))
    parser.add_argument(
        "--faults", nargs="+", choices=OTHER_FAULTS, default=OTHER_FAULTS, metavar="NAME"
    )
    parser.add_argument("--seed", type=int, default=time.time_ns() % 10**6, help="(a new one)")
    parser.add_argument("--rounds", type=int, default=12, help="(12)")
    parser.add_argument("--machines", type=int, default=10, help="two are absent at first (10)")
    parser.add_argument("--hold", type=float, default=6, help="the longest fault, in seconds (6)")
    add_folder_option(parser)
    options = parser.parse_args()
    shape = Shape(machines=["master,server,worker"] * options.machines, bad_disks=True)
    shape.bulk_keys = 500
    shape.namespaces = bool(NEED_NETWORK & set(options.faults))
    if shape.namespaces:
        isolate()
    draw = Random(options.seed)
    print(f"Seed {options.seed}", flush=True)
    with laboratory(options.folder) as lab:
        steps = STEPS_FOR_A_ROUND * min(options.rounds, 6)
        rig = SharedCluster(lab, shape, options.jobs, steps, draw)
        wait_until(lambda: len(rig.listed("agents")) == options.machines, "the agents")
        for _ in range(2):
            rig.drain()
        rig.settle()
        for _ in range(options.rounds):
            rig.aim()
            # The change that has been made least often, with some luck.
            change = min(rig.possible_changes(), key=lambda c: rig.seen[c] * draw.random())
            faults = [draw.choice([*AMBUSHES, "kill-masters"]), draw.choice(options.faults)]
            if faults[1] in LOSE_DATA and (change in ("lose", "cancel") or rig.is_fragile()):
                faults.pop()
            rig.play_round(change, faults, options.hold)
        rig.finish()
        print(dict(rig.seen))


if __name__ == "__main__":
    main()
