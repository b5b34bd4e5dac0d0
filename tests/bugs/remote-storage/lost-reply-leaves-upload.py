#!/usr/bin/python3
"""The reply to the start of a multipart upload is lost in night 1. The next publication must remove that upload.
--control loses no reply."""

import rig
from rig import CONTROL, S3, CannotJudge, last_line, main

WORKER = """
import nightjar, numpy as np
task = nightjar.join()
if task.step == 0:
    task.push(task.route(0, np.arange(100000)), np.ones((100000, 100), np.float32))
    task.commit()
task.finish()
"""


def case():
    s3, lost = S3(), set()

    def hook(request, serve):
        reply = serve()
        if (
            CONTROL
            or lost
            or request.command != "POST"
            or "attempt" not in request.path
            or "uploads" not in request.path
        ):
            return reply
        lost.add(request.path)

    s3.hook, left = hook, []
    for _ in range(4):
        code, text = rig.finish(
            rig.start_worker(
                '[[matrix]]\nname = "n"\nsize = 100000\nwidth = 100\n',
                WORKER,
                "--out",
                "s3://b/m",
                "--workers",
                1,
                "--servers",
                2,
            )
        )
        if code != 0:
            raise CannotJudge(last_line(text))
        left.append(len(s3.uploads))
    return left[1] > 0, f"unfinished uploads after each of four publications: {left}"


main(case)
