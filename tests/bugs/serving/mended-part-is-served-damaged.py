#!/usr/bin/python3
"""`serve` refuses a new version, since one part arrived damaged. The operator copies the part again with
`cp -p`, while `serve` is in one of its further tries. It must then give that version's scores. A large
model's try takes seconds; here the open of another part is held, as by a slow disk.
With --control, the part is mended by a rename, as `rsync` does it."""

import fcntl
import json
import os
import shutil
import signal
import urllib.request

import numpy as np
from rig import CONTROL, end, free_port, predict, start, train_hour, until, weights_files

USERS = range(3000)
COLUMNS = {"user": [f"u{user}" for user in USERS], "site": [f"s{user % 7}" for user in USERS]}
PORT = free_port()


def ask():
    inputs = [
        {"name": name, "datatype": "BYTES", "shape": [len(USERS)], "data": values}
        for name, values in COLUMNS.items()
    ]
    url = f"http://127.0.0.1:{PORT}/v2/models/copy/infer"
    with urllib.request.urlopen(url, json.dumps({"inputs": inputs}).encode(), 60) as reply:
        answer = json.load(reply)
    return answer["model_version"], np.array(answer["outputs"][0]["data"])


def take_write_lease(file):
    try:
        return fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0
    except BlockingIOError:
        return False


train_hour("model", 0, "--servers", 3)
shutil.copytree("model", "copy")
server = start("serve", "copy", "--listen", f"127.0.0.1:{PORT}")
until(lambda: "Serving" in server.err, 60, "the service")
second = train_hour("model", 1, "--servers", 3, "--no-delta")
shutil.copytree("model/parts", "copy/parts", dirs_exist_ok=True)
first, _, last = weights_files("copy", second)
sound = first.read_bytes()
rows_end = len(sound) - int(second["model"]["parts"][0]["layout"]["directory_bytes"])
first.write_bytes(sound[: rows_end - 4096] + bytes(4096) + sound[rows_end:])
original = weights_files("model", second)[0]
shutil.copystat(original, first)
os.replace(shutil.copy("model/report.json", "report.json"), "copy/report.json")
until(lambda: "is damaged" in server.err, 60, "the refusal")

signal.signal(signal.SIGIO, signal.SIG_IGN)
with open(last) as held:
    until(lambda: take_write_lease(held), 60, "a pause between two tries")
    until(lambda: fcntl.fcntl(held, fcntl.F_GETLEASE) != fcntl.F_WRLCK, 300, "the next try")
    if CONTROL:
        os.replace(shutil.copy2(original, "part"), first)
    else:
        shutil.copy2(original, first)
until(lambda: ask()[0] == "2", 300, "the new version", every=0.2)
errors = abs(ask()[1] - predict("model", "hour0.csv")[: len(USERS)])
wrong = (errors > 1e-5).sum()
end(wrong > 0, f"{wrong} of {len(USERS)} scores differ from predict's, by up to {errors.max():.2g}")
