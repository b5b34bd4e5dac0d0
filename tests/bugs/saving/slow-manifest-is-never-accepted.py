#!/usr/bin/python3
"""Storage works, but takes 33 s for every manifest, which is longer than the master first waits. The job
must get a save point all the same.

--control: storage is quick. Needs root and etcd.
"""

import time

import rig
from rig import chains

folder = rig.begin(200)
storage, store = rig.S3(), rig.Etcd().url
toml, worker = rig.ticking_job(folder)


def slowly(request, serve):
    if request.command == "PUT" and ".manifest" in request.path and not rig.CONTROL:
        time.sleep(33)
    return serve()


storage.hook = slowly
rig.agents(store, 3, "--", *worker)
options = ["--workers", 1, "--servers", 3, "--give-up-after", "60s", "--save-every", "1s"]
rig.start("run", toml, *options, "--agents", 3, "--store", store, "--out", "s3://bucket/model")
saved = rig.wait_for(lambda: chains.status(store).get("save_point"), 120, 2)
rig.conclude(
    not saved, f"the last try's failure is {chains.status(store).get('save_point_failure')!r}"
)
