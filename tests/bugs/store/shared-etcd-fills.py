#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""An etcd that never compacts holds one key of another program. Once Nightjar's own history nears the
quota, no job runs until someone compacts it. That takes 34 to 100 hours of training by default, so
the script lowers the quota and writes the history itself.

Kind: hang
--control: no other program has a key.
"""

import base64
import json
import urllib.request

import rig


def case():
    rig.ENV["ETCD_QUOTA_BACKEND_BYTES"] = str(130_000_000)
    etcd = rig.Etcd()

    def put(key, value):
        pair = {"key": base64.b64encode(key).decode(), "value": base64.b64encode(value).decode()}
        urllib.request.urlopen(f"http://{etcd.addresses[0]}/v3/kv/put", json.dumps(pair).encode())

    rig.agents(etcd.url, 3)
    if not rig.CONTROL:
        put(b"/other/key", b"1")
    for _ in range(75):
        put(b"/nightjar/earlier-saves", bytes(1_000_000))
    rig.write_rows("day.csv", ["click", "a"], ((row % 2, f"a{row % 7}") for row in range(200)))
    data = "--data day.csv --format csv --label click --model count".split()
    job = rig.start("train", *data, "--workers", 1, "--store", etcd.url, "--out", rig.path("m"))
    rig.until(lambda: job.code is not None or "near its quota" in job.text, 120, "an outcome")
    if job.code != 0 and "near its quota" not in job.text:
        raise rig.CannotJudge(job.last)
    return job.code != 0, job.last


rig.main(case)
