"""What the fault benchmarks share. A machine is an agent on this host, with its children."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from harness import Lab, is_alive, parent_of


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


@contextlib.contextmanager
def temporary_lab(parent: Path | None = None) -> Iterator[Lab]:
    with (
        tempfile.TemporaryDirectory(dir=parent) as folder,
        contextlib.closing(Lab(Path(folder))) as lab,
    ):
        yield lab
