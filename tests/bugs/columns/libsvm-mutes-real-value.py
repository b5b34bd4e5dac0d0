#!/usr/bin/python3
"""A libsvm feature is the air pressure in pascals, and clicks rise with it. One day's is high.

The model of that night must still know the feature's effect. --control subtracts 101,000.
"""

import numpy as np
from rig import CONTROL, clicks, end, must, predict, scratch, sigmoid

rng = np.random.default_rng(1)
SITE = rng.normal(0, 0.6, 50)
LOWEST = 200 if CONTROL else 101200


def write(path, rise):
    site, pressure = rng.integers(0, 50, 60000), rng.uniform(0, 300, 60000) + rise
    margins = -2.5 + SITE[site] + pressure / 1000
    values = pressure + LOWEST
    with open(path, "w") as file:
        for label, value, index in zip(clicks(rng, margins), values, site + 2, strict=True):
            file.write(f"{label} 1:{value:.0f} {index}:1\n")
    return sigmoid(margins).mean()


with scratch():
    rate = write("ordinary.svm", 0)
    ratios = []
    for night, rise in enumerate((0, 0, 0, 320)):
        data = f"2027-01-0{night + 1}.svm"
        write(data, rise)
        must("train", "--format", "libsvm", "--data", data, "--init", "m", "--out", "m")
        ratios.append(predict("m", "ordinary.svm").mean() / rate)
    with open("probe.svm", "w") as file:
        file.write(f"0 1:{LOWEST} 2:1\n0 1:{LOWEST + 300} 2:1\n")
    low, high = predict("m", "probe.svm")
    shown = " ".join(f"{ratio:.2f}" for ratio in ratios)
    end(
        int(high / low < 1.05),
        f"300 Pa raise the chance {high / low:.2f} times (truly 1.3); "
        f"calibration on an ordinary day, by night: {shown}",
    )
