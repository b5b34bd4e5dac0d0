#!/usr/bin/python3
"""A scorer has callers with and without version 2's new column. Version 3 is sound, and nothing fails. Outside a load,
the calls that give the column must get version 2 or 3. With --control, no call comes during the refresh."""

import logging
import threading

from rig import CONTROL, end, scratch, train_columns

WHOLE, SHORT = {"site": ["s1"], "ad": ["v1"]}, {"site": ["s1"]}


def refresh():
    try:
        model.refresh()
    except nightjar.Error:
        pass


with scratch():
    import nightjar

    logging.disable()
    train_columns(1)
    models = [nightjar.load("m") for _ in range(30)]
    train_columns(2, "ad")
    for model in models:
        model.refresh()
        model.predict(SHORT)
    train_columns(3, "ad")
    versions = []
    for model in models:
        for _ in range(200):
            model.predict(WHOLE)
            poll = threading.Thread(target=refresh)
            poll.start()
            calls = 0
            while poll.is_alive() and not CONTROL:
                calls += 1
                try:
                    model.predict(WHOLE if calls % 2 else SHORT)
                except nightjar.Error:
                    pass
            poll.join()
            model.predict(WHOLE)
            if model.version != 2:
                break
        versions.append(model.version)
    end(
        int(1 in versions),
        f"after the refresh, {versions.count(1)} of 30 scorers are back at version 1",
    )
