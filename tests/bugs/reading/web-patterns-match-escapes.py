#!/usr/bin/python3
"""Four folders day=1 to day=4 lie on nginx. A pattern must choose the same files there as on disk.
--control names the folders day-1 to day-4."""

import json
import os

import rig
from rig import CONTROL, Nginx, last_line, main


def case():
    web = Nginx()
    key = "day-" if CONTROL else "day="
    for day, path in enumerate(rig.nights(4, rows=2000), 1):
        os.renames(path, f"{web.files}/logs/{key}{day}/part")
    seen, shows = [], False
    for number, pattern in enumerate(["*3*", key + "[12]"]):
        rows = []
        for place in web.files, web.url:
            out = f"model{number}{len(rows)}"
            words = ["--format", "criteo", "--model", "count", "--out", out]
            code, text = rig.outcome("train", "--data", f"{place}/logs/{pattern}", *words)
            if code == 0:
                with open(rig.path(out, "report.json")) as file:
                    rows.append(json.load(file)["rows_trained"])
            else:
                rows.append(f"exit {code} ({last_line(text)})")
        shows |= rows[0] != rows[1]
        seen.append(f"{pattern}: {rows[0]} rows on disk, {rows[1]} over HTTP")
    return shows, "; ".join(seen)


main(case)
