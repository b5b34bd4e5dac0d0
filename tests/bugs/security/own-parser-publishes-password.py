#!/usr/bin/python3
"""The password of --data is published in report.json, if a worker opens its piece with urllib.

A piece's URL has the login in it, which urllib takes for a port. Its error quotes "PASSWORD@HOST"
without a scheme, so nothing hides it. Here the next attempt goes on without the file.

--control: the URL has no login.
"""

import rig

PASSWORD = "tiger-lily-42"
WORKER = """
import urllib.request, nightjar
from nightjar import Position, StepSummary

task = nightjar.join()
split = task.position.split
while not task.retired:
    grant = task.await_grant(split)
    if grant.no_more:
        break
    for piece in [] if grant.pending or task.attempt > 1 else grant.pieces:
        urllib.request.urlopen(piece.url).read()
    split += not grant.pending
    task.commit(StepSummary(task.position, Position(split, 0), 0))
task.finish()
"""


def case():
    web = rig.Nginx()
    rig.spawn(["socat", "TCP-LISTEN:80,bind=127.0.0.1,fork,reuseaddr", f"TCP:127.0.0.1:{web.port}"])
    rig.until(lambda: rig.processes.listens(80), 60, "the web's usual port")
    rig.numbered_rows(f"{web.files}/night", 1000)
    rig.write("job.toml", rig.COUNTER)
    login = "" if rig.CONTROL else f"reader:{PASSWORD}@"
    options = [f"--data=http://{login}127.0.0.1/night", "--format=libsvm", "--out=m", "--workers=1"]
    job = rig.run_worker(WORKER, *options, "--servers=2", seconds=400)
    if job.code != 0:
        raise rig.CannotJudge(rig.said(job))
    places = {"the command's output": job.text, "report.json": str(rig.report("m"))}
    leaks = [name for name, text in places.items() if PASSWORD in text]
    return bool(leaks), f"the password is in {leaks}"


rig.main(case)
