#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""FALSE REFUSAL. An S3 access key id with a colon, such as `tenant:key`, is cut at the colon.

Swift's and Ceph's S3 gateways issue such ids, and Signature Version 4 allows them. Nightjar sends
`tenant` as the id and signs with `key:SECRET`, so every request gets 403 InvalidAccessKeyId and the
job exits 1. pyarrow reads the same bucket of a SeaweedFS with those keys, while Nightjar cannot.
The script uses a small S3 that checks the id of each request.

It breaks I1 and X7: input is read from S3, with the credentials of the environment.

The cause is that AwsCredentials in src/io/blob/aws_credentials.h joins the id and the secret into
"ID:SECRET", which SignForS3 in src/io/blob/aws_signature.cc splits at its first colon. That form
was libcurl's, which no longer signs the requests.

I would keep the id and the secret apart.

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
