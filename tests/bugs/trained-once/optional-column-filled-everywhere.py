#!/usr/bin/python3
"""One of the first night's two files lacks a column. On the second night every file has it, and one of them is that
file again, with the column filled in. It must not be trained twice.

--control: it comes again as it was.
"""

import rig


def write(name, source, has_ad):
    rows = ((n % 2, f"{source}u{n}", f"a{n % 9}")[: 2 + has_ad] for n in range(2000))
    rig.write_rows(name, ["click", "user", "ad"][: 2 + has_ad], rows)


def case():
    write("mon/east.csv", "mon-east", True)
    write("mon/north.csv", "mon-north", False)
    write("tue/old.csv", "mon-north", not rig.CONTROL)
    write("tue/north.csv", "tue-north", True)
    words = ["train", "--format=csv", "--label=click", "--model=count", "--init=m", "--out=m"]
    words.append("--id=user")
    rig.must(*words, "--data=mon")
    job = rig.run(*words, "--data=tue")
    return job.code == 0, f"exit {job.code}: {rig.last_line(job.err)}"


rig.main(case)
