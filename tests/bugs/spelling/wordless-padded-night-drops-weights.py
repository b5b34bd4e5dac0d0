#!/usr/bin/python3
"""A series has learnt the stores 1 to 999 and "unknown". One night comes from a writer that pads them to three
digits, and has no "unknown". From then on, the stores 1 to 99 no longer get what they had learnt.

--control: that night has "unknown" too.
"""

import numpy as np
from rig import CONTROL, clicks, end, log_loss, must, predict, run, scratch, write_csv

rng = np.random.default_rng(1)
EFFECT = rng.normal(0, 1, 1000)


def save(path, rows, width, last=999, has_word=True):
    store = rng.integers(1, last + 1, rows)
    labels = clicks(rng, EFFECT[store] - 1.5)
    texts = ["unknown" if n > 980 and has_word else f"{n:0{width}}" for n in store]
    write_csv(path, dict(click=labels, store=texts, ad=rng.choice(list("abcde"), rows)))
    return labels


with scratch():
    train = "train --format csv --label click --categorical store --init m --out m".split()
    for night in range(8):
        save(f"{night}.csv", 8000, 1)
        must(*train, "--data", f"{night}.csv")
    save("padded.csv", 8000, 3, has_word=CONTROL)
    labels = save("scored.csv", 20000, 1, last=99)
    before = log_loss(labels, predict("m", "scored.csv"))
    must(*train, "--data", "padded.csv")
    if "leading zeros" in run("predict", "m", "--data", "scored.csv").stderr:
        end(0, "the other spelling is refused")
    after = log_loss(labels, predict("m", "scored.csv"))
    end(
        int(after > before + 0.01),
        f"log loss on the stores 1 to 99: {before:.3f} before that night, {after:.3f} after it",
    )
