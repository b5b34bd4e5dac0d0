#!/usr/bin/python3
"""Ceph's gateway and DigitalOcean Spaces, by their users' reports, compare a PUT's If-Match with the bare ETag, so
the quoted one that their HEAD returns always gets 412. Two jobs and a rollback must work on a mock that does so.

Kind: false refusal
--control: the server takes both spellings.
"""

import rig

rig.begin(120)
s3 = rig.S3()


def like_ceph(request, serve):
    tag = request.headers.get("If-Match", "")
    if request.command == "PUT" and tag:
        if tag.startswith('"') and not rig.CONTROL:
            return s3.error(412, "PreconditionFailed")
        request.headers.replace_header("If-Match", '"' + tag.strip('"') + '"')
    return serve()


s3.hook = like_ceph
OUT = "s3://bucket/m"
for words in rig.counted(0, OUT), rig.counted(1, OUT), ["rollback", OUT]:
    if (result := rig.run(*words)).code != 0:
        rig.end(1, f"{words[0]} exits {result.code}: {result.last}")
rig.end(rig.rows(OUT) != 1000, f"the versions are {rig.versions(OUT)}")
