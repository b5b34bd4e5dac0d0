#!/usr/bin/python3
"""Nights are read from http://HOST/dayN.csv?country=de, where the query selects the rows. `replay` reads
http://HOST/dayN.csv instead, and publishes other rows. --control: the selection is in the path."""

import rig
from rig import CONTROL, S3, Server, main

ROWS = 4000  # Of which a quarter are selected.


class Exports(Server):
    def serve(self, request):
        path = request.path.partition("?")[0]
        if not path.endswith(".csv"):
            return 404, {}, b""
        every = 4 if "country=de" in request.path or "/de/" in path else 1
        rows = (f"{int(i % 5 == 0)},u{path[-5]}x{i}\n" for i in range(0, ROWS, every))
        data = ("click,user\n" + "".join(rows)).encode()
        headers = {"ETag": S3.tag(data), "Accept-Ranges": "bytes"}
        if "Range" not in request.headers:
            return 200, headers, data
        first, last = request.headers["Range"][6:].split("-")
        first, last = int(first), min(int(last or len(data)), len(data) - 1)
        headers["Content-Range"] = f"bytes {first}-{last}/{len(data)}"
        return 206, headers, data[first : last + 1]


def case():
    def held():
        return max(int(line.split()[2]) for line in rig.must("dump", "m").text.splitlines())

    url = Exports().url + ("/de/day{}.csv" if CONTROL else "/day{}.csv?country=de")
    train = "train --format csv --label click --model count --init m --out m --data".split()
    for day in (1, 2, 3):
        rig.must(*train, url.format(day))
    before = held()
    code, _ = rig.outcome("replay", "m", 1)
    return (
        held() != before,
        f"replay of unchanged input exited {code}; {before} rows became {held()}",
    )


main(case)
