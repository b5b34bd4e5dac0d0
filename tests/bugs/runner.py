"""Finds the scripts that show one bug each, and runs one in namespaces of its own.

A script exits 0 when the system does right, 1 while its bug shows, and 2 if it cannot judge. With
--control it leaves the trigger out. Its second line says whether the bug is still open:

    # Open: see docs/known-issues.md.
    # Open in some runs: WHAT THE BUG NEEDS FROM TIMING.
"""

import os
import subprocess
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
SCRIPTS = {path.stem: path for path in sorted(HERE.glob("*/*.py")) if path.parent.name != "rig"}
LIMIT_SECONDS = 600
HOLDS, SHOWS_BUG = "holds", "shows its bug"
# Its own processes and ports, so that all that a script starts ends with it.
ALONE = ["unshare", "--pid", "--net", "--mount", "--mount-proc", "--fork", "--kill-child"]
ALONE += ["bash", "-c", 'ip link set lo up; "$@"; exit $?', "init"]


def expected_verdicts(script):
    mark = script.read_text().splitlines()[1].partition(":")[0]
    return {"# Open": {SHOWS_BUG}, "# Open in some runs": {SHOWS_BUG, HOLDS}}.get(mark, {HOLDS})


def verdict_of(done):
    # Python also exits 1 after a traceback, and after sys.exit() with a message.
    crashed = "Traceback (most recent call last)" in done.stderr or not done.stdout.strip()
    if done.returncode == 1:
        return "crashed" if crashed else SHOWS_BUG
    return {0: HOLDS, 2: "cannot judge"}.get(done.returncode, f"exited {done.returncode}")


def run(script, *arguments):
    """Returns the verdict, and the end of what the script printed."""
    with tempfile.TemporaryDirectory(prefix="bug-", ignore_cleanup_errors=True) as scratch:
        os.chmod(scratch, 0o1777)  # Some scripts act as other users.
        settings = {"AWS_EC2_METADATA_DISABLED": "true", "PYTHONDONTWRITEBYTECODE": "1"}
        try:
            done = subprocess.run(
                [*ALONE, script, *arguments],
                cwd=ROOT,
                env=os.environ | settings | {"TMPDIR": scratch, "PYTHONPATH": str(HERE)},
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                errors="replace",
                timeout=LIMIT_SECONDS,
            )
        except subprocess.TimeoutExpired:
            return "timed out", f"no verdict in {LIMIT_SECONDS} s"
    return verdict_of(done), (done.stderr[-1000:] + done.stdout[-2000:]).strip()
