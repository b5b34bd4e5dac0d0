#!/usr/bin/python3
"""A worker that parses its own input prints the URL of its --data, which has a password. After a
later job in the same state folder, `logs` must still hide that password.

--control: the job also has a --secret, which has nothing to do with the URL.
"""

import rig

WORKER = """
import nightjar
task = nightjar.join()
while not (grant := task.await_grant(task.position.split)).no_more:
    for piece in grant.pieces:
        print("reading", piece.url, flush=True)
    end = nightjar.Position(task.position.split + 1, 0) if grant.pieces else task.position
    task.tick(0)
    task.commit(nightjar.StepSummary(begin=task.position, end=end))
task.finish()
"""


def night(*more):
    job = rig.run_worker(WORKER, "--state=s", "--workers=1", *more)
    if job.code != 0:
        raise rig.CannotJudge(rig.said(job))


def printed_line(job):
    for line in rig.must("logs", job, "--state=s").out.splitlines():
        if line.startswith("reading http"):
            return line
    raise rig.CannotJudge("logs lacks the worker's line")


def case():
    web = rig.Nginx()
    rig.numbered_rows(f"{web.files}/mon.svm", 100)
    rig.numbered_rows("tue.svm", 200)
    rig.write("job.toml", 'format = "libsvm"\n' + rig.COUNTER)
    secret = ["--secret=db=unrelated"] if rig.CONTROL else []
    night(f"--data=http://reader:sesame@127.0.0.1:{web.port}/mon.svm", "--out=mon", *secret)
    job = rig.must("logs", "--state=s").out.split()[1]  # It starts with "job ID".
    before = printed_line(job)
    night("--data=tue.svm", "--out=tue")
    after = printed_line(job)
    return "sesame" in before + after, f"logs showed '{before}', and after the next job '{after}'"


rig.main(case)
