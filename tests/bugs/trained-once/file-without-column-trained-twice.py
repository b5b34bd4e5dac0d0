#!/usr/bin/python3
"""One of tonight's files is last night's export again, without one column. A model of counts trains
it twice, with no option and no note.

--control: the file has the column.
"""

import rig


def export(name, first, *more):
    rows = ([n % 2, f"r{n}", *more] for n in range(first, first + 2000))
    rig.write_rows(name, ["click", "row", *more], rows)


def case():
    export("mon/a.csv", 0, "site")
    export("tue/a.csv", 2000, "site")
    export("tue/b.csv", 0, *["site"] * rig.CONTROL)
    words = ["train", "--format=csv", "--label=click", "--model=count", "--init=m", "--out=m"]
    rig.must(*words, "--data=mon")
    job = rig.run(*words, "--data=tue")
    return job.code != 2, f"2000 of 4000 rows are repeats: exit {job.code}"


rig.main(case)
