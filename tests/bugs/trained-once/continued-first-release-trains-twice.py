#!/usr/bin/python3
"""Release 0.1.0 trained Monday, and 0.4.0 continued its model with Tuesday. The list of nights
begins with Tuesday and does not show that, so Monday is trained again without a word.

Kind: wrong answer
--control: Tuesday comes again.
"""

import tarfile

import rig

with tarfile.open(f"{rig.ROOT}/tests/released/0.4.0-continued.tar.xz") as archive:
    archive.extractall()
before = rig.counts("counts")
options = "--format csv --label click --model count --workers 1 --init counts --out counts".split()
again = rig.run("train", *options, "--data", "tue.csv" if rig.CONTROL else "mon.csv")
if again.code not in (0, 2):
    rig.give_up(rig.said(again))
added = rig.counts("counts").total() - before.total()
rig.end(added != 0, f"the repeat exited {again.code}, and added {added} to the counts")
