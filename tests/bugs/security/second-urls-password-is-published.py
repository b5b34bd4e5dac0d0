#!/usr/bin/python3
"""A URL's password is written in the clear to report.json, which goes to every scorer:
- if it is not in the first URL of a word, as in `-- sh -c 'fetch URL && ...'` under --code, or in
  `--param mirrors=URL,URL`. Only the first URL of a word loses its login, and nothing is refused.
  The password is then in etcd too;
- if a worker crashes once with a param's URL in its traceback, as a failed subprocess.run does.
  Nightjar has given it that password, and knows it. `status` shows it too.
The URLs here are only text, and nothing connects to them.

--control: each word has one URL, and the traceback has none.
"""

import rig

WORKER = """
import subprocess, nightjar
task = nightjar.join()
if task.attempt == 1:
    subprocess.run(["false", task.job.params["%s"]], check=True)
task.finish()
"""
PASSWORDS = ["CommandPw", "ParamPw", "TracebackPw"]

rig.begin(170)
etcd = rig.Etcd()
rig.agents(etcd.url, 3, "--allow-code")
rig.write("code/worker.py", WORKER % ("day" if rig.CONTROL else "source"))
rig.write("job.toml", rig.COUNTER)


def run(several):
    first = "https://a.invalid/words," if several else ""
    params = ["day=1", "source=https://me:TracebackPw@b.invalid/x"]
    params.append(f"mirrors={first}https://me:ParamPw@c.invalid/words")
    words = ["--store", etcd.url, "--code", "code", "--out", "m", "--workers", 1]
    words += [word for param in params for word in ("--param", param)]
    program = ["/usr/bin/python3", "worker.py", f"--from={first}https://me:CommandPw@d.invalid/x"]
    return rig.run("run", "job.toml", *words, "--", *program)


result = run(several=not rig.CONTROL)
if result.code == 2:  # Refusing such words is sound.
    result = run(several=False)
if result.code != 0:
    rig.give_up(rig.said(result))
places = {
    "report.json": open("m/report.json").read(),
    "etcd": rig.must(
        "--endpoints", etcd.addresses[0], "get", "--prefix", "", program="etcdctl"
    ).out,
    "status": rig.run("status", "--json", "--store", etcd.url).out,
}
leaks = [f"{word} in {place}" for word in PASSWORDS for place in places if word in places[place]]
rig.end(bool(leaks), ", ".join(leaks) or "no password shows")
