#!/usr/bin/python3
"""Jobs that are submitted together for one --out, on storage 60 ms away, must all get started."""

import time

import rig
from rig import CONTROL, CannotJudge, Nginx, Proxy, last_line, main, night

JOBS = 12


def case():
    days = rig.nights(2, 2000)
    proxy = Proxy(Nginx().port)
    out = proxy.url + "/models/m"
    rig.must(*night(days[0], out))

    def far_away(request, serve):
        time.sleep(0.03)
        reply = serve()
        time.sleep(0.03)
        return reply

    proxy.hook = far_away
    jobs = []
    for n in range(JOBS):
        more = ["--no-publish", "--state", f"s{n}", "--workers", 1, "--servers", 2]
        target = out + f"-{n}" if CONTROL else out
        words = [
            "--data",
            days[1],
            "--init",
            out,
            "--out",
            target,
            "--learning-rate",
            (10 + n) / 500,
        ]
        jobs.append(rig.start("train", "--format", "criteo", *words, *more))
    end = time.time() + 50
    while time.time() < end:
        for job in jobs:
            if job.poll() not in (None, 0):
                if "probe" not in job.text:
                    raise CannotJudge(last_line(job.text))
                return True, f"exit {job.returncode}: {last_line(job.text)}"
        if all("Starting job" in job.text for job in jobs):
            return False, f"all {JOBS} jobs started"
        time.sleep(0.2)
    return (
        True,
        f"{sum('Starting job' not in job.text for job in jobs)} jobs had not started in 50 s",
    )


main(case)
