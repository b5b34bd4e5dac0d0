#!/usr/bin/python3
"""Of three servers' machines, one is lost and another's disk fills. A fourth could run a server, but a worker
has its memory. That worker would fit elsewhere. The master never moves it, and restarts the server on
the full disk again and again, while the job stands still.

Kind: hang
--control: the second machine is lost too, instead of filling up. The worker then makes way.
"""

import time

import rig

FULL_DISK = r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite(int fd, const void *from, size_t size, off_t at) {
  char sign[700];
  sprintf(sign, "%s/full-%s", getenv("WORK"), getenv("BOX"));
  if (access(sign, F_OK) == 0) return errno = ENOSPC, -1;
  return syscall(SYS_pwrite64, fd, from, size, at);
}
"""
folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
toml.write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 4_000_000\n')  # 38 MiB a server.
roles = ["master,worker"] + ["server"] * 3 + ["server,worker"]
library = {"LD_PRELOAD": rig.preload("full.so", FULL_DISK)}
cluster = rig.Machines(folder, roles, worker, agent_env=library, boot=False)
for box in cluster.boxes:
    box.words[2:2] = ["--memory", "80MiB"] if "server" in box.role else []
    box.boot()
cluster.start("run", toml, "--workers", 2, "--servers", 3, "--agents", 5, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100) or rig.give_up("the job did not start")
status = rig.until(cluster.status, 40, "status")
if cluster.boxes[-1].ip not in [task["host"] for task in status["tasks"]]:
    rig.conclude(False, "no worker went to the machine with both roles")
lost, full = (cluster.box_at(server["host"]) for server in status["servers"][:2])
lost.crash()
rig.seconds_until_all_advance(cluster.status, 60, by=100)
full.crash() if rig.CONTROL else (folder / f"full-{full.name}").touch()
time.sleep(2)
took = rig.seconds_until_all_advance(cluster.status, 60, by=50)
status = rig.until(cluster.status, 40, "status")
rig.conclude(
    took is None,
    f"the tasks {'stood still for 60 s' if took is None else 'went on'}; "
    f"replaced: {rig.replacements(status)}; {status['explanation']!r}",
)
