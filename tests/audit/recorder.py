#!/usr/bin/python3
"""A worker that writes down what it sends, before it does, and what it gets back.

Once the file RECORDS/hurry exists, it reads the rest of the input in large steps.
While RECORDS/hold exists, task 0 takes no step, so that all others come to wait at the bound.
With `--param records=FOLDER`, the job names its own folder below RECORDS.
With --salted, its marks depend on its job's id, so an update that strays into another job shows.
With --columns, it lays out its keys as for so many servers, of which the job's number is a divisor.
With --stand-ins, a late shard's earlier reply may serve a pull. That needs stand_ins.patch.
On SIGUSR1 it commits a step too large for the sockets' buffers, and stops itself in mid-push.
"""

import argparse
import os
import signal
import time
import zlib
from pathlib import Path
from types import SimpleNamespace

os.environ["OPENBLAS_NUM_THREADS"] = "1"  # Or each of 800 workers starts a thread for each core.

import numpy as np
from record import Record
from workload import (
    AUTHORS,
    BULK,
    BULK_SIZE,
    FIRST_WITNESS,
    GRADIENT,
    ROWS,
    WEIGHT_UNIT,
    gradient_keys,
    mark,
    period,
    row_numbers,
    salt_of,
    sparse_push,
)

import nightjar

MOST_WATCHED_TASKS = 64
HURRIED_STEP_ROWS = 2000
LARGE_PUSH_KEYS = 4_000_000


def place(position: nightjar.Position) -> list[int]:
    return [position.split, position.record]


class Recorder:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.task = task = nightjar.join()
        kept = ("workers", "staleness", "matrices", "seed", "params", "step_rows")
        self.job = job = SimpleNamespace(**{name: getattr(task.job, name) for name in kept})
        job.servers = options.columns or task.job.servers
        options.records /= job.params.get("records", "")
        self.tasks = job.matrices[FIRST_WITNESS].rows // job.servers  # That may ever join.
        self.elastic = self.tasks > job.workers
        self.record = Record(options.records, f"task-{task.id}.{task.attempt}", options.sync)
        self.random = np.random.default_rng([job.seed, task.id, task.attempt])
        self.shards = np.arange(job.servers)
        self.saved = task.step
        # Its output goes to STATE/logs/JOB/, which is the only place where a worker can see the id.
        self.job_id = Path("/proc/self/fd/1").resolve().parent.name if options.salted else ""
        self.salt = salt_of(self.job_id)
        self.stop_in_next_push = False
        self.kept_pulls = nightjar._core.KeptPulls() if options.stand_ins else None
        signal.signal(signal.SIGUSR1, lambda *_: setattr(self, "stop_in_next_push", True))

        witnesses = range(FIRST_WITNESS, len(job.matrices))
        self.watched = self.random.permutation(self.tasks)[: options.watch]
        if self.elastic:
            self.watched = np.arange(self.tasks)
        self.own_cells = {m: task.route(m, self.cells([task.id])) for m in witnesses}
        self.watched_cells = {m: task.route(m, self.cells(self.watched)) for m in witnesses}
        self.sparse = job.matrices[BULK].width > 1
        self.gradients = not (job.matrices[BULK].integer or self.sparse)
        self.watched_weights = [task.route(BULK, self.cells(self.watched))] * self.gradients

    def cells(self, owners) -> np.ndarray:
        """For each owner, one key on every shard."""
        return np.add.outer(np.asarray(owners) * self.job.servers, self.shards).ravel()

    def run(self) -> None:
        self.note_join()
        try:
            if not self.task.retired:
                self.consume_input()
            self.record.add("finish", steps=self.task.step)
            self.record.flush()
            self.task.finish()
            self.note_saved()
        except nightjar.Superseded as refusal:
            self.note_saved()
            self.record.add("refused", why=str(refusal))
        except nightjar.Error as error:
            self.record.add("error", why=str(error))
            raise
        finally:
            self.record.close()

    def note_join(self) -> None:
        task, job = self.task, self.job
        half_saved = 0
        while task.redo(task.step + half_saved):
            half_saved += 1
        shape = {"workers": self.tasks, "servers": job.servers, "staleness": job.staleness}
        shape |= {"matrices": len(job.matrices), "rows": job.matrices[ROWS].rows}
        shape |= {"weights": job.matrices[BULK].rows, "sparse": self.sparse}
        shape |= {"elastic": self.elastic, "id": self.job_id}
        self.record.add(
            "join",
            task=task.id,
            attempt=task.attempt,
            step=task.step,
            clocks=task.clocks,
            half_saved=half_saved,
            job=shape | {"bulk_keys": self.options.bulk_keys, "gradients": self.gradients},
        )
        self.record.flush()

    def note_saved(self) -> None:
        if (saved := self.task.saved_steps) > self.saved:
            self.saved = saved
            self.record.add("saved", steps=saved)

    def consume_input(self) -> None:
        feed = nightjar.Feed(self.task)
        while True:
            while self.task.id == 0 and (self.options.records / "hold").exists():
                self.task.pull([self.own_cells[FIRST_WITNESS]]).wait()  # Or it would seem hung.
                time.sleep(0.05)
            hurry = (self.options.records / "hurry").exists()
            # Even steps would close a window with each round, and snapshots would find none open.
            fewer = int(self.random.integers(2)) if self.gradients else 0
            if not feed.begin_step(HURRIED_STEP_ROWS if hurry else self.job.step_rows - fewer):
                return
            rows = row_numbers(feed.read().values)
            self.take_step(rows, feed.end_step())
            if not hurry:
                # Uneven, so that the quick tasks press against the bound.
                time.sleep(self.options.pace * self.random.uniform(0, 1 if self.task.id else 2))

    def take_step(self, rows: np.ndarray, summary: nightjar.StepSummary) -> None:
        task, step = self.task, self.task.step
        # The first witness ticks in every step, so its clock includes those before the task joined.
        ticked = [m for m in self.own_cells if task.clocks[FIRST_WITNESS] % period(m) == 0]
        ahead = int(self.random.random() < 0.7)  # Otherwise the read travels alone, first.
        clocks = task.clocks
        read = self.own_cells if self.kept_pulls else ticked  # Kept pulls must have the same keys.
        read_clocks = {matrix: clocks[matrix] + ahead for matrix in read}
        sets = [self.watched_cells[matrix] for matrix in read] + self.watched_weights
        pull = task.pull(sets, ahead=ahead)
        if self.kept_pulls:
            self.kept_pulls.add(pull)
            pull = self.kept_pulls
        if not ahead:
            self.note_read(read_clocks, pull.wait())
        self.push(rows, {matrix: clocks[matrix] for matrix in ticked})
        stopping, self.stop_in_next_push = self.stop_in_next_push, False
        if stopping:
            keys = np.arange(LARGE_PUSH_KEYS) % BULK_SIZE
            task.push(task.route(BULK, keys), np.zeros_like(keys))
        cursor = place(summary.begin) + place(summary.end)
        checksum = zlib.crc32(rows.tobytes())
        self.record.add("send", step=step, cursor=cursor, rows=checksum, count=len(rows))
        self.record.flush()
        task.commit(summary)
        if stopping:
            os.kill(os.getpid(), signal.SIGSTOP)
        if ahead:
            self.note_read(read_clocks, pull.wait())
        if self.random.random() < 0.2:
            task.wait_until_saved(step)
        self.note_saved()
        self.record.flush()

    def push(self, rows: np.ndarray, clocks: dict[int, int]) -> None:
        task = self.task

        def push_to_every_shard(keys: nightjar.KeySet, *row: int) -> None:
            task.push(keys, np.tile(row, (self.job.servers, 1)))

        task.push(task.route(ROWS, rows), np.ones_like(rows))
        self.push_bulk()
        author = (task.attempt - 1) * self.tasks + task.id
        push_to_every_shard(task.route(AUTHORS, self.cells([author])), 1, task.step)
        for matrix, clock in clocks.items():
            own_mark = mark(task.id, matrix, clock + self.salt)
            push_to_every_shard(self.own_cells[matrix], 1, own_mark, task.attempt)

    def push_bulk(self) -> None:
        """The same in every attempt, since shards may keep different versions of a step."""
        task, count = self.task, self.options.bulk_keys
        if self.gradients:
            keys = gradient_keys(self.job, task.id, task.step, count, self.job.matrices[BULK].rows)
            task.push(task.route(BULK, keys), np.full(len(keys), GRADIENT), bfloat16=True)
        elif self.sparse:
            keys, rows = sparse_push(task.id, task.step, count)
            copies = 1 + task.step % 2 * 3  # Repeats are merged, and quarters add up exactly.
            task.push(task.route(BULK, np.tile(keys, copies)), np.tile(rows / copies, (copies, 1)))
        else:
            draws = np.random.default_rng([task.id, task.step]).random(count)
            keys = (BULK_SIZE * draws**4).astype(np.int64)
            task.push(task.route(BULK, keys), np.ones_like(keys))

    def note_read(self, clocks: dict[int, int], results: list[np.ndarray]) -> None:
        """Whole reads would be too large to keep. Of each matrix it keeps the stalest cell, one
        cell of every task beyond the bound (a retired task may be), and one cell at random.
        A task that joined late always seems beyond the bound, so then each task's least is kept."""
        if self.gradients:
            weights, steps = results.pop()[:, 0] / WEIGHT_UNIT, results[0][:, 0]
            worst = np.abs(weights - steps).argmax()
            self.record.add("weight", value=float(weights[worst]), steps=int(steps[worst]))
        kept = []
        for (matrix, clock), values in zip(clocks.items(), results, strict=True):
            ticks = values[:, 0].reshape(len(self.watched), -1)
            stalest = ticks.argmin(axis=1) + np.arange(len(self.watched)) * self.job.servers
            chosen = {*stalest[ticks.min(axis=1) < clock - self.job.staleness].tolist()}
            chosen |= {int(ticks.argmin()), int(self.random.integers(ticks.size))}
            if self.elastic:
                least = np.trim_zeros(ticks.min(axis=1), "b").tolist()
                self.record.add("least", matrix=matrix, clock=clock, ticks=least)
                chosen = {int(self.random.integers(max(1, len(least)) * self.job.servers))}
            for index in chosen:
                owner, shard = divmod(index, self.job.servers)
                kept.append(
                    [matrix, clock, int(self.watched[owner]), shard, *values[index].tolist()]
                )
        self.record.add("read", cells=kept)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("records", type=Path, help="a folder for the record")
    parser.add_argument("--pace", type=float, default=0.1, help="mean seconds for a step (0.1)")
    parser.add_argument("--bulk-keys", type=int, default=5000, help="in each step (5000)")
    parser.add_argument("--watch", type=int, default=MOST_WATCHED_TASKS, help="tasks to read (64)")
    parser.add_argument("--sync", action="store_true", help="make the record survive power loss")
    parser.add_argument("--salted", action="store_true", help="tell the jobs of a chain apart")
    parser.add_argument("--stand-ins", action="store_true", help="reuse replies, as deep does")
    parser.add_argument("--columns", type=int, help="for a job that is resized (its servers)")
    Recorder(parser.parse_args()).run()
