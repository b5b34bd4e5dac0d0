"""A plugin for pytest that saves which basic blocks each test ran, and how long the test took.

It needs a build that is linked with trace.c, and writes to the folder NIGHTJAR_COVERAGE_RECORDS.
"""

import hashlib
import os
import tempfile
import time
from pathlib import Path

import numpy as np
import pytest

ON_OTHER_THREAD = 2  # As in trace.c.


def read_marks(folder):
    """Returns a number for each block that ran, and whether it ran off the main thread."""
    blocks, threaded = [np.zeros(0, np.int64)], [np.zeros(0, bool)]
    for program in Path(folder).iterdir():
        marks = np.fromfile(program, np.uint8)
        places = np.flatnonzero(marks)
        blocks.append(int(program.name) << 32 | places)
        threaded.append(marks[places] >= ON_OTHER_THREAD)
    return np.concatenate(blocks), np.concatenate(threaded)


# This hook is the innermost, so the wait for free cores is not timed.
@pytest.hookimpl(hookwrapper=True, trylast=True)
def pytest_runtest_protocol(item):
    with tempfile.TemporaryDirectory(dir="/dev/shm", ignore_cleanup_errors=True) as folder:
        os.environ["NIGHTJAR_COVERAGE"] = folder
        began = time.monotonic()
        yield
        seconds = time.monotonic() - began
        blocks, threaded = read_marks(folder)
    name = f"{item.path.stem}::{item.name}"
    record = Path(os.environ["NIGHTJAR_COVERAGE_RECORDS"], hashlib.sha1(name.encode()).hexdigest())
    np.savez_compressed(record, name=name, seconds=seconds, blocks=blocks, threaded=threaded)
