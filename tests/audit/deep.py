#!/usr/bin/python3
"""Strikes jobs of `deep` on agents with etcd, and checks their models exactly.

bits     One worker with steps of one row and no staleness always computes the same. So if all but
         that worker are struck, the model must have the bits of a calm job's, whichever replicas
         led. Any difference in Adam's state would reach the weights with the next window.
warm     The same, from a model that had another number of servers.
redone   The worker is struck too. A redone step may read its own first half, so bits may differ.
         But under a steady gradient each step moves a weight of the network by Adam's rate, so the
         network must be within a part of one step of the calm job's.
crowd    Several workers in one lane. Each id must have a row, trained once.
lanes    Several workers in two lanes, with weights, damaged lines and zstd. The job is also
         suspended. Each row must reach each lane once in the last epoch, no earlier epoch may leave
         a trace in the embeddings, and the totals must be exact.
admitted Two lanes again. Exactly the ids that occur --min-count times must have a row.
replicas Several workers in one lane, on a local cluster. The export is made to fail, and the job is
         resumed from each server's disk alone. All three must export the same bits.
deltas   The same for the job of `admitted`, in which a replica catches up by a delta.
funnel   As `bits`, with three outputs.
outputs  As `admitted`, with three outputs. Their rows, clicks and conversions must be exact too.
loss     Prints the held-out loss of calm and of struck jobs on generated logs.
"""

import argparse
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP

import numpy as np

from rig import PATIENCE, Cluster, Shape, add_folder_option, laboratory  # isort: skip
import deep_model
from chain import empty_ring
from checks import stalls, violations
from drive import strike
from endings import is_whole
from faults import FAULTS, LOSE_DATA, NEED_MOUNTS, NEED_NETWORK, PROCESSES, machine_with, paused
from harness import BUILD, NIGHTJAR, Lab, Status, wait_until
from history import by_job
from lane_logs import LaneTracers, write_borderline, wrong_admissions
from network import isolate
from tracers import COLUMNS

CHECKS = ["bits", "warm", "redone", "crowd", "lanes", "admitted", "replicas", "deltas", "loss"]
CHECKS += ["funnel", "outputs"]
MACHINES = ["server"] * 4 + ["master,worker"] * 2
SERVERS = 3  # So each has a replica of every shard.
NETWORK = {"model": "deep", "width": 8, "layers": "32,16", "servers": SERVERS, "accept": "all"}
SCHEMA = {"format": "csv", "label": "click", "categorical": ",".join(COLUMNS)}
LABELS = ["click", "conversion:given=click", "value:given=conversion:loss=gamma"]
OUTPUTS = {"label": None, "labels": LABELS}
CSV = SCHEMA | {"snapshot_bytes": 20000}
# Larger steps and spans are cut short by the worker's speed. Shampoo's updates depend on how long
# the primary has led, so only `replicas` and `deltas` can compare its bits.
IN_TURN = {"workers": 1, "staleness": 0, "step_rows": 1, "span_steps": 1, "optimizer": "adam"}
# Even a sixteenth of such a step is longer than a run of lane_logs.py.
LANE_STEP_ROWS = 96
TRACER_RATE = 1e-5
LAST_FAULT = 0.6  # As a share of the rows. A step there still has 0.4 of the full rate.
MOST_NETWORK_GAP = 0.1  # In steps at the full rate.
ROWS_FOR_A_ROUND = 500  # A job trains on while it recovers, for longer on a busy machine.
WAITS_FOR_A_ROUND = 100  # The same for a job in lanes: each task waits so often at the bound.
WRITE_SECONDS = 0.02  # Keeps a struck job from ending before its faults do.
# By default so many rows get two lanes, and only 300 round trips, which need a harder brake.
ROWS_OF_DEFAULT_JOB = 480_000
WRITE_SECONDS_OF_DEFAULT_JOB = 0.06
LONGEST_HOLD = 2
SPARE_THE_WORKER = [
    *("kill-server", "pause-server", "kill-master", "pause-master", "fail-sync", "hang-sync"),
    *(name for name in LOSE_DATA if name != "power-loss-everywhere"),
]
HALVE_STEPS = ["kill-task", "kill-everything"]

Rounds = list[list[str]]


def tracer_options(data: Path, epochs: int, threads: int) -> dict:
    """For the log of a LaneTracers."""
    options = {"data": data, "weight": "weight", "max_damaged": 0.1, "min_count": 1}
    options |= {"epochs": epochs, "eval": data / "0.csv", "threads": threads}
    return options | {"learning_rate": TRACER_RATE / 1000, "l2": 1e6}


def halve_step(rig: Cluster, draw: Random):
    """A worker and a primary run by turns, and die before that primary takes the worker's push.

    The worker mostly waits for an acknowledgement. It gets that and asks for weights, the primary
    answers, and the worker pushes.
    """
    status = rig.poller.latest
    task, shard = draw.choice(status["tasks"]), draw.choice(status["shards"])
    worker, primary = task["pid"], status["servers"][shard["primary"]]["pid"]
    for stopped, running in [(worker, primary), (primary, worker)] * 2:
        rig.signal(SIGSTOP, stopped)
        rig.signal(SIGCONT, running)
        time.sleep(0.3)
    rig.signal(SIGKILL, worker, primary)
    yield f"task {task['id']} and the primary of shard {shard['id']}"


def old_files(rig: "DeepJobs", draw: Random):
    """As old-disk, on a local cluster. The files are so old that a delta is less than the log."""
    server = draw.choice(rig.poller.latest["servers"])
    folder, old = Path(server["state_dir"]), rig.lab.folder / f"old-{draw.getrandbits(32)}"
    rig.signal(SIGSTOP, server["pid"])
    with suppress(shutil.Error):  # A file may go before the server has stopped.
        shutil.copytree(folder, old)
    rig.signal(SIGCONT, server["pid"])
    due = rig.poller.latest["rows_trained"] + 64 * rig.step_rows
    yield f"server {server['id']}"
    rig.wait(partial(is_whole, {"rows_trained": due}))
    pid = rig.poller.latest["servers"][server["id"]]["pid"]
    rig.signal(SIGSTOP, pid)
    folder.rename(f"{old}.lost")
    old.rename(folder)
    rig.signal(SIGKILL, pid)


def suspend(rig: "DeepJobs", draw: Random):
    job = rig.poller.latest["job"]
    deep_model.write_skewed(rig.lab.folder / "urgent.csv", 100, seed=1)
    options = NETWORK | CSV | rig.etcd.options | {"workers": rig.options["workers"], "priority": 1}
    rig.lab.train(**options, data="urgent.csv", out=f"urgent-{draw.getrandbits(32)}").finish()
    yield "by a job of a higher priority"
    rig.wait(lambda status: status["job"] == job)


def lose_ring(rig: "DeepJobs", draw: Random):
    """Empties all disks of a shard, so that a continuation goes on from a save point."""
    rig.wait(lambda status: status["save_point"] and status["save_point"]["job"] == status["job"])
    old = rig.poller.latest
    shard = draw.choice(old["shards"])
    ring = [machine_with(rig, old["servers"][server]) for server in shard["in_sync"]]
    for _ in empty_ring(rig, ring):
        yield f"shard {shard['id']} at {old['rows_trained']} rows, with {old['save_point']}"
    rig.wait(lambda status: status["job"] != old["job"] and status["rows_trained"])


def resize(rig: "DeepJobs", draw: Random):
    old = rig.poller.latest
    servers = draw.choice([count for count in (3, 4, 6, 7) if count != len(old["shards"])])
    rig.lab.start(NIGHTJAR, "resize", "--servers", servers, *rig.job.where)
    rig.wait(lambda status: status["resize"] or status["job"] != old["job"])
    yield f"to {servers} servers at {old['rows_trained']} rows"
    rig.wait(lambda status: len(status["shards"]) == servers and status["rows_trained"])


def kill_command(rig: Cluster, draw: Random):
    rig.job.process.kill()
    yield "train"
    rig.submit()


def pause_command(rig: Cluster, draw: Random):
    yield from paused(rig, "train", rig.job.process.pid)


DEEP_FAULTS = FAULTS | {"halve-step": halve_step, "old-files": old_files, "suspend": suspend}
DEEP_FAULTS |= {
    "kill-command": kill_command,
    "pause-command": pause_command,
    "lose-ring": lose_ring,
    "resize": resize,
}


class DeepJobs(Cluster):
    """On agents, unless `shape` has no machines."""

    elastic = False
    staleness: int | None = None  # Of every job in lanes.
    defaults = False  # Jobs in lanes choose their own steps, spans and staleness.
    save_every: str | None = None
    lost_rings = 0  # These two are in each job that is struck.
    resizes = 0

    def __init__(
        self, lab: Lab, shape: Shape, names: list[str], rounds: int, step_rows: int
    ) -> None:
        super().__init__(lab, shape, recorder=[])
        self.names, self.rounds, self.jobs = names, rounds, 0
        self.step_rows = step_rows  # Of jobs in lanes.
        self.rows = ROWS_FOR_A_ROUND * rounds
        self.requests = [machine.requests for machine in self.machines] or [lab.folder]
        if not self.machines:
            lab.env["LD_PRELOAD"] = str(BUILD / "libbad_disk.so")
            lab.env["NIGHTJAR_BAD_DISK"] = str(lab.folder)

    def submit(self) -> None:
        least = "1.." if self.elastic else ""
        options = self.options | {"workers": f"{least}{self.options['workers']}"}
        labels = [f"--label={label}" for label in options.pop("labels", [])]
        self.job = self.lab.train(*labels, **options)

    def pace(self, seconds: float) -> None:
        for folder in self.requests:
            (folder / "seconds-per-write").write_text(str(seconds))

    def wait(self, holds) -> None:
        since = time.time()
        while not ((status := self.poller.latest) and status["asked"] > since and holds(status)):
            assert self.job.process.running(), f"it ended: {self.job.process.output[-1000:]}"
            assert time.time() < since + PATIENCE, f"it stands still: {status}"
            time.sleep(0.02)

    def recover(self) -> None:
        with self.calm():
            for _ in range(2):  # The first answer may show what the master knew before a fault.
                self.wait(partial(is_whole, self.poller.latest))

    def has_snapshots(self) -> bool:
        """So that a restarted replica must load Adam's state, and cannot compute it all again."""
        folders = [Path(server["state_dir"]) for server in self.poller.latest["servers"]]
        return all(len(list(folder.glob("*.snapshot"))) == SERVERS for folder in folders)

    def times_logged(self, text: str) -> int:
        return sum(log.read_text().count(text) for log in self.lab.folder.glob("*/logs/**/*.log"))

    def strike_until_logged(self, text: str, names: list[str], draw: Random) -> None:
        """For a path that a fault reaches only with luck. Fails if the job ends first."""
        before = self.times_logged(text)
        while self.times_logged(text) == before:
            strike(self, names, LONGEST_HOLD, draw, DEEP_FAULTS)
            self.recover()

    @contextmanager
    def struck(self, rounds: Rounds, draw: Random, rows: int, **options) -> Iterator[None]:
        """Yields a job that is whole after these faults. Lets it end, and checks its statuses."""
        self.jobs += 1
        self.options = NETWORK | {"out": f"model-{self.jobs}", "report_interval_ms": 200} | options
        if self.machines:
            self.options |= self.etcd.options | {"agents": len(self.machines)}
        self.options["save_every"] = self.save_every
        rounds = [*rounds]
        for _ in range(self.lost_rings if rounds else 0):
            rounds.insert(draw.randint(1, len(rounds)), ["lose-ring"])
        for _ in range(self.resizes if rounds else 0):
            fault = draw.choice(["kill-task", "kill-server", "kill-master", "pause-server"])
            rounds.insert(draw.randint(1, len(rounds)), ["resize", fault])
        brake = WRITE_SECONDS_OF_DEFAULT_JOB if self.defaults else WRITE_SECONDS
        self.pace(brake if rounds else 0)
        self.submit()
        self.start_recording(self.lab.folder / f"records-{self.jobs}", resumes=True)
        try:
            if rounds:
                self.recover()
                self.wait(lambda _: "snapshot_bytes" not in options or self.has_snapshots())
            for done, names in enumerate(rounds):
                # A short job must leave room for its recoveries. The rate is full after 30 steps.
                spread = LAST_FAULT / (2 if "eval" in options else 4)
                due = max(30, rows * max(0.01, spread * done / len(rounds)))
                self.wait(partial(is_whole, {"rows_trained": due}))
                assert self.poller.latest["rows_trained"] < LAST_FAULT * rows, "too late to strike"
                strike(self, names, LONGEST_HOLD, draw, DEEP_FAULTS)
                self.recover()
            trained = self.poller.latest["rows_trained"] / rows if rounds else 0
            yield
            self.pace(0)
            with self.calm():
                self.job.process.wait()
        finally:
            histories = list(by_job(self.end_recording(), options["workers"], self.elastic))
        assert not any(found := [violations(history) for history in histories]), found
        stall = max((stall[0] for history in histories for stall in stalls(history)), default=0)
        polls = sum(len(history.polls) for history in histories)
        faults = f"{sum(map(len, rounds))} faults in {trained:.0%} of the rows"
        print(f"{faults}, {polls} statuses, longest stall {stall:.1f} s", flush=True)

    def train(self, rounds: Rounds, draw: Random, rows: int, **options) -> Status:
        with self.struck(rounds, draw, rows, **options):
            pass
        report = self.job.finish()
        assert report["rows_trained"] == rows
        return report

    def plan(self, draw: Random, names: list[str], companions: list[str]) -> Rounds:
        chosen = [name for name in self.names if name in names]
        leaders = draw.sample(chosen * -(-self.rounds // len(chosen)), self.rounds)
        return [[leader, *draw.sample(companions, draw.randrange(2))] for leader in leaders]

    def model(self, rounds: Rounds, draw: Random, **options) -> deep_model.Model:
        self.report = self.train(rounds, draw, **CSV | {"rows": self.rows} | options)
        return deep_model.read_model(self.job.out)

    def bits(self, draw: Random, parent: Path | None = None, parents_keys=()) -> None:
        keys = deep_model.write_skewed(self.lab.folder / "log.csv", self.rows, draw.getrandbits(32))
        keys = np.vstack([keys, *parents_keys])
        options = IN_TURN | {"data": "log.csv", "seed": draw.getrandbits(16), "init": parent}
        calm = self.model([], draw, **options)
        rounds = self.plan(draw, SPARE_THE_WORKER, ["kill-server", "kill-master"])
        struck = self.model(rounds, draw, **options)
        found = [*deep_model.wrong_ids(struck, keys), *deep_model.different_bits(struck, calm)]
        assert not found, (found, self.report["replacements"])

    def warm(self, draw: Random) -> None:
        keys = deep_model.write_skewed(self.lab.folder / "old.csv", self.rows, draw.getrandbits(32))
        self.model([], draw, data="old.csv", workers=2, servers=SERVERS + 1)
        self.bits(draw, self.job.out, [keys])

    def funnel(self, draw: Random) -> None:
        deep_model.write_skewed(
            file := self.lab.folder / "log.csv", self.rows, draw.getrandbits(32)
        )
        deep_model.add_outputs(file, draw.getrandbits(32))
        options = IN_TURN | OUTPUTS | {"data": file, "seed": draw.getrandbits(16)}
        calm = self.model([], draw, **options)
        rounds = self.plan(draw, SPARE_THE_WORKER, ["kill-server", "kill-master"])
        struck = self.model(rounds, draw, **options)
        assert not (found := list(deep_model.different_bits(struck, calm))), found

    def redone(self, draw: Random) -> None:
        keys = deep_model.write_tracers(self.lab.folder / "tracers.csv", self.rows)
        # L2 keeps embeddings near zero, so a redone step's gradient is that of its first attempt.
        options = IN_TURN | {"data": "tracers.csv", "learning_rate": TRACER_RATE, "l2": 1e6}
        options["span_steps"] = 4  # The network's steps are the same, however spans are cut.
        calm = self.model([], draw, **options)
        rounds = [["halve-step", *names] for names in self.plan(draw, FAULTS, HALVE_STEPS)]
        struck = self.model(rounds, draw, **options)
        gap = deep_model.network_gap(struck, calm) / TRACER_RATE
        print(f"the network is within {gap:.3f} steps of the calm one")
        assert not (found := list(deep_model.wrong_tracers(struck, keys))), found
        assert gap < MOST_NETWORK_GAP, "the network missed a step, or took one twice"

    def crowd(self, draw: Random) -> None:
        workers, staleness, step_rows = draw.choice([2, 4]), draw.choice([0, 3]), 4
        rows = self.rows * workers * (staleness + 1) * step_rows
        keys = deep_model.write_tracers(self.lab.folder / "crowd.csv", rows)
        options = {"data": "crowd.csv", "learning_rate": TRACER_RATE / 10, "workers": workers}
        options |= {"staleness": staleness, "step_rows": step_rows, "span_steps": 1, "rows": rows}
        rounds = [["halve-step"], *self.plan(draw, FAULTS, HALVE_STEPS)]
        struck = self.model(rounds, draw, **options)
        print(f"{keys.size} ids")
        assert not (found := list(deep_model.wrong_tracers(struck, keys))), found

    def in_lanes(self, workers: int, staleness: int) -> tuple[int, dict]:
        """Enough rows for the planned rounds and three more, and the job's options."""
        if self.defaults:
            return ROWS_OF_DEFAULT_JOB, SCHEMA | {"workers": workers}
        staleness = self.staleness or staleness
        steps = (self.rounds + 3) * WAITS_FOR_A_ROUND * workers * (staleness + 1)
        options = CSV | {"workers": workers, "staleness": staleness, "span_steps": 6}
        return steps * self.step_rows, options | {"step_rows": self.step_rows}

    def lanes(self, draw: Random) -> None:
        rows, options = self.in_lanes(draw.choice([2, 3]), draw.choice([1, 3]))
        epochs, threads = draw.choice([1, 2]), draw.choice([2, 1])
        log = LaneTracers(rows // epochs, epochs, draw.getrandbits(32))
        log.write(data := self.lab.folder / f"lanes-{self.jobs}")
        options |= tracer_options(data, epochs, threads)
        rounds = [["suspend"], *self.plan(draw, FAULTS, ["halve-step", *HALVE_STEPS])]
        with self.struck(rounds, draw, rows, **options):
            self.strike_until_logged("rows for the slow lane", ["halve-step"], draw)
        report = self.job.finish()
        model = deep_model.read_model(self.job.out)
        turns = report["time_spent"]["workers"].get("awaiting_turn", 0)
        print(f"{log.rows} rows, {epochs} epochs, {threads} threads, {turns} s awaiting turns")
        print(f"{self.times_logged('rows for the slow lane')} resumptions inside a span so far")
        assert not (found := list(log.wrong_results(report, model))), found

    def borderline(self, draw: Random) -> tuple[int, dict, np.ndarray]:
        """A job's rows and options, and the rows' keys."""
        rows, options = self.in_lanes(workers=3, staleness=1)
        file, min_count = self.lab.folder / "borderline.csv", draw.choice([3, 2, 5])
        keys = write_borderline(file, rows, min_count, draw.getrandbits(32))
        print(f"{len(np.unique(keys))} ids in {rows} rows, --min-count {min_count}")
        return rows, options | {"data": file, "min_count": min_count}, keys

    def admitted(self, draw: Random) -> None:
        rows, options, keys = self.borderline(draw)
        rounds = [["halve-step"], *self.plan(draw, FAULTS, ["halve-step", *HALVE_STEPS])]
        self.train(rounds, draw, rows, **options)
        model = deep_model.read_model(self.job.out)
        assert not (found := list(wrong_admissions(model, keys, options["min_count"]))), found

    def outputs(self, draw: Random) -> None:
        rows, options, keys = self.borderline(draw)
        labels = deep_model.add_outputs(options["data"], draw.getrandbits(32))
        rounds = [["halve-step"], *self.plan(draw, FAULTS, ["halve-step", *HALVE_STEPS])]
        report = self.train(rounds, draw, rows, **options | OUTPUTS)
        outputs = [report["gate"]["nights"][-1]["outputs"][label] for label in LABELS]
        assert [int(output["rows"]) for output in outputs] == list(map(len, labels)), outputs
        for output, taught in zip(outputs[:2], labels, strict=False):  # An amount's mean is scaled.
            assert np.isclose(output["label_mean"], taught.mean(), rtol=1e-9), output
        model = deep_model.read_model(self.job.out)
        assert not (found := list(wrong_admissions(model, keys, options["min_count"]))), found

    def replicas(self, draw: Random) -> None:
        rows = self.rows * 72
        keys = deep_model.write_skewed(self.lab.folder / "log.csv", rows, draw.getrandbits(32))
        options = CSV | {"data": "log.csv", "workers": 3, "staleness": 1, "step_rows": 12}
        model = self.model_of_every_disk(draw, rows, options | {"span_steps": 1}, by_delta=False)
        assert not (found := list(deep_model.wrong_ids(model, keys))), found

    def deltas(self, draw: Random) -> None:
        rows, options, keys = self.borderline(draw)
        options |= {"layers": "128,64", "snapshot_bytes": 200_000}  # So that deltas pay.
        model = self.model_of_every_disk(draw, rows, options, by_delta=True)
        assert not (found := list(wrong_admissions(model, keys, options["min_count"]))), found

    def model_of_every_disk(
        self, draw: Random, rows: int, options: dict, by_delta: bool
    ) -> deep_model.Model:
        state = self.lab.folder / "state"
        rounds = [["halve-step"], *self.plan(draw, PROCESSES, ["kill-server", "kill-task"])]
        with self.struck(rounds, draw, rows, **options):
            if by_delta:
                self.strike_until_logged("sending a delta", ["old-files"], draw)
            (self.job.out / "parts").touch()  # No part can be written below a file.
        assert "could not be exported" in self.job.process.output, self.job.process.output
        (self.job.out / "parts").unlink()
        wait_until(lambda: not self.lab.living(), "the job's processes to end")
        for folder in state, self.job.out:
            shutil.copytree(folder, f"{folder}.saved")
        models = []
        for survivor in range(SERVERS):
            for folder in state, self.job.out:
                shutil.rmtree(folder, ignore_errors=True)
                shutil.copytree(f"{folder}.saved", folder)
            for file in state.glob(f"servers/*/[!{survivor}]/shard-*"):
                file.unlink()
            self.submit()
            assert self.job.finish()["rows_trained"] == rows
            assert "Resuming" in self.job.process.output, self.job.process.output
            models.append(deep_model.read_model(self.job.out))
        found = [gap for other in models[1:] for gap in deep_model.different_bits(models[0], other)]
        assert not found, found
        return models[0]

    def loss(self, draw: Random) -> None:
        rows = 1_000_000
        if not (self.lab.folder / "ads").exists():
            words = ["--out", "ads", "--rows", rows, "--test-rows", rows // 5]
            self.lab.run("generate", "ads", *words)
        options = {"data": "ads/train", "eval": "ads/test", "format": "criteo", "workers": 3}
        for rounds in [], self.plan(draw, FAULTS, HALVE_STEPS):
            report = self.train(rounds, draw, rows, **options)
            print(f"log loss {'struck' if rounds else 'calm'} {report['eval']['logloss']:.6f}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("checks", nargs="+", choices=CHECKS)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS), metavar="NAME")
    parser.add_argument("--seed", type=int, default=time.time_ns() % 10**6, help="(a new one)")
    parser.add_argument("--rounds", type=int, default=8, help="of faults, in a job (8)")
    parser.add_argument(
        "--step-rows",
        type=int,
        default=LANE_STEP_ROWS,
        help="in lanes (96). From 512, threads share a step, and pairs take the slow lane",
    )
    parser.add_argument("--staleness", type=int, help="in lanes. From 3, a long job's turns stand")
    parser.add_argument(
        "--defaults", action="store_true", help="in lanes: the job's own steps, spans and staleness"
    )
    parser.add_argument("--elastic", action="store_true", help="all tasks but the first join")
    parser.add_argument("--save-every", metavar="TIME", help="as for `train`")
    parser.add_argument("--lost-rings", type=int, default=0, help="in a job, with --save-every (0)")
    parser.add_argument("--resizes", type=int, default=0, help="in a job, each with a fault (0)")
    add_folder_option(parser)
    options = parser.parse_args()
    if (NEED_MOUNTS | NEED_NETWORK) & set(options.faults):
        isolate()
    on_agents = Shape(machines=MACHINES, bad_disks=True, disk_bytes=1 << 30)
    on_agents.own_disks = bool(NEED_MOUNTS & set(options.faults))
    on_agents.namespaces = bool(NEED_NETWORK & set(options.faults))
    on_agents.etcd_members = 3 if any("etcd" in name for name in options.faults) else 1
    local = {"replicas", "deltas"} & set(options.checks)
    if local and len(options.checks) > 1:
        parser.error("replicas and deltas each need a run of their own")
    if local and options.save_every:
        parser.error("replicas and deltas put a file where save points would go")
    with laboratory(options.folder) as lab:
        shape = Shape() if local else on_agents
        jobs = DeepJobs(lab, shape, options.faults, options.rounds, options.step_rows)
        jobs.elastic, jobs.staleness = options.elastic, options.staleness
        jobs.defaults, jobs.resizes = options.defaults, options.resizes
        jobs.save_every, jobs.lost_rings = options.save_every, options.lost_rings
        try:
            for seed, check in enumerate(options.checks, options.seed):
                print(f"Seed {seed}: {check}", flush=True)
                getattr(jobs, check)(Random(seed))
            # A process that trips an assertion is replaced like any other, so only its log tells.
            assert not jobs.times_logged("invariant broken")
            if count := jobs.times_logged("stands in"):  # Only with stand_ins.patch.
                print(f"replies that stood in: {count}")
        finally:
            jobs.remove_disks()


if __name__ == "__main__":
    main()
