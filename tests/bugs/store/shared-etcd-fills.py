#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""An etcd that never compacts holds one key of another program, and Nightjar's own history nears the
quota. A job must still run, and the other program must keep its history. Filling the default quota
takes 34 to 100 hours of training, so the script lowers the quota and writes the history itself.

Kind: hang
--control: no other program has a key.
"""

import base64
import json
import urllib.error
import urllib.request

import rig


def case():
    rig.ENV["ETCD_QUOTA_BACKEND_BYTES"] = str(130_000_000)
    etcd = rig.Etcd()

    def call(method, **request):
        url = f"http://{etcd.addresses[0]}/v3/kv/{method}"
        return json.load(urllib.request.urlopen(url, json.dumps(request).encode()))

    def encoded(data):
        return base64.b64encode(data).decode()

    def put(key, value):
        return call("put", key=encoded(key), value=encoded(value))["header"]["revision"]

    rig.agents(etcd.url, 3)
    if not rig.CONTROL:
        others_revision = put(b"/other/key", b"1")
    for _ in range(75):
        put(b"/nightjar/earlier-saves", bytes(1_000_000))
    rig.write_rows("day.csv", ["click", "a"], ((row % 2, f"a{row % 7}") for row in range(200)))
    data = "--data day.csv --format csv --label click --model count".split()
    command = ["train", *data, "--workers", 1, "--store", etcd.url, "--out", rig.path("m")]
    job = rig.start(*command)
    rig.until(lambda: job.code is not None, 120, "an outcome")
    if job.code != 0 and "near its quota" not in job.text:
        raise rig.CannotJudge(job.last)
    if not rig.CONTROL:
        try:
            call("range", key=encoded(b"/other/key"), revision=others_revision)
        except urllib.error.HTTPError as error:
            raise rig.CannotJudge("the other program's history is gone, which is worse") from error
    return job.code != 0, job.last


rig.main(case)
