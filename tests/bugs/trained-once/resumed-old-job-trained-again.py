#!/usr/bin/python3
"""A warm start that 0.1.0 began is resumed and published by this release. The same command is then
repeated, as a scheduler may. It may be refused, since that release recorded no rows, but must
not train the night again. The control takes the job of 0.2.0."""

import json
import shutil
import tarfile

from rig import CONTROL, ROOT, end, must, report, run

with tarfile.open(f"{ROOT}/tests/released/{'0.2.0' if CONTROL else '0.1.0'}.tar.xz") as archive:
    for entry in archive.getmembers():
        if entry.name.startswith("jobs/lr/"):
            entry.name = entry.name.removeprefix("jobs/lr/")
            archive.extract(entry)
with open("case.json") as file:
    train = ["train"] + [f"--{k.replace('_', '-')}={v}" for k, v in json.load(file).items()]
if "Resuming" not in must(*train).text:
    end(2, "could not judge: the job was not resumed")
shutil.rmtree("state")  # As success does with a default state folder. The archive names its own.
first = report("model")["version"]
again = run(*train)
now = report("model")["version"]
end(
    int(again.returncode not in (0, 2) or now != first),
    f"the resume published version {first}; the repeat exited {again.returncode} with version {now}",
)
