#!/usr/bin/python3
"""`serve` splits a list's item again if the tensor is one item wide.

A Parquet list of topics has the item `Food, Drink`.
A client that pads each batch to its longest list sends the shape [rows, 1] whenever no row has two
items. The same row then gets another score than in a wider batch, with status 200.

Kind: wrong answer
Promise: I11; docs/models-and-serving.md, "All four ways below agree bit for bit"
Cause: src/serving/service/infer_request.cc, FitToShape clears list_ends if the width is 1, so a
  row's array of one item becomes the list's text.
--control: the item has no separator in it.
"""

import json
import urllib.error
import urllib.request

import numpy as np
import rig

rig.need_pyarrow()

import pyarrow  # noqa: E402
import pyarrow.parquet  # noqa: E402

ITEMS = ["Food" if rig.CONTROL else "Food, Drink", "Cars", "Travel", "Crafts", "News"]


def serve(model):
    port = rig.free_port()
    url = f"http://127.0.0.1:{port}/v2/models/{model}/infer"
    rig.start("serve", model, "--listen", f"127.0.0.1:{port}")
    rig.until(lambda: rig.processes.listens(port), 30, "the service")

    def score(**tensor):
        """The first row's score, or None if the request is refused."""
        try:
            reply = urllib.request.urlopen(url, json.dumps({"inputs": [tensor]}).encode())
        except urllib.error.HTTPError as error:
            if error.code != 400:
                raise
            return None
        return json.load(reply)["outputs"][0]["data"][0]

    return score


def case():
    rng = np.random.default_rng(1)
    lists = [[ITEMS[n] for n in rng.permutation(5)[: rng.integers(1, 3)]] for _ in range(20_000)]
    click = rig.clicks(rng, np.array([-2 + 2.5 * (ITEMS[0] in own) for own in lists]))
    pyarrow.parquet.write_table(pyarrow.table(dict(click=click, topics=lists)), "a.parquet")
    rig.must(*"train --data a.parquet --label click --out m".split())
    score, tensor = serve("m"), dict(name="topics", datatype="BYTES")
    wide = score(**tensor, shape=[2, 2], data=[[ITEMS[0], ""], ITEMS[1:3]])
    narrow = score(**tensor, shape=[2, 1], data=[ITEMS[:1], ITEMS[1:2]])
    if wide is None:
        raise rig.CannotJudge("the wide batch was refused")
    differs = narrow is not None and abs(narrow - wide) > 1e-5
    return differs, f"the row scores {wide} in a batch two items wide, and {narrow} in one of one"


rig.main(case)
