#!/usr/bin/python3
"""A job has a sound save point. Storage loses a part of a resize's save point, so that resize is
undone. The operator tries once more, with the same result. Then the job loses a shard, and must go
on from a sound save point.
--control: only one resize is tried.
"""

import glob
import json
import os

import rig
from rig import chains

rig.begin(240)
rig.apply_brake()
storage, loses = rig.S3(), []


def lose_a_part(request, serve):
    if loses and request.command == "PUT" and request.path.endswith(".manifest"):
        name = request.path.removeprefix("/bucket/").removesuffix(".manifest")
        storage.objects.pop(name + "-shard1-part.snapshot", None)
    return serve()


storage.hook = lose_a_part
night = ["train", *chains.write_night(300_000), "--workers", 2, "--servers", 3, "--step-rows", 20]
night += ["--save-every", "15s", "--out", "s3://bucket/model", "--state", "state"]
command = rig.start(*night)


def save_point():
    return rig.until(
        lambda: rig.status("--state", "state").get("save_point"), 60, "a save point", 0.2
    )


sound = save_point()
loses.append(True)
for _ in range(1 if rig.CONTROL else 2):
    rig.must("resize", "--state", "state", "--servers", 6, code=1)
    shown = save_point()
chains.power_off(command)
loses.clear()
for file in glob.glob("state/servers/*/*/shard-1.*"):
    os.remove(file)

command = rig.start(*night)
rig.until(lambda: rig.status("--state", "state").get("continues"), 90, "a continuation", 0.2)
rig.release_brake()
if command.wait(120) != 0:
    rig.give_up(command.last)
report = json.loads(storage.objects["model/report.json"])
base = report["continuations"][-1]["save_point"]
rig.conclude(
    base is None,
    f"save point {sound['number']} had {sound['rows']} rows, and status last named number "
    f"{shown['number']}. The job went on from {base['number'] if base else 'the beginning'}",
)
