#!/usr/bin/python3
"""examples/embeddings.py's `predict` serves a polling model while its folder is rolled back and forth. Each
answer must be that of version 1 or of version 2. --control leaves the folder alone."""

import os
import random
import sys
import threading
import time

from rig import CONTROL, ROOT, end, must, scratch, write

EXAMPLES = os.path.join(ROOT, "examples")
sys.path.insert(0, EXAMPLES)

with scratch():
    import embeddings

    import nightjar as library

    for seed in 1, 2:
        draw = random.Random(seed)
        sites = [draw.randrange(20) for _ in range(30000)]
        rows = [f"{int(draw.random() < (0.6 if s < 5 else 0.05))},s{s}\n" for s in sites]
        write("day.csv", "click,site\n" + "".join(rows))
        words = ["--data", "day.csv", "--label", "click", "--seed", seed, "--out", "m"]
        worker = ["/usr/bin/python3", f"{EXAMPLES}/embeddings.py"]
        must("run", f"{EXAMPLES}/embeddings.toml", *words, "--workers", 1, "--", *worker)
    request = {"site": [f"s{i % 20}" for i in range(200000)]}
    right = [embeddings.predict(library.load(f"m/versions/{n}.json"), request)[0] for n in (1, 2)]
    model = library.load("m", poll_seconds=0.02)

    def switch():
        for turn in range(0 if CONTROL else 150):
            must("rollback", "m", 1 + turn % 2)
            time.sleep(0.05)
        time.sleep(5 if CONTROL else 0)

    switcher = threading.Thread(target=switch, daemon=True)
    switcher.start()
    answers = []
    while switcher.is_alive() and set(answers) <= set(right):
        answers.append(embeddings.predict(model, request)[0])
    switcher.join()
    mixed = set(answers) - set(right)
    end(
        int(bool(mixed)),
        f"versions 1 and 2 give {right[0]:.3f} and {right[1]:.3f}; "
        f"other answers among {len(answers)}: {[round(float(x), 3) for x in mixed]}",
    )
