#!/usr/bin/python3
"""Only some of a scorer's callers give version 2's new column. Both kinds must still be served after versions 3 and 4,
each by the newest version that the scorer has for it. With --control, all give the column."""

import logging

from rig import CONTROL, end, scratch, train_columns

WHOLE = {"site": ["s1"], "ad": ["v1"], "slot": ["v2"]}
SHORT = WHOLE if CONTROL else {"site": ["s1"]}

with scratch():
    import nightjar

    logging.disable()
    train_columns(1)
    model = nightjar.load("m")
    for number, columns in ((2, ["ad"]), (3, ["ad"]), (4, ["ad", "slot"])):
        train_columns(number, *columns)
        model.refresh()
        for request, wanted in ((SHORT, number if CONTROL else 1), (WHOLE, number)):
            try:
                score = model.predict(request)[0]
            except nightjar.Error as error:
                end(1, f"after version {number}: {error}")
            if score != nightjar.load(f"m/versions/{wanted}.json").predict(request)[0]:
                end(1, f"after version {number}, {list(request)} was not scored by {wanted}")
    end(0, "every call was served")
