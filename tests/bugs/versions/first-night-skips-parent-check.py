#!/usr/bin/python3
"""Two nights of `--init m --out m` overlap while m is still empty. Neither may be lost with exit 0."""

import threading

import rig
from rig import CONTROL, S3, CannotJudge, last_line, main, night, until


def case():
    zero, one, two = rig.nights(3)
    if CONTROL:  # The folder already has a model, so these are not its first nights.
        rig.must(*night(zero, "m"))
    s3, jobs, go = S3(), {}, {"one": threading.Event(), "two": threading.Event()}
    s3.objects.update(one=open(one, "rb").read(), two=open(two, "rb").read())

    def training(name):
        return name in jobs and "Starting job" in jobs[name].text

    def slow(request, serve):  # Only makes the nights last long enough to overlap.
        name = request.path.rpartition("/")[2]
        if training(name):
            go[name].wait(30)
        return serve()

    s3.hook = slow
    for name in go:
        jobs[name] = rig.start(*night("s3://bucket/" + name, "m", "--state", name))
        until(lambda: training(name), 30, "a job to start")  # noqa: B023
    go["one"].set()
    code1, text1 = rig.finish(jobs["one"])
    go["two"].set()
    code2, text2 = rig.finish(jobs["two"])
    if code1 != 0:
        raise CannotJudge(f"the first night gave exit {code1}: {last_line(text1)}")
    held = "already holds" in rig.run(*night("s3://bucket/one", "m")).text
    return code2 == 0 and not held, (
        f"night 1 exit {code1}, night 2 exit {code2}; the current model "
        f"{'holds' if held else 'does not hold'} night 1"
    )


main(case)
