#!/usr/bin/python3
"""One call in the life of version 2 lacks its new column. Version 3 is damaged, so version 2 must stay in use for the
calls that give the column. --control leaves that one call out."""

import glob
import logging
import os

from rig import CONTROL, end, scratch, train_columns

WHOLE = {"site": ["s1"], "ad": ["v1"]}

with scratch():
    import nightjar

    logging.disable()
    train_columns(1)
    model = nightjar.load("m")
    train_columns(2, "ad")
    model.refresh()
    if not CONTROL:
        model.predict({"site": ["s1"]})
    before = model.predict(WHOLE)[0]
    if model.version != 2:
        end(2, f"could not judge: the scorer has version {model.version}")
    old = set(glob.glob("m/parts/*.weights"))
    train_columns(3, "ad")
    for part in set(glob.glob("m/parts/*.weights")) - old:
        os.truncate(part, os.path.getsize(part) // 2)
    try:
        model.refresh()
        end(2, "could not judge: the damaged version was taken up")
    except nightjar.Error:
        pass
    after = model.predict(WHOLE)[0]
    end(
        int(after != before),
        f"version 2 gave {before:.4f}, and now {model.version} gives {after:.4f}",
    )
