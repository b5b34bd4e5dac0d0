#!/usr/bin/python3
"""A worker gets other params than the command gave, with no warning. What stands before the "@" of
a URL is cut out, and put back by scheme, host and path. So two params that differ only there both
get the last one's, and a param without a login gets another's.
`--param source=postgres://reader:a@db/ads --param sink=postgres://writer:b@db/ads` gives the worker
the writer's login twice. In Azure's `abfss://CONTAINER@ACCOUNT/PATH` that part is no login, but
names the data. There the worker reads another container, and the job exits 0.
The worker here only notes its params, and connects to nothing.

--control: each param names another host.
"""

import json

import rig

WORKER = """
import json, os, nightjar
task = nightjar.join()
with open(os.environ["WORK"] + "/seen.json", "w") as file:
    json.dump(dict(task.job.params), file)
task.finish()
"""
hosts = [f"h{n if rig.CONTROL else 0}.invalid" for n in range(5)]
given = {
    "clicks": f"abfss://clicks@{hosts[0]}/2027-01-31",
    "views": f"abfss://views@{hosts[1]}/2027-01-31",
    "source": f"postgres://reader:one@{hosts[2]}/ads",
    "sink": f"postgres://writer:two@{hosts[3]}/ads",
    "public": f"postgres://{hosts[4]}/public",
}
rig.write("job.toml", rig.COUNTER)
params = [word for name, value in given.items() for word in ("--param", f"{name}={value}")]
result = rig.run_worker(WORKER, "--out", "m", "--workers", 1, "--servers", 2, *params)
if result.code != 0:
    rig.give_up(rig.said(result))
seen = json.load(open("seen.json"))
wrong = [
    f"{name}={given[name]} came as {seen[name]}" for name in given if seen[name] != given[name]
]
rig.end(bool(wrong), "; ".join(wrong) or "the worker got each param as it was given")
