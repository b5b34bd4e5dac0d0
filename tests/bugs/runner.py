"""Finds the scripts that show one bug each, and runs one in namespaces of its own.

A script exits 0 when the system does right, 1 while its bug shows, 2 if it cannot judge, and 3 if
the machine is too small for it. With --control it leaves the trigger out.
Its second line says whether the bug is still open:

    # Open: see docs/known-issues.md.
    # Open in some runs: WHAT THE BUG NEEDS FROM TIMING.
"""

import os
import re
import subprocess
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
SCRIPTS = {path.stem: path for path in sorted(HERE.glob("*/*.py")) if path.parent.name != "rig"}
LIMIT_SECONDS = 600
HOLDS, SHOWS_BUG, TOO_LARGE = "holds", "shows its bug", "needs a larger machine"
# Its own processes and ports, so that all that a script starts ends with it.
# OpenMP names files in /dev/shm after process ids, which repeat between scripts.
ALONE = ["unshare", "--pid", "--net", "--mount", "--mount-proc", "--fork", "--kill-child"]
ALONE += ["bash", "-c", 'mount -t tmpfs shm /dev/shm; ip link set lo up; "$@"; exit $?', "init"]


def expected_verdicts(script):
    mark = script.read_text().splitlines()[1].partition(":")[0]
    return {"# Open": {SHOWS_BUG}, "# Open in some runs": {SHOWS_BUG, HOLDS}}.get(mark, {HOLDS})


def verdict_of(done):
    # Python also exits 1 after a syntax error, and after sys.exit() with a message.
    if done.returncode == 1:
        return SHOWS_BUG if re.search("^BUG: ", done.stdout, re.MULTILINE) else "crashed"
    return {0: HOLDS, 2: "cannot judge", 3: TOO_LARGE}.get(
        done.returncode, f"exited {done.returncode}"
    )


def environment(folder):
    """Leaves a script no way to the user's own files, keys or proxies."""
    inherited = {k: v for k, v in os.environ.items() if not re.search("(?i)^AWS_|_proxy$", k)}
    build = Path(os.environ.get("NIGHTJAR_BUILD", ROOT / "build")).absolute()
    return inherited | {
        "AWS_ACCESS_KEY_ID": "a",
        "AWS_SECRET_ACCESS_KEY": "b",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_ENDPOINT_URL": "http://127.0.0.1:1",
        "HOME": str(folder),
        "NIGHTJAR_ALLOW_OPEN_STORE": "1",
        "NIGHTJAR_BUILD": str(build),
        "NIGHTJAR_SECRET_FILE": str(folder / "secret"),
        "OPENBLAS_NUM_THREADS": "1",
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONPATH": f"{build}/python:{HERE}",
        "TMPDIR": str(folder.parent),
        "WORK": str(folder),
    }


def run(script, *arguments):
    """Returns the verdict, and the end of what the script printed."""
    with tempfile.TemporaryDirectory(prefix="bug-", ignore_cleanup_errors=True) as scratch:
        os.chmod(scratch, 0o1777)  # Some scripts act as other users.
        folder = Path(scratch, "work").resolve()
        folder.mkdir(0o700)
        (folder / "secret").touch(0o600)
        (folder / "secret").write_text(os.urandom(32).hex())
        try:
            done = subprocess.run(
                [*ALONE, script, *arguments],
                cwd=folder,
                env=environment(folder) | {"RIG_FOLDER": str(folder)},
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                errors="replace",
                timeout=LIMIT_SECONDS,
                start_new_session=True,  # Linux shares the cores out by session first.
            )
        except subprocess.TimeoutExpired:
            return "timed out", f"no verdict in {LIMIT_SECONDS} s"
    return verdict_of(done), (done.stderr[-1000:] + done.stdout[-2000:]).strip()
