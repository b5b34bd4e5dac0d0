"""How a script ends. The runner believes exit code 1 only after a line that starts with "BUG:"."""

import os
import signal
import sys
import traceback
from pathlib import Path

from .places import FOLDER, PYARROW_PYTHON

CONTROL = "--control" in sys.argv


class CannotJudge(Exception):
    pass


def _announce(code, saw):
    print(f"BUG: {saw}" if code == 1 else saw, flush=True)
    return code


def end(code, saw=""):
    """Exits 0 if the system did right, 1 if the bug showed, and 2 if that cannot be told."""
    sys.exit(_announce(int(code), saw))


def conclude(shown, saw):
    """Exits at once, since a script's threads may be waiting on what the bug left hanging."""
    os._exit(_announce(1 if shown else 0, saw))


def give_up(why):
    os._exit(_announce(2, f"could not judge: {why}"))


def main(case):
    """case() returns whether the bug showed, and what it saw."""
    conclude(*case())


def begin(seconds=600):
    """Gives up after so many seconds. Returns the script's folder."""
    signal.signal(signal.SIGALRM, lambda *_: give_up("out of time"))
    signal.alarm(seconds)
    return Path(FOLDER)


def need_pyarrow():
    """Call first. Runs the script again under the Python that has pyarrow and pandas."""
    if sys.executable != PYARROW_PYTHON:
        os.execv(PYARROW_PYTHON, [PYARROW_PYTHON, *sys.argv])


def _give_up_on_error(_kind, error, _trace):
    if not isinstance(error, CannotJudge):
        traceback.print_exception(error)
    give_up(repr(error))


sys.excepthook = _give_up_on_error
