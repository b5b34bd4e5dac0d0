#!/usr/bin/python3
"""`train` is killed while it tries out --out. The next publication is to remove what it left."""

import time

import rig
from rig import CONTROL, S3, main, night


def case():
    one, two = rig.nights(2, 5000)
    s3, out, jobs = S3(), "s3://bucket/m", []

    def kill_after_first_write(request, serve):
        reply = serve()
        if request.command == "PUT" and not CONTROL:
            jobs[0].kill()
            time.sleep(0.3)
        return reply

    s3.hook = kill_after_first_write
    jobs.append(rig.start(*night(one, out)))
    rig.finish(jobs[0])
    s3.hook = lambda request, serve: serve()
    rig.must(*night(one, out))
    rig.must(*night(two, out))
    left = [key for key in s3.objects if "/." in key]
    return left, f"left after two publications: {left}"


main(case)
