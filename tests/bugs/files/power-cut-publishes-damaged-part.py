#!/usr/bin/python3
"""A job that a power cut stopped just before publishing makes a damaged model current, with exit 0.

While the machines are off, one bit of a part changes on the storage's disk. When they are back, the new
master trusts what the servers had read before the cut. It publishes, and with --keep 0 deletes the
good model. A local cluster that is resumed after the same cut reads its parts again, and notices.

--control: no bit changes. Needs root and etcd.
"""

import glob
import os
import signal
import threading

import rig
from rig.machines import family


def case():
    one, two = rig.nights(2)
    web, etcd = rig.Nginx(), rig.Etcd()
    proxy, folder = rig.Proxy(web.port), f"{web.files}/models/m"
    out, where = f"{proxy.url}/models/m", ["--store", etcd.url, "--keep", 0]
    agents = rig.agents(etcd.url, 3)
    rig.must(*rig.night(one, out, *where))
    old = set(glob.glob(f"{folder}/parts/*.weights"))
    publishing, off = threading.Event(), threading.Event()

    def hold(request, serve):
        if request.command == "PUT" and b'"rows_trained"' in request.body and not off.is_set():
            publishing.set()
            off.wait()
            return None
        return serve()

    proxy.hook = hold
    job = rig.start(*rig.night(two, out, *where))
    rig.until(publishing.is_set, 60, "the publication")
    pids = [pid for each in (job, *agents, *etcd.members) for pid in family(each.pid)]
    rig.signal_all(pids, signal.SIGSTOP)
    rig.signal_all(pids, signal.SIGKILL)
    for each in (job, *agents, *etcd.members):
        each.wait()
    off.set()
    if not rig.CONTROL:
        part = max(set(glob.glob(f"{folder}/parts/*.weights")) - old, key=os.path.getsize)
        was = os.stat(part)
        with open(part, "r+b") as file:
            byte = os.pread(file.fileno(), 1, was.st_size // 2)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 4]), was.st_size // 2)
        os.utime(part, ns=(was.st_atime_ns, was.st_mtime_ns))  # A disk's fault changes no time.
    etcd.start()
    for n in range(3):
        rig.agent(etcd.url, f"agent{n}")
    again = rig.run(*rig.night(two, out, *where))
    if again.code not in ((0,) if rig.CONTROL else (0, 1)):
        raise rig.CannotJudge(rig.said(again))
    scored = rig.run("eval", folder, "--data", "gen/test")
    return scored.code != 0, (
        f"the job exited {again.code}; eval exits {scored.code}: {scored.last}; "
        f"versions: {rig.versions(folder)}"
    )


rig.main(case)
