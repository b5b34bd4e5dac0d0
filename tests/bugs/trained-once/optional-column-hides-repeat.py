#!/usr/bin/python3
"""One of the first night's two files has a further column. The second night has that file's rows
again without the column, and trains them twice, though no job had any `--accept`.

--control: both files of the first night have the column.
"""

import rig


def write(name, source, has_ad):
    rows = ((n % 2, f"{source}u{n}", f"a{n % 9}")[: 2 + has_ad] for n in range(5000))
    rig.write_rows(name, ["click", "user", "ad"][: 2 + has_ad], rows)


def case():
    write("mon/east.csv", "mon-east", True)
    write("mon/north.csv", "mon-north", rig.CONTROL)
    write("tue/east.csv", "tue-east", True)
    write("tue/old.csv", "mon-east", False)
    words = ["train", "--format=csv", "--label=click", "--model=count", "--init=m", "--out=m"]
    words.append("--id=user")
    rig.must(*words, "--data=mon")
    job = rig.run(*words, "--data=tue")
    times = rig.counts("m")[rig.key("user", "mon-eastu0")]
    return times != 1, f"exit {job.code}, and the model holds a repeated row {times} times"


rig.main(case)
