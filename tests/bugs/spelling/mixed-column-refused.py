#!/usr/bin/python3
"""A frame's column holds booleans among a dozen words. The model is trained on its to_csv, and
scores the same frame. --control has only three words."""

from rig import CONTROL, end, must, scratch

with scratch():
    import numpy as np
    import pandas as pd

    import nightjar as library

    answers = [True, False] * 20 + [f"other{i}" for i in range(3 if CONTROL else 12)]
    random = np.random.default_rng(1)
    frame = pd.DataFrame({"consent": [answers[i] for i in random.integers(0, len(answers), 20000)]})
    frame["click"] = [int(random.random() < (0.4 if a is True else 0.1)) for a in frame.consent]
    frame.to_csv("rows.csv", index=False)
    must("train", "--format", "csv", "--label", "click", "--data", "rows.csv", "--out", "m")
    model = library.load("m")
    try:
        same = np.array_equal(model.predict(frame), model.predict("rows.csv"))
    except library.Error as error:
        end(1, f"the training frame itself is refused: {error}")
    end(int(not same), f"frame and file agree: {same}")
