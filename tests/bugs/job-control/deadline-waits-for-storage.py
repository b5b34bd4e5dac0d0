#!/usr/bin/python3
"""S3 starts to answer 503 while a night with --deadline 10s trains on agents. The command must exit 1 at its deadline.
With --control S3 stays healthy."""

import time

import rig
from rig import CONTROL, S3, CannotJudge, last_line, main, night, until


def case():
    day, s3 = rig.nights(1, 400000)[0], S3()
    store, _, _ = rig.linked_cluster(["master,server,worker"] * 3)
    began = time.time()
    job = rig.start(
        *night(day, "s3://b/m", "--store", store, "--deadline", "10s", "--step-rows", 1)
    )
    until(lambda: '"running"' in rig.run("status", "--store", store, "--json").text, 9, "training")
    if not CONTROL:
        s3.hook = lambda request, serve: S3.error(503, "SlowDown")
    try:
        code, text = rig.finish(job, 70)
    except CannotJudge:
        code, text = None, "it still runs"
    seconds = time.time() - began
    if code == 0:
        raise CannotJudge("the night ended before its deadline")
    state = rig.run("status", "--store", store).text.splitlines()[0]
    return (
        seconds > 30,
        f"exit {code} after {seconds:.0f} s ({last_line(text)}); status says '{state}'",
    )


main(case)
