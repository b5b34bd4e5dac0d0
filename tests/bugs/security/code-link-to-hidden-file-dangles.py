#!/usr/bin/python3
"""`run --code` accepts a link whose target is in the folder but has a hidden name. It sends the link
without the target, so every worker crashes with "No such file", and the job exits 1, which tells a
scheduler to retry. Every file of a mounted Kubernetes ConfigMap is such a link, into `..data`.

--control: the target's folder has a name that is not hidden.
"""

import os

import rig

inner = "data" if rig.CONTROL else "..data"
rig.write(f"code/{inner}/worker.py", "import nightjar\nnightjar.join().finish()\n")
os.symlink(f"{inner}/worker.py", "code/worker.py")
rig.write("job.toml", rig.COUNTER)
words = ["--code", "code", "--out", "m", "--workers", 1, "--servers", 2]
result = rig.run("run", "job.toml", *words, "--", "/usr/bin/python3", "worker.py")
if result.code == 0:
    rig.end(0, f"exit {result.code}")
if "can't open file" not in result.err:
    rig.give_up(rig.said(result))
rig.end(1, result.last)
