#!/usr/bin/python3
"""A worker prints its --secret, in two writes, and crashes. The job is resumed with a new secret. The old one must be
in no file of the state folder, and `logs`, which no longer knows it, must not show it. The rest of the output must be
whole, although it is far more than a pipe holds.

--control: the worker prints something else.
"""

import pathlib

import rig

WORKER = f"""
import os, time, nightjar
task = nightjar.join()
secret = task.job.params["db"]
text = "***" if {rig.CONTROL} else secret
print("filler " * 50_000)
os.write(1, b"connecting with " + text[:2].encode())
time.sleep(0.2)
os.write(1, text[2:].encode() + b".")
if "expired" in secret:
    raise ValueError(text)
task.finish()
"""


def case():
    rig.write("job.toml", rig.COUNTER)
    said = ""
    for secret, code in ("sesame-expired", 1), ("sesame-new", 0):
        job = rig.run_worker(WORKER, "--out=m", "--state=s", "--workers=1", f"--secret=db={secret}")
        if job.code != code:
            rig.give_up(rig.said(job))
        said += job.err
    places = {"the command": said, "logs": rig.must("logs", "--state=s").out}
    for file in filter(pathlib.Path.is_file, pathlib.Path("s").rglob("*")):
        places[str(file)] = file.read_text(errors="replace")
    if leaks := [place for place, text in places.items() if "sesame" in text]:
        return True, f"the secret is in {leaks}"
    logs = [text for place, text in places.items() if "/worker-" in place]
    whole = "filler " * 50_000 + "\nconnecting with ***."
    is_whole = logs and all(whole in log for log in logs) and "ValueError: ***" in said
    return not is_whole, f"{len(logs)} logs of workers, whole: {is_whole}"


rig.main(case)
