#!/usr/bin/python3
"""A worse model passes the gate and is published, after one bit has changed in one upload.

To compare with a previous model that is larger than the held-out rows, workers write the weights that
those rows need to --out, as an extract, and one of them reads these back. Here the sign of one weight
changes on its way. The previous model then looks bad, and `worse` lets tonight's through. Tonight's
job has --ignore site by mistake.

--control: no bit changes.
"""

import numpy as np
import rig

rng = np.random.default_rng(47)
flipped = []


def fields(data, at, end):
    """The number, start and end of each field of a protobuf message that has only nested ones."""
    while at < end:
        number, size, shift, at = data[at] >> 3, 0, 0, at + 1
        while True:
            size, shift, at = size | (data[at] & 127) << shift, shift + 7, at + 1
            if data[at - 1] < 128:
                break
        yield number, at, at + size
        at += size


def flip_once(request, serve):
    if request.command == "PUT" and request.path.endswith("-previous") and not flipped:
        body, weights = bytearray(request.body), []
        try:
            for _, begin, end in fields(body, 0, len(body)):
                for number, first, last in fields(body, begin, end):
                    if number == 2:
                        values = np.frombuffer(request.body[first:last], "<f4")
                        weights += zip(np.abs(values), range(first + 3, last, 4), strict=False)
            size, place = max(weights)
        except (IndexError, ValueError):  # Another layout.
            size, place = np.inf, len(body) // 2
        if size > 1:
            flipped.append(request.path)
            body[place] ^= 0 if rig.CONTROL else 0x80
            request.body = bytes(body)
    return serve()


def case():
    for name, rows in (("mon.csv", 150_000), ("tue.csv", 150_000), ("held-out.csv", 10_000)):
        site, ad, user = (rng.integers(0, size, rows) for size in (10, 10, 10**7))
        click = rig.clicks(rng, site / 6 + ad / 6 - 3.5)
        columns = dict(site=rig.named("s", site), ad=rig.named("a", ad), user=rig.named("u", user))
        rig.write_csv(name, dict(click=click, **columns))
    web = rig.Nginx()
    proxy, folder = rig.Proxy(web.port), f"{web.files}/models/m"
    words = ["train", "--format", "csv", "--label", "click", "--eval", "held-out.csv"]
    words += ["--workers", 2, "--servers", 2, "--out", f"{proxy.url}/models/m"]
    rig.must(*words, "--data", "mon.csv")
    before = rig.report(folder)["eval"]["logloss"]
    proxy.hook = flip_once
    job = rig.run(*words, "--data", "tue.csv", "--ignore", "site")
    if job.code not in (0, 1, 3):
        raise rig.CannotJudge(rig.said(job))
    after = rig.report(folder)["eval"]["logloss"]
    return after > 1.01 * before, (
        f"exit {job.code}, with {len(flipped)} extract hit; the current model's held-out loss went "
        f"from {before:.4f} to {after:.4f}"
    )


rig.main(case)
