#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""STALL. One sync of a save point's manifest hangs, as on a network file system. Storage then works, but that master
never makes another save point, never begins a resize, and status gives no reason for either.

docs/reference/save-points.md says that if storage is slow or away, the job tries again within about a minute, and that
status says why the last try failed. A lost shard would cost all training since.

The cause is in Cuts::Review (src/core/master/safety/cuts.cc), which returns without a deadline while a manifest is
being written, and in MasterShell::WriteManifest (src/cli/roles/master_shell.cc), whose one lane stays blocked. A cure
is a deadline after which the cut is dropped and the master is replaced, as when publishing hangs.

--control: no sync hangs. Needs root and etcd.
"""

import rig

folder = rig.begin(200)
toml, worker = rig.ticking_job(folder)
roles = ["master,worker"] * 2 + ["server"] * 3
cluster = rig.Machines(folder, roles, worker, agent_env=rig.faulty_storage())
options = [
    "--workers",
    1,
    "--servers",
    3,
    "--agents",
    5,
    "--give-up-after",
    "60s",
    "--save-every",
    "2s",
]
cluster.start("run", toml, *options, "--out", folder / "model")


def newest():
    return ((cluster.status() or {}).get("save_point") or {}).get("number", 0)


rig.until(newest, 40, "a save point", 0.2)
if not rig.CONTROL:
    rig.write("hang-sync.master.0", "manifest 0")
    rig.until((folder / "hang-sync.master.0.taken").exists, 30, "the next manifest")
last = rig.until(newest, 10, "the status")
goes_on = rig.wait_for(lambda: newest() > last, 80, 1)
now = rig.until(cluster.status, 10, "the status")
rig.conclude(
    not goes_on and not now["save_point_failure"],
    f"the newest save point is {now['save_point']['age_seconds']:.0f} s old, with --save-every 2s; "
    f"the reason is {now['save_point_failure']!r}",
)
