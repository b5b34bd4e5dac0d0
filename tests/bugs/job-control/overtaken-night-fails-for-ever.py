#!/usr/bin/python3
"""Each night has a --state of its own. Night 2 is interrupted, and night 3 publishes. Night 3 is rolled back, so that
night 2 can go first. Its command then fails every time. --control: night 3 is not rolled back."""

import signal

import rig
from rig import CONTROL, CannotJudge, main


def case():
    def night(day):
        options = "--format criteo --model count --init m --out m --step-rows 20 --workers 2"
        return ["train", "--data", f"days/{day}/train", "--state", f"state{day}", *options.split()]

    rig.days(3, 50000)
    rig.must(*night(1))
    rig.apply_brake()
    second = rig.start(*night(2))
    rig.await_rows("state2")
    second.send_signal(signal.SIGINT)
    if second.wait() != 130:
        raise CannotJudge("night 2 ended before Ctrl-C")
    rig.release_brake()
    rig.must(*night(3))
    if not CONTROL:
        rig.must("rollback", "m")
    tries = [rig.run(*night(2)) for _ in range(3)]
    return tries[-1].code != 0, f"night 2 exited {[p.code for p in tries]}: {tries[-1].last}"


main(case)
