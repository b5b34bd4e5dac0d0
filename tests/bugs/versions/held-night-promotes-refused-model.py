#!/usr/bin/python3
"""Each night is `train --no-publish && promote`. Night 3 is refused by the gate. When night 2 is repeated, `train` exits 0
with no candidate, and `promote` publishes the refused model. --control: night 2 is not repeated."""

import rig
from rig import CONTROL, CannotJudge, main


def case():
    def night(day):
        options = "--format criteo --eval days/1/test --init m --out m --no-publish".split()
        code = rig.run("train", "--data", f"days/{day}/train", *options).code
        return code or rig.run("promote", "m").code

    rig.days(3, 50000)
    if night(1) or night(2):
        raise CannotJudge("a sound night failed")
    before = rig.report("m")["version"]
    # Any refusal will do.
    options = (
        "--format criteo --eval days/1/test --init m --out m --no-publish --max-loss 0.01".split()
    )
    if rig.run("train", "--data", "days/3/train", *options).code != 3:
        raise CannotJudge("the gate did not refuse night 3")
    code = 0 if CONTROL else night(2)
    now = rig.report("m")
    checks = [refusal["check"] for refusal in now["refusals"]]
    return now[
        "version"
    ] != before, f"exit {code}; version {now['version']} is current, refused by {checks}"


main(case)
