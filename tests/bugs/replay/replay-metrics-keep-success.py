#!/usr/bin/python3
"""A replay's last night is trained, and its publication is refused, since the model was rolled back meanwhile.
--metrics-file must have the command's exit code. --control: no rollback."""

import re
import signal

import rig
from rig import CONTROL, main, until


def case():
    rig.days(3, 10000)
    for day in (1, 2, 3):
        options = "--format criteo --model count --init m --out m --step-rows 50".split()
        rig.must("train", "--data", f"days/{day}/train", *options)
    replay = rig.start("replay", "m", 1, "--metrics-file", "run.prom")
    until(lambda: "Starting job" in replay.err, 40, "the first night", every=0.1)
    replay.send_signal(signal.SIGSTOP)
    if not CONTROL:
        rig.must("rollback", "m")
    replay.send_signal(signal.SIGCONT)
    replay.wait()
    with open(rig.path("run.prom")) as file:
        written = int(re.search(r"^nightjar_run_exit_code\S* (\d+)", file.read(), re.M)[1])
    return written != replay.code, f"replay exited {replay.code}, and the file says {written}"


main(case)
