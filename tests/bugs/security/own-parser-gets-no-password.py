#!/usr/bin/python3
"""A worker that parses its own input cannot read --data from a web server that needs a password.

The command has the password in its URL, and plans the job with it. But `await_grant` gives the worker
each file's URL without it. The server answers 401, and the job fails. A `Feed` reads the same input.

--control: the server needs no password.
"""

import base64

import rig

WORKER = """
import base64, urllib.parse, urllib.request, nightjar

def fetch(url):
    parts = urllib.parse.urlsplit(url)
    login, _, host = parts.netloc.rpartition("@")
    basic = "Basic " + base64.b64encode(urllib.parse.unquote(login).encode()).decode()
    print(url, file=open("urls", "a"))
    request = urllib.request.Request(parts._replace(netloc=host).geturl(), None, {"Authorization": basic})
    return urllib.request.urlopen(request).read()

task = nightjar.join()
while not (grant := task.await_grant(task.position.split)).no_more:
    for piece in grant.pieces:
        fetch(piece.url)
    end = nightjar.Position(task.position.split + 1, 0) if grant.pieces else task.position
    task.tick(0)
    task.commit(nightjar.StepSummary(begin=task.position, end=end))
task.finish()
"""


def guard(request, serve):
    given = request.headers.get("Authorization")
    if rig.CONTROL or given == "Basic " + base64.b64encode(b"reader:sesame").decode():
        return serve()
    return 401, {"WWW-Authenticate": 'Basic realm="logs"'}, b""


def case():
    web = rig.Nginx()
    proxy = rig.Proxy(web.port)
    proxy.hook = guard
    rig.numbered_rows(f"{web.files}/rows.svm", 5000)
    rig.write("job.toml", 'format = "libsvm"\n' + rig.COUNTER)
    url = proxy.url.replace("//", "//reader:sesame@") + "/rows.svm"
    job = rig.run_worker(WORKER, "--data", url, "--workers", 1, "--out", "m")
    given = rig.last_line(open("urls").read())
    if job.code != 0 and "401" not in job.err:
        raise rig.CannotJudge(rig.said(job))
    return job.code != 0, f"the worker got {given}; exit {job.code}: {job.last}"


rig.main(case)
