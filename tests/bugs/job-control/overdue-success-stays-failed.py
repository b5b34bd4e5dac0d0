#!/usr/bin/python3
"""On agents, the master's write of an S3 folder's first report.json is held up, and the job's
deadline passes. The command completes the publication, and exits 0. `jobs` must then list the job as
succeeded, and its replicas must go.

Kind: wrong report
--control: the write is let through before the deadline.
"""

import glob
import threading

import rig

OUT = "s3://bucket/m"
sent, go = threading.Event(), threading.Event()


def hold(request, serve):
    if request.command == "PUT" and request.path.endswith("/m/report.json"):
        sent.set()
        go.wait()
    return serve()


def replicas():
    return glob.glob("agent*/servers/*/*")


# Only the agents go through the proxy, so no retry of the master's can end the job well.
s3, store = rig.S3(), rig.Etcd().url
proxy = rig.Proxy(s3.listener.server_port)
proxy.hook, rig.ENV["AWS_ENDPOINT_URL"] = hold, proxy.url
rig.agents(store, 3)
rig.ENV["AWS_ENDPOINT_URL"] = s3.url

night = rig.counted(1, OUT, "--store", store, "--workers=1")
first = rig.start(*night)
rig.until(sent.is_set, 90, "the write of report.json")
first.kill()
if not replicas():
    rig.give_up("the job has no replicas where they were expected")
if rig.CONTROL:
    go.set()
rig.must(*night, "--deadline=1h" if rig.CONTROL else "--deadline=6s")
if rig.versions(OUT) != {1: "current"}:
    rig.give_up("the command exited 0 without a model")

(job,) = rig.ask("jobs", store, "--all")
faults = [] if job["state"] == "succeeded" else [f"`jobs` lists it as {job['state']}"]
if not rig.wait_for(lambda: not replicas(), 3 if faults else 30):
    discard = rig.run("cancel", job["job"], "--discard", "--store", store)
    faults.append(f"its replicas stay, and `cancel --discard` exits {discard.code}: {discard.last}")
rig.end(bool(faults), "; ".join(["the command exited 0", *faults]))
