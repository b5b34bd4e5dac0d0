#!/usr/bin/python3
"""A bucket's lifecycle rule expires objects after 14 days, and announces that in x-amz-expiration. A delta may
need a base that is 23 nights old. If the first two jobs ran on one day, as here, or a night is missed (--missed),
the rule took the base and its spare together. Then no version could be scored, rolled back to or continued.
Each morning the current version and the one before it must be scored, and at the end a rollback must work.

Kind: lost model
--control gives --no-delta.
"""

import sys

import rig

rig.begin(400)
DAYS, MODEL = 14, "s3://bucket/m"
s3, written, today = rig.S3(), {}, 0


def with_lifecycle(request, serve):
    status, headers, body = serve()
    key = request.path.partition("?")[0].removeprefix("/bucket/")
    if request.command in ("PUT", "POST") and status == 200:
        written[key] = today
    if key in written and status // 100 == 2:
        expiry = 'expiry-date="Fri, 01 Jan 2100 00:00:00 GMT", rule-id="models"'
        headers = {**headers, "x-amz-expiration": expiry}
    return status, headers, body


def train(night):
    users = range(100 * night, 100 * night + 100) if night else range(20_000)
    rows = (
        [(user * 7 + night + k) % 3 // 2, f"u{user}", f"s{user % 7}"]
        for k in (0, 1)
        for user in users
    )
    rig.write_rows(f"{night}.csv", ["click", "user", "site"], rows)
    words = [
        "--format",
        "csv",
        "--label",
        "click",
        "--accept",
        "all,overlap",
        "--workers",
        1,
        "--model",
        "deep",
    ]
    words += [
        "--width",
        8,
        "--layers",
        8,
        "--categorical",
        "user,site",
        *["--no-delta"] * rig.CONTROL,
    ]
    return ["train", *words, "--data", f"{night}.csv", "--init", MODEL, "--out", MODEL, "--json"]


s3.hook = with_lifecycle
days = [*range(DAYS), DAYS + 1] if "--missed" in sys.argv else [0, *range(DAYS + 1)]
for night, today in enumerate(days):
    with s3.lock:
        for key in [key for key in s3.objects if today - written.get(key, today) >= DAYS]:
            del s3.objects[key]
    models = [MODEL, f"{MODEL}/versions/{night - 1}.json"][:night]
    for model in models:
        if (scored := rig.run("predict", model, "--data", f"{night - 1}.csv")).code != 0:
            rig.end(1, f"on day {today}, {model} cannot be scored: {scored.last}")
    rig.must(*train(night))
back = rig.run("rollback", MODEL)
rig.end(back.code != 0, f"every night's model could be scored, and rollback exits {back.code}")
