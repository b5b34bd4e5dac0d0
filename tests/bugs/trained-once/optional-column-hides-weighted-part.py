#!/usr/bin/python3
"""As optional-column-hides-partial-repeat.py, but with --weight.

--control: both files of the first night have the column.
"""

import rig


def write(name, source, has_ad, count=5000):
    rows = ((n % 2, 1, f"{source}u{n}", f"a{n % 9}")[: 3 + has_ad] for n in range(count))
    rig.write_rows(name, ["click", "n", "user", "ad"][: 3 + has_ad], rows)


def case():
    write("mon/east.csv", "mon-east", True)
    write("mon/north.csv", "mon-north", rig.CONTROL)
    write("tue/east.csv", "tue-east", True)
    write("tue/old.csv", "mon-east", False, count=2500)
    words = ["train", "--format=csv", "--label=click", "--model=count", "--init=m", "--out=m"]
    words.append("--id=user")
    words.append("--weight=n")
    rig.must(*words, "--data=mon")
    job = rig.run(*words, "--data=tue")
    return job.code == 0, f"exit {job.code}: {rig.last_line(job.err)}"


rig.main(case)
