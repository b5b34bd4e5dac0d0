#!/usr/bin/python3
"""An S3 access key id with a colon, such as `tenant:key`, must be sent whole. Swift's and Ceph's
gateways issue such ids. The script uses a small S3 that checks the id of each request.

--control uses an id with a dash.
"""

import re

import rig
from rig.impression_logs import impressions, without

rig.begin(110)
KEY_ID = "tenant-key" if rig.CONTROL else "tenant:key"
s3, seen = rig.S3(), set()


def check_id(request, serve):
    found = re.search("Credential=([^/]*)/", request.headers.get("Authorization", ""))
    seen.add(found and found[1])
    return serve() if found and found[1] == KEY_ID else s3.error(403, "InvalidAccessKeyId")


s3.hook = check_id
rig.ENV.update(AWS_ACCESS_KEY_ID=KEY_ID, AWS_SECRET_ACCESS_KEY="made-up")
rig.write_csv("night.csv", without(impressions(4, range(24), 500), "request"))
with open("night.csv", "rb") as file:
    s3.objects["logs/night.csv"] = file.read()
job = rig.run(
    "train", "--data", "s3://bucket/logs", "--format", "csv", "--label", "click", "--out", "m"
)
rig.conclude(
    job.code != 0, f"with the id {KEY_ID}, the job exited {job.code}, and S3 saw the ids {seen}"
)
