#!/usr/bin/python3
"""A second `export` into a folder leaves tables of the first beside the new model.json.

An `fm` model is exported, and later the `lr` model that has replaced it.
The command exits 0 without a word. Whatever loads the folder's *.parquet then mixes two models,
although model.json, which is written last, vouches for the folder. Only each file's metadata tells.

Kind: wrong answer, for readers that list the folder
Promise: docs/reference/export.md, "Each matrix of any model becomes NAME.parquet"
Cause: src/serving/export/tables.cc, ExportVersion removes the old model.json, but not its tables.
--control: both models have the same matrices.
"""

import json
import os

import numpy as np
import rig

FIRST = "--model fm"
SECOND = FIRST if rig.CONTROL else "--model lr"


def case():
    rng = np.random.default_rng(1)
    for name, options in (("first", FIRST), ("second", SECOND)):
        site, ad = rng.integers(0, 30, (2, 10_000))
        click = rig.clicks(rng, site % 2 * 2.0 - 2)
        rig.write_csv("a.csv", dict(click=click, site=rig.named("s", site), ad=rig.named("a", ad)))
        rig.must(*f"train --data a.csv --format csv --label click --out {name} {options}".split())
        export = rig.run("export", name, "--format=parquet", "--out=tables")
    if export.code == 2:
        return rig.CONTROL, f"refused: {export.last}"
    with open("tables/model.json") as file:
        own = {m["name"] + ".parquet" for m in json.load(file)["model"]["job"]["matrices"]}
    stale = sorted(set(os.listdir("tables")) - own - {"model.json"})
    return bool(stale), f"exit {export.code}; tables of the first model that remain: {stale}"


rig.main(case)
