#!/usr/bin/python3
"""No command resumes a job that 0.3.0 began on input which is now refused: one value with two
backslashes, and an empty folder beside the file. The repeated command exits 2, and names an option to
change. With that change it is another job. The job's stored plan has already settled how to read.

--control: with --fresh it is a new job, which must be refused.
"""

import json
import os
import tarfile

import rig

rig.begin(400)
with tarfile.open(f"{rig.ROOT}/tests/released/0.3.0-refused.tar.xz") as archive:
    archive.extractall()
os.chdir("job")
(old_job,) = os.listdir("state/servers")
words = ["train"]
for name, value in json.load(open("case.json")).items():
    words += ["--" + name.replace("_", "-"), *(value if isinstance(value, list) else [value])]
result = rig.run(*words, *["--fresh"] * rig.CONTROL, seconds=360)
if rig.CONTROL:
    rig.end(result.code != 2, f"exit {result.code}: {result.last}")
if result.code != 0:
    rig.end(1, f"exit {result.code}: {result.last}")
resumed = rig.report("model")["model"]["job"]["id"] == old_job
rig.end(not resumed or rig.rows("model") != 6000, f"resumed: {resumed}; rows: {rig.rows('model')}")
