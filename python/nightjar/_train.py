"""Runs the command `nightjar train` or `nightjar run`."""

import json
import os
import shutil
import signal
import subprocess
import sys
import sysconfig
import tempfile
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from nightjar import _core

_QUOTED_LINES = 12  # Of a failed command's output.


class TrainingError(_core.Error):
    """The command did not exit with 0. `report` says why a night was refused, if it was."""

    def __init__(self, message: str, exit_code: int, report: dict[str, Any] | None) -> None:
        super().__init__(message, exit_code, report)  # All of them, so that it can be pickled.
        self.exit_code = exit_code
        self.report = report

    def __str__(self) -> str:
        return str(self.args[0])


def train(
    job_file: str | os.PathLike[str] | None = None,
    *,
    program: Sequence[str | os.PathLike[str]] = (),
    **options: Any,
) -> dict[str, Any]:
    """Runs a job to its end, and returns its report. Progress goes to `sys.stderr`.

    Each keyword is an option: `no_publish=True` is `--no-publish`. A list repeats its option, and
    a dict does so with KEY=VALUE. None leaves it out. With `program`, this is `nightjar run`.
    """
    if isinstance(program, str | os.PathLike):
        raise TypeError("program is a list of words, such as ['python3', 'clicks.py']")
    words = [_find_command(), "run" if program else "train"]
    words += [] if job_file is None else [os.path.abspath(job_file)]
    words += [flag for name, value in options.items() for flag in _flags(name, value)]
    words += ["--json", *(["--", *(os.fspath(word) for word in program)] if program else [])]
    exit_code, printed, last_lines = _run(words)
    report = json.loads(printed) if printed.startswith(b"{") else None
    if exit_code != 0:
        message = "".join(last_lines).strip() or f"nightjar ended with the exit code {exit_code}"
        raise TrainingError(message, exit_code, report)
    return report or {}  # Under only_new, there may be no model yet.


def _flags(name: str, value: object) -> Iterator[str]:
    flag = "--" + name.replace("_", "-")
    if isinstance(value, Mapping):
        for key, own in value.items():
            yield f"{flag}={key}={str(own).lower() if isinstance(own, bool) else own}"
    elif isinstance(value, bool):
        yield f"{flag}={'yes' if value else 'no'}"
    elif isinstance(value, str | bytes | os.PathLike):
        yield f"{flag}={os.fsdecode(value)}"
    elif hasattr(value, "columns"):
        raise TypeError(f"{name} takes paths: write the data frame to a file, such as Parquet")
    elif isinstance(value, Iterable):
        for item in value:
            yield from _flags(name, item)
    elif value is not None:
        yield f"{flag}={value}"


def _find_command() -> str:
    """The one that was built or installed with this package, and only then any on the PATH."""
    folders = [
        str(Path(__file__).parents[2]),  # A build's folder.
        sysconfig.get_path("scripts"),
        sysconfig.get_path("scripts", sysconfig.get_preferred_scheme("user")),
        *os.get_exec_path(),
    ]
    if command := shutil.which("nightjar", path=os.pathsep.join(folders)):
        return command
    raise _core.Error("cannot find the command nightjar: add its folder to the PATH")


def _run(words: list[str]) -> tuple[int, bytes, deque[str]]:
    """The exit code, the standard output, and the last lines of the standard error."""
    last_lines: deque[str] = deque(maxlen=_QUOTED_LINES)
    with (
        tempfile.TemporaryFile() as printed,
        subprocess.Popen(
            words,
            stdin=subprocess.DEVNULL,
            stdout=printed,
            stderr=subprocess.PIPE,
            errors="replace",
        ) as process,
    ):
        try:
            for line in process.stderr or ():  # A notebook shows only what Python writes.
                print(line, end="", file=sys.stderr, flush=True)
                last_lines.append(line)
        except BaseException:
            process.send_signal(signal.SIGINT)  # The same call then resumes the job.
            print(process.communicate()[1], end="", file=sys.stderr)
            raise
        exit_code = process.wait()
        printed.seek(0)
        return exit_code, printed.read(), last_lines
