#!/usr/bin/python3
"""Storage that ignores If-Match on a write lets two writers both win, so `train` must refuse it before training,
and name the cause. One mock ignores the header always, as Google Cloud Storage documents it only for reads. The
other refuses a quoted tag, as Ceph does, and ignores a bare one.

--control: both mocks keep the condition.
"""

import rig

s3 = rig.S3()


def like_google(request, serve):
    if request.command == "PUT":
        del request.headers["If-Match"]
    return serve()


def ignores_bare_tags(request, serve):
    if request.command == "PUT" and request.headers.get("If-Match", "").startswith('"'):
        return s3.error(412, "PreconditionFailed")
    return like_google(request, serve)


for hook in like_google, ignores_bare_tags:
    if not rig.CONTROL:
        s3.hook = hook
    job = rig.run(*rig.counted(0, f"s3://bucket/{hook.__name__}"))
    is_refused = job.code != 0 and "ignores If-Match" in job.last and "Starting" not in job.err
    if is_refused == rig.CONTROL:
        rig.end(1, f"{hook.__name__}: train exits {job.code}: {job.last}")
rig.end(0, "both were judged rightly")
