"""Where the checkout, the build and the script's own folder are."""

import contextlib
import os
import sys
import tempfile
from pathlib import Path

# Scripts mount over /run and change the network, which is safe only in the runner's namespaces.
if "RIG_FOLDER" not in os.environ:
    sys.exit("start this script with tests/bugs/run")

FOLDER = os.environ["RIG_FOLDER"]  # A script starts in it, and the runner removes it.
ROOT = str(Path(__file__).resolve().parents[3])
BUILD = os.environ["NIGHTJAR_BUILD"]
NIGHTJAR = f"{BUILD}/nightjar"
PYARROW_PYTHON = f"{ROOT}/.tools/pyarrow/bin/python"
STORAGE_SH = f"{ROOT}/deploy/storage.sh"


def path(*names):
    return os.path.join(FOLDER, *names)


@contextlib.contextmanager
def scratch():
    """Works in an empty folder, and removes it."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        with contextlib.chdir(folder):
            yield folder


def write(name, text):
    os.makedirs(os.path.dirname(name) or ".", exist_ok=True)
    with open(name, "wb" if isinstance(text, bytes) else "w") as file:
        file.write(text)
