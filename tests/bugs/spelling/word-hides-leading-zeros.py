#!/usr/bin/python3
"""Few zip codes have a leading zero, and some rows say "unknown". --control leaves that word out."""

import subprocess

from rig import CONTROL, NIGHTJAR, end, scratch, write

with scratch():
    import nightjar as library

    zips = ["02134", *(str(10001 + 7 * i) for i in range(40)), "94103" if CONTROL else "unknown"]
    write(
        "day.csv",
        "click,zip\n" + "".join(f"{int(i % 5 == 0)},{zips[i % 42]}\n" for i in range(4200)),
    )
    wrong = []
    # Counts keep the texts 02134 and 2134 apart.
    for kind, spellings in ("lr", [2134, 2134.0, "2134"]), ("count", [2134, 2134.0]):
        words = f"train --data day.csv --format csv --label click --model {kind} --out {kind}"
        if (
            subprocess.run([NIGHTJAR, *words.split()], capture_output=True, check=False).returncode
            != 0
        ):
            end(2, f"could not judge: the {kind} job failed")
        model = library.load(kind)
        learnt, *keys = (
            model.encode({"zip": [each]}).columns[0][0] for each in ["02134", *spellings]
        )
        wrong += [(kind, each) for each, key in zip(spellings, keys, strict=True) if key != learnt]
    end(int(bool(wrong)), f"these do not get the key of '02134': {wrong}")
