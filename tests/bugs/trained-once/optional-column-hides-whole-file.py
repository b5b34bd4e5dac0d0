#!/usr/bin/python3
"""Only some files of a series have `device` and `browser`. A whole file comes again beside new ones: with `device`
filled in, with only one of the two, or without both under a key=value folder. It must not be trained twice.

--control: it comes again as it was.
"""

import rig

BOTH = ["device", "browser"]


def write(name, first, columns):
    rows = (
        (int(n % 5 == 0), f"r{n}", *(f"{column}{n % 3}" for column in columns))
        for n in range(first, first + 2000)
    )
    rig.write_rows(name, ["click", "row", *columns], rows)


def again(out, before, after, folders=("", "", "")):
    words = ["--format=csv", "--label=click", "--model=count", f"--init={out}", f"--out={out}"]
    words.append("--id=row")
    for day, columns in enumerate([before, before if rig.CONTROL else after]):
        write(f"{out}{day}/{folders[0]}again.csv", 0, columns)
        write(f"{out}{day}/{folders[1]}rich.csv", 10_000 * (day + 1), BOTH)
        write(f"{out}{day}/{folders[2]}plain.csv", 10_000 * (day + 1) + 5000, [])
        job = (rig.run if day else rig.must)("train", f"--data={out}{day}", *words)
    return job.code


def case():
    codes = {
        "filled in": again("filled", [], ["device"]),
        "one of two": again("one", BOTH, ["device"]),
        "in a folder": again("keyed", BOTH, [], ["region=n/", "region=s/", "region=w/"]),
        "without both": again("both", BOTH, []),
    }
    return 0 in codes.values(), f"the second night exits {codes}"


rig.main(case)
