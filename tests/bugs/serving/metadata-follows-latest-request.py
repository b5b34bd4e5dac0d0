#!/usr/bin/python3
"""Version 2 has a new column, and `serve` holds both versions for two kinds of caller. By the protocol,
the metadata's `versions` are those that may be asked for, and versions/N/ready says whether N can score.
Here both describe only whichever version the latest request, from anyone, happened to get. After one
old caller's request, version 2 is "not being served" and the metadata lacks the new column, so a client
that builds its requests from the metadata leaves that column out. And a request that has every column
gets 404 from versions/1/infer, which the metadata has just listed.

Kind: false refusal, wrong metadata
Outside: github.com/kserve/open-inference-protocol, specification/protocol/inference_rest.md.
Cause: ServedModel::Find uses LiveModel::current(), which follows the latest call. ServedModel::Predict
  chooses by columns first, and only then compares the version (src/serving/service/served_model.cc).
--control: no caller lacks the new column.
"""

import json
import random
import urllib.error
import urllib.request

import rig

rig.begin(120)
port = rig.free_port()


def train(night, names):
    draw = random.Random(night)
    sites = [draw.randrange(20) for _ in range(30_000)]
    rows = (
        [int(draw.random() < 0.03 + s / 100), f"s{s}", f"a{draw.randrange(9)}"][: 1 + len(names)]
        for s in sites
    )
    rig.write_rows(f"{night}.csv", ["click", *names], rows)
    rig.must(
        "train",
        "--data",
        f"{night}.csv",
        "--format",
        "csv",
        "--label",
        "click",
        "--init",
        "m",
        "--out",
        "m",
    )


def ask(path, **row):
    inputs = [{"name": k, "datatype": "BYTES", "shape": [1], "data": [v]} for k, v in row.items()]
    body = json.dumps({"inputs": inputs}).encode() if row else None
    try:
        return 200, json.load(
            urllib.request.urlopen(f"http://127.0.0.1:{port}/v2/models/m{path}", body)
        )
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


whole = {"site": "s1", "ad": "a1"}
train(1, ["site"])
server = rig.start("serve", "m", "--listen", f"127.0.0.1:{port}")
rig.until(lambda: "Serving" in server.err, 20, "the server")
ask("/infer", **whole)
train(2, ["site", "ad"])
rig.until(lambda: ask("/infer", **whole)[1].get("model_version") == "2", 20, "version 2", 0.1)
if not rig.CONTROL and ask("/infer", site="s1")[1].get("model_version") != "1":
    rig.give_up("version 1 was not kept")

faults = []
metadata, ready = ask("")[1], ask("/versions/2/ready")[0]
for version in metadata["versions"]:
    if (code := ask(f"/versions/{version}/infer", **whole)[0]) != 200:
        faults.append(f"the metadata lists version {version}, whose infer gives {code}")
if ask("/versions/2/infer", **whole)[0] == 200 and (
    ready != 200 or "2" not in metadata["versions"]
):
    inputs = [tensor["name"] for tensor in metadata["inputs"]]
    faults.append(
        f"version 2 scores, but its ready gave {ready}, and the metadata {metadata['versions']} with {inputs}"
    )
rig.end(bool(faults), "; ".join(faults) or "metadata, ready and infer agree")
