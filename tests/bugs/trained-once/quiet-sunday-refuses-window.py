#!/usr/bin/python3
"""A model is trained from nothing on the last 14 days. channel=office is empty every Sunday, as the job
says. The window that ends on the next Sunday must pass.

--control: that Sunday has rows.
"""

import rig


def case():
    for day in range(1, 16):
        for channel in ["office", "home"]:
            name = f"logs/dt=2026-03-{day:02}/channel={channel}/rows.csv"
            if channel == "office" and day % 7 == 1 and not (rig.CONTROL and day == 15):
                rig.write(name, "")
            else:
                rows = [(int(n % 5 == 0), f"{channel}{day}-{n}") for n in range(300)]
                rig.write_rows(name, ["click", "row"], rows)
    for last, run in [(14, rig.must), (15, rig.run)]:
        data = [f"--data=logs/dt=2026-03-{day:02}" for day in range(last - 13, last + 1)]
        data += ["--may-be-empty=channel=office"]
        job = run("train", *data, "--format=csv", "--label=click", "--model=count", "--out=m")
    return job.code != 0, f"exit {job.code}: {rig.last_line(job.err)}"


rig.main(case)
