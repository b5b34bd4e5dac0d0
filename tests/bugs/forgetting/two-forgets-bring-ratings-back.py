#!/usr/bin/python3
"""SECURITY. Two `forget` commands for different users overlap on a series of `mf`, and one upload of
the second is slow. Both exit 0. But the first user's ratings are in MODEL/_ratings again, and the
next night's refit gives that user factors, although no log has a row of theirs any more.

That broke the promises of docs/reference/forgetting.md that the values' ratings are removed from
MODEL/_ratings, and that they then score as if the model had never seen them.

--control runs the two commands one after the other."""

import struct
import threading
from pathlib import Path

import numpy as np
from rig import (
    CONTROL,
    Nginx,
    Proxy,
    end,
    finish,
    key,
    must,
    named,
    predict,
    start,
    until,
    wait_for,
    write,
    write_csv,
    write_rows,
)

USERS, ITEMS, ROWS = 300, 400, 8000
web = Nginx()
model, slow = f"{web.url}/models/m", Proxy(web.port)
tastes, traits = (np.random.default_rng(n).normal(0, 0.6, (n, 3)) for n in (USERS, ITEMS))
moods = np.array([1.5, 1.5, *np.zeros(USERS - 2)])


def train(night, first_user):
    rng = np.random.default_rng(night)
    user, item = rng.integers(first_user, USERS, ROWS), rng.integers(0, ITEMS, ROWS)
    rating = 3 + moods[user] + (tastes[user] * traits[item]).sum(1) + rng.normal(0, 0.2, ROWS)
    write_csv(
        f"{night}.csv", dict(user=named("u", user), item=named("i", item), rating=rating.round(2))
    )
    words = ["--format=ratings", "--model=mf", "--workers", 1, "--data", f"{night}.csv"]
    return must("train", *words, "--init", model, "--out", model)


def forget(user, url):
    write(f"{user}.txt", user + "\n")
    return ["forget", url, "--column", "user", "--values", f"{user}.txt"]


def delay(request, serve):
    if request.command == "PUT" and "/_ratings/" in request.path:
        is_writing.set()
        may_write.wait()
    return serve()


for night in 0, 1:
    train(night, 0)
    lines = Path(f"{night}.csv").read_text().splitlines(keepends=True)
    write(f"{night}.csv", "".join(line for line in lines if not line.startswith(("u0,", "u1,"))))
is_writing, may_write = threading.Event(), threading.Event()
slow.hook = delay
if CONTROL:
    must(*forget("u0", model))
second = start(*forget("u1", f"{slow.url}/models/m"))
if not CONTROL:
    until(lambda: is_writing.is_set() or second.code is not None, 20, "the upload")
    first = start(*forget("u0", model))
    wait_for(lambda: first.code is not None, 15)  # It may rightly wait for the other.
may_write.set()
code, _ = finish(second)
if not CONTROL and first.wait() != 0:
    end(0, f"the overlapping command was refused: {first.last}")
copies = Path(web.files, "models/m/_ratings").iterdir()
kept = sum(copy.read_bytes().count(struct.pack("<Q", key("user", "u0"))) for copy in copies)
train(2, 2)
write_rows("asked.csv", ["user", "item"], [("u0", "i1"), ("never", "i1")])
gone, never = predict(model, "asked.csv")
end(
    kept > 0 or gone != never,
    f"the commands exited 0 and {code}; {kept} ratings of the first user are kept; a night later "
    f"that user is predicted {gone:.2f}, and an unseen one {never:.2f}",
)
