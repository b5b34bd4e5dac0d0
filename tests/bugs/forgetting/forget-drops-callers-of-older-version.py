#!/usr/bin/python3
"""After `forget`, `serve` answers 400 to all callers that it had kept an older version for.

Kind: FALSE REFUSAL.

Version 2 of a model has gained a column. One service sends it already, and another does not yet, so
`serve` keeps version 1 for that one. Both get answers. An operator then forgets one user. From then
on every request of the second service is refused with "the column slot is missing". A revised
version 1, without that user, lies in the folder, but `serve` does not load it, and a restart does
not bring it back. Its log shows no fault, and nightjar_serve_behind is 0.

Promise: docs/reference/serving.md says that `serve` keeps one older version for the calls that lack
a new column. docs/reference/forgetting.md says that scorers take up the revised version as they do a
new one, and a new one does not end that service. The one exception that it names keeps its version.

--control: a third night is published in place of `forget`.
"""

import json
import time
import urllib.error
import urllib.request

import numpy as np
import rig

rig.begin(110)
rng = np.random.default_rng(0)
of_user = rng.normal(0, 0.5, 200)


def train(night, has_slot):
    users, slots = rng.integers(0, 200, 20_000), rng.integers(0, 4, 20_000)
    columns = {"user": rig.named("u", users), "ad": rig.named("a", rng.integers(0, 500, 20_000))}
    columns |= {"slot": rig.named("p", slots)} if has_slot else {}
    rig.write_csv(f"{night}.csv", columns | {"click": rig.clicks(rng, of_user[users] - 2)})
    options = "--format csv --label click --init m --out m --accept columns".split()
    rig.must("train", *options, "--data", f"{night}.csv")


def ask(row):
    """The version that answered, or the status and the error."""
    inputs = [dict(name=name, datatype="BYTES", shape=[1], data=[row[name]]) for name in row]
    try:
        url = f"http://127.0.0.1:{port}/v2/models/m/infer"
        with urllib.request.urlopen(url, json.dumps({"inputs": inputs}).encode(), 10) as reply:
            return json.load(reply)["model_version"]
    except urllib.error.HTTPError as error:
        return f"{error.code} {error.read().decode()}"


def ask_both(seconds):
    answers, stop = [], rig.clock() + seconds
    while rig.clock() < stop:
        answers.append((ask(NEW), ask(OLD)))
        time.sleep(0.05)
    return answers


OLD = {"user": "u1", "ad": "a1"}
NEW = OLD | {"slot": "p1"}
train(1, has_slot=False)
port = rig.free_port()
server = rig.start("serve", "m", "--listen", f"127.0.0.1:{port}")
rig.until(lambda: "Serving version" in server.err, 20, "serve")
train(2, has_slot=True)
rig.until(lambda: ask(NEW) == "2", 20, "version 2")
if set(ask_both(2)) != {("2", "1")}:
    rig.give_up("the two callers were not served by versions 2 and 1")

if rig.CONTROL:
    train(3, has_slot=True)
else:
    rig.write("deleted.txt", "u7\n")
    rig.must("forget", "m", "--column", "user", "--values", "deleted.txt")
ask_both(4)
answers = [old for _, old in ask_both(4)]
failed = [answer for answer in answers if not answer.isdigit()]
rig.conclude(
    failed,
    f"{len(failed)} of the older caller's {len(answers)} requests failed. The last got: {answers[-1]}",
)
