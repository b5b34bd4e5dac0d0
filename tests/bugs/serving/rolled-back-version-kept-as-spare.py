#!/usr/bin/python3
"""A scorer holds version 2. Before it looks again, 2 is rolled back and 3 is published with a new column. Once it has
taken up 3, a call without that column may raise, but 2 must not score it. --control does not roll back."""

import logging

from rig import CONTROL, end, must, scratch, train_columns

with scratch():
    import nightjar

    logging.disable()
    train_columns(1)
    train_columns(2)
    model = nightjar.load("m")
    if not CONTROL:
        must("rollback", "m")
    train_columns(3, "ad")
    model.refresh()
    if model.version != 3:
        end(2, f"could not judge: the scorer has version {model.version}")
    try:
        model.predict({"site": ["s1"]})
    except nightjar.Error as error:
        end(int(CONTROL), f"it raised: {error}")
    end(int(not CONTROL), f"version {model.version} scored the call")
