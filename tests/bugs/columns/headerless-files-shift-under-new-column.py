#!/usr/bin/python3
"""A Python scorer gives `predict` a file without a header: a label and a site. Version 2 adds a column, so the
same two fields look like a site and an ad. A call that names them must keep its score, and any other must raise.
--control adds no column."""

import logging

from rig import CONTROL, end, must, scratch, write


def night(number, with_ad):
    rows = (
        f"{int(row // 2 % 100 < (50 if row % 2 else 5))},s{row % 2}"
        + f",v{row * 7919 % 11}" * with_ad
        for row in range(30000 + number)
    )
    write(f"{number}.csv", "\n".join(rows) + "\n")
    options = ["--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    columns = "click,site" + ",ad" * with_ad
    must("train", *options, "--columns", columns, "--data", f"{number}.csv", "--accept", "all")


with scratch():
    import nightjar

    logging.disable()
    write("requests.csv", "0,s1\n" * 20)
    night(1, False)
    model = nightjar.load("m")
    before = model.predict("requests.csv", columns=["click", "site"])[0]
    night(2, not CONTROL)
    model.refresh()
    after = model.predict("requests.csv", columns=["click", "site"])[0]
    for columns in None, ["click", "site", "ad"]:
        try:
            guessed = model.predict("requests.csv", columns=columns)[0]
        except nightjar.Error:
            continue
        end(1, f"with columns={columns}, the file scored {guessed:.3f} for {before:.3f}")
    end(int(abs(after - before) > 0.1), f"the file scored {before:.3f}, and then {after:.3f}")
