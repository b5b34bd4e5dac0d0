#!/usr/bin/python3
"""A warm start publishes a model that lacks a sixth of its parent's rows, with exit code 0, after
one bit has changed in one upload. With --keep 0 the whole parent is then deleted.
When a model of over 64 MiB goes to another number of servers, the servers sort its parts into pieces
in --out. Each piece has a checksum, but the list of them, NAME.pieces, has none, and is not read
back. Where the list gives no size for a shard, that shard takes it that it has no rows in that part.
Here the bit is in the tag of one size. The gate cannot notice it in `count` or custom models.

--control: no bit changes.
"""

import rig

ROWS, COLUMNS = 120_000, 40
rig.begin(175)
web = rig.Nginx()
proxy = rig.Proxy(web.port)
folder = web.files + "/models/m"


def train(night, rows, servers, host):
    """Every value is new, so each adds one row to the model."""
    lines = ([n % 2, *[f"{night}{n}"] * COLUMNS] for n in range(rows))
    rig.write_rows(f"{night}.csv", ["click", *rig.named("c", range(COLUMNS))], lines)
    data = ["--data", f"{night}.csv", "--format", "csv", "--label", "click", "--model", "count"]
    series = ["--init", host + "/models/m", "--out", host + "/models/m", "--keep", 0]
    return ["train", *data, *series, "--servers", servers, "--replicas", 2, "--workers", 2]


def stored_rows():
    return rig.must("dump", folder).out.count("\n")


flipped = []


def flip_once(request, serve):
    is_list = request.command == "PUT" and request.path.endswith(".pieces")
    if is_list and not flipped and not rig.CONTROL:
        flipped.append(request.path)
        body = bytearray(request.body)
        body[2] ^= 0x20
        request.body = bytes(body)
    return serve()


rig.must(*train("a", ROWS, 2, web.url))
expected = stored_rows() + 100 * COLUMNS
proxy.hook = flip_once
night = train("b", 100, 3, proxy.url)
result = rig.run(*night)
if result.code != 0:
    if rig.CONTROL:
        rig.give_up(rig.said(result))
    rig.end(rig.report(folder)["version"] != 1, "the job failed: " + result.last)
found = stored_rows()
rig.end(found != expected, f"exit 0, {found} of {expected} rows, versions {rig.versions(folder)}")
