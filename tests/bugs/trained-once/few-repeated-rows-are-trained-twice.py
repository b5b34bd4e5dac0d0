#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""WRONG ANSWER. Two rows of a large night come again in the next, and are trained twice although the
series has --id. A night keeps only a sample of its ids, which has neither.

--control: a hundredth of the night comes again, which is refused.
"""

import rig

ROWS = 400_000
WORDS = ["--format=csv", "--label=click", "--model=count", "--id=row", "--ignore=row"]


def night(name, ids):
    rig.write_rows(name, ["click", "site", "row"], ((n % 2, f"s{n % 97}", f"r{n}") for n in ids))
    return rig.run("train", "--data", name, *WORDS, "--init=m", "--out=m").code


def case():
    night("mon.csv", range(ROWS)) == 0 or rig.give_up("the first night was not trained")
    again = ROWS // 100 if rig.CONTROL else 2
    code = night("tue.csv", range(ROWS - again, 2 * ROWS))
    return code == 0, f"a night with {again} of the last one's rows exited {code}"


rig.main(case)
