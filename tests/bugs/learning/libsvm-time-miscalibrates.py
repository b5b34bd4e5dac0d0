#!/usr/bin/python3
"""Nights of libsvm rows have one more feature that says nothing: the row's time in seconds. The model must be as good
as one trained without it. With --control the feature is a random number of the first night's range."""

import json
import math
import random

import rig
from rig import CONTROL, last_line, main

NIGHTS, ROWS = 14, 30000


def case():
    draw = random.Random(1)
    weights = [draw.gauss(0, 0.5) for _ in range(400)]
    excesses, misses = [], []
    for day in range(NIGHTS):
        for part, count, start, span in (
            ("train", ROWS, day, 0.9),
            ("test", 10000, day + 0.9, 0.1),
        ):
            plain, timed = [], []
            for i in range(count):
                keys = [40 * column + draw.randrange(40) for column in range(10)]
                label = int(draw.random() < 1 / (1 + math.exp(2 - sum(weights[k] for k in keys))))
                plain.append(f"{label} " + " ".join(f"{k + 1}:1" for k in keys))
                moment = draw.random() if CONTROL else start + span * i / count
                timed.append(plain[-1] + f" 1000:{1798000000 + int(86400 * moment)}")
            rig.write(f"plain-{part}.txt", "\n".join(plain) + "\n")
            rig.write(f"timed-{part}.txt", "\n".join(timed) + "\n")
        scores = {}
        for kind in ("plain", "timed"):
            code, text = rig.outcome(
                "train",
                "--format",
                "libsvm",
                "--data",
                f"{kind}-train.txt",
                "--init",
                kind,
                "--out",
                kind,
            )
            if code != 0:
                print(day + 1, kind, code, last_line(text))
            scores[kind] = json.loads(
                rig.must("eval", kind, "--data", f"{kind}-test.txt", "--json").text
            )
        excess = scores["timed"]["logloss"] / scores["plain"]["logloss"] - 1
        print(
            f"night {day + 1}: loss {100 * excess:+.2f}%, calibration {scores['timed']['calibration']:.3f} against {scores['plain']['calibration']:.3f}",
            flush=True,
        )
        excesses.append(excess)
        misses.append(abs(scores["timed"]["calibration"] / scores["plain"]["calibration"] - 1))
    miss = sum(misses) / NIGHTS
    return miss > 0.04, (
        f"against the model without the feature, predicted clicks are off by {100 * miss:.1f}% on average and "
        f"{100 * max(misses):.0f}% at most, and the loss is up to {100 * max(excesses):.1f}% higher"
    )


main(case)
