#!/usr/bin/python3
"""Nine jobs after a column was added, a night of over 256 MiB has half of the rows of the night before that change.
They must not be trained twice.

--control: the night is small.
"""

import rig


def night(number, columns, rows):
    rig.write_rows(f"{number}.csv", ["click", "row", "note", *columns], rows)
    words = ["--format=csv", "--label=click", "--model=count", "--ignore=note", "--workers=1"]
    return ["train", f"--data={number}.csv", *words, "--init=m", "--out=m", "--accept=columns"]


def case():
    rig.must(*night(0, [], ((n % 2, f"r{n}", "x") for n in range(5000))))
    for number in range(1, 10):
        rig.must(
            *night(number, ["site"], ((n % 2, f"n{number}r{n}", "x", "s") for n in range(100)))
        )
    note = "x" * (1 if rig.CONTROL else 56_000)
    job = rig.run(*night(10, ["site"], ((n % 2, f"r{n}", note, "s") for n in range(2500, 7500))))
    if job.code != 0 and "already holds" not in job.err:
        raise rig.CannotJudge(rig.said(job))
    return job.code == 0, f"exit {job.code}: {rig.said(job)}"


rig.main(case)
