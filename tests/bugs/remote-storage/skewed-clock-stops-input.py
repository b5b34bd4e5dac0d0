#!/usr/bin/python3
"""As the workers start, their clock is an hour behind S3's, which refuses every request and gives its
own time. They went on signing with theirs, so the job waited without end.

Kind: hang
--control: the clocks differ by a minute, which S3 allows.
"""

import calendar
import email.utils
import glob
import time

import rig

SKEW = 60 if rig.CONTROL else 3600
s3, refused, served = rig.S3(), [], []


def check_time(request, serve):
    if not glob.glob("state/**/worker-*.log", recursive=True):
        return serve()
    now = time.time() + SKEW
    signed = calendar.timegm(time.strptime(request.headers["X-Amz-Date"], "%Y%m%dT%H%M%SZ"))
    is_skewed = abs(now - signed) > 15 * 60
    (refused if is_skewed else served).append(request.path)
    status, headers, body = s3.error(403, "RequestTimeTooSkewed") if is_skewed else serve()
    return status, headers | {"Date": email.utils.formatdate(now, usegmt=True)}, body


s3.hook = check_time
s3.objects["a.csv"] = ("click,row\n" + "".join(f"{n % 2},r{n}\n" for n in range(1000))).encode()
options = "--format csv --label click --model count --workers 1 --state state --out m".split()
job = rig.start("train", "--data", "s3://logs/a.csv", *options)
rig.until(lambda: refused or served, 60, "a worker's request")
rig.wait_for(lambda: served or job.code is not None, 15)
is_told = job.code is not None and "RequestTimeTooSkewed" in job.err
rig.conclude(not served and not is_told, f"{len(refused)} requests refused, {len(served)} served")
