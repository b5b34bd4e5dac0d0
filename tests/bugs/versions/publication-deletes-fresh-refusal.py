#!/usr/bin/python3
"""A job is refused while a later job's swap of report.json is under way. With --keep 5 its version must stay."""

import threading

import rig
from rig import CONTROL, S3, CannotJudge, last_line, main, night, until

rig.allow_commands(120)


def case():
    zero, one, two = rig.nights(3)
    s3, out, jobs = S3(), "s3://bucket/m", []
    rig.must(*night(zero, out, "--keep", 5))
    s3.objects["one"] = open(one, "rb").read()
    reading, swapping, go, refused = (threading.Event() for _ in range(4))

    def slow(request, serve):
        if request.path.endswith("/one") and "Starting job" in jobs[0].text:
            reading.set()
            go.wait(30)
        if request.command == "PUT" and request.path.endswith("/m/report.json") and not CONTROL:
            swapping.set()
            refused.wait(30)
        return serve()

    s3.hook = slow
    jobs.append(
        rig.start(
            *night(
                "s3://bucket/one",
                out,
                "--state",
                "a",
                "--eval",
                rig.path("gen/test"),
                "--max-loss",
                0.1,
            )
        )
    )
    until(reading.is_set, 30, "the first job to start")
    if CONTROL:  # The refusal comes first.
        go.set()
        rig.finish(jobs[0])
    later = rig.start(*night(two, out, "--state", "b"))
    until(lambda: swapping.is_set() or later.poll() is not None, 30, "the later job's swap")
    go.set()
    code, text = rig.finish(jobs[0])
    refused.set()
    if (code, rig.finish(later)[0]) != (3, 0):
        raise CannotJudge(f"exit {code}: {last_line(text)}")
    states = rig.versions(out)
    return (
        "refused" not in states.values(),
        f"the refused job said: {last_line(text)}; versions are now {states}",
    )


main(case)
