"""What the fault benchmarks share. A machine is an agent on this host, with its children."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from harness import Lab, is_alive, parent_of, wait_until


def send(pids: list[int], number: int) -> None:
    for pid in pids:
        if is_alive(pid):
            os.kill(pid, number)


def with_children(agents: list[int]) -> list[int]:
    tasks = [task for agent in agents for task in Path(f"/proc/{agent}/task").iterdir()]
    return [*agents, *(int(pid) for t in tasks for pid in (t / "children").read_text().split())]


def machines_of(pids: list[int]) -> list[int]:
    """The agents of these processes, with all their children."""
    return with_children(list({parent_of(pid) for pid in pids}))


class Processor:
    """A part of a core, whose size does not depend on the host's load. Needs root, and version 1
    control groups."""

    PERIOD_US = 25_000

    def __init__(self, group: Path) -> None:
        self._group = group
        (group / "cpu.cfs_period_us").write_text(str(self.PERIOD_US))
        (group / "cpu.shares").write_text("16384")  # So that it need not queue for its part.

    def limit(self, cores: float) -> None:
        (self._group / "cpu.cfs_quota_us").write_text(str(round(cores * self.PERIOD_US)))

    def run(self, pid: int) -> None:
        """Its later children run here too."""
        (self._group / "cgroup.procs").write_text(str(pid))


@contextlib.contextmanager
def processors(count: int) -> Iterator[list[Processor]]:
    """Their processes must have ended before they do."""
    with contextlib.ExitStack() as stack:
        groups = [Path(tempfile.mkdtemp(dir="/sys/fs/cgroup/cpu")) for _ in range(count)]
        for group in groups:
            stack.callback(group.rmdir)
            stack.callback(wait_until, partial(is_empty, group), "its processes to end")
        yield [Processor(group) for group in groups]


def is_empty(group: Path) -> bool:
    return not (group / "tasks").read_text()


@contextlib.contextmanager
def temporary_lab(parent: Path | None = None) -> Iterator[Lab]:
    with (
        tempfile.TemporaryDirectory(dir=parent) as folder,
        contextlib.closing(Lab(Path(folder))) as lab,
    ):
        yield lab
