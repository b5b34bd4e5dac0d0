#!/usr/bin/python3
"""A model is trained from nothing on the last 14 days. Region north was empty on two of them, and its share is not
mounted on the new day, which is another day of the week. That night must be refused.

--control: north had rows on those two days.
"""

import rig


def case():
    for day in range(1, 16):
        for region in ["north", "south"]:
            name = f"logs/dt=2026-03-{day:02}/region={region}/rows.csv"
            if region == "north" and (day == 15 or (day in (5, 10) and not rig.CONTROL)):
                rig.write(name if day == 15 else name.replace("rows.csv", "_SUCCESS"), "")
            else:
                rows = [(int(n % 5 == 0), f"{region}{day}-{n}") for n in range(300)]
                rig.write_rows(name, ["click", "row"], rows)
    for last, run in [(14, rig.must), (15, rig.run)]:
        data = [f"--data=logs/dt=2026-03-{day:02}" for day in range(last - 13, last + 1)]
        job = run("train", *data, "--format=csv", "--label=click", "--model=count", "--out=m")
    return "empty-folder" not in job.err, f"exit {job.code}: {rig.last_line(job.err)}"


rig.main(case)
