#!/usr/bin/python3
"""versions.md: `replay` trains each night "with the options that it had". Day 3's export began 500 rows too early, and
was let in with `--accept overlap`. The replay refuses it. --control: day 3 has that option but no such rows."""

import rig
from rig import CONTROL, main


def case():
    def night(day, first, *more):
        with open(rig.path(f"d{day}.csv"), "w") as file:
            file.write("click,user\n")
            file.writelines(f"{int(i % 5 == 0)},u{i}\n" for i in range(first, day * 5000))
        options = "--format csv --label click --model count --init m --out m"
        rig.must("train", "--data", f"d{day}.csv", *options.split(), *more)

    night(1, 0)
    night(2, 5000)
    night(3, 10000 if CONTROL else 9500, "--accept", "overlap")
    replay = rig.run("replay", "m", 1)
    return replay.code != 0, f"replay of unchanged input exited {replay.code}: {replay.last}"


main(case)
