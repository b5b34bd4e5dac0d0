#!/usr/bin/python3
"""A night has `--accept overlap`, and the web server denies the model's list of inputs once. A later repeat of an
earlier night must still be recognized. --control: it denies nothing."""

import rig
from rig import CONTROL, Nginx, Proxy, last_line, main


def case():
    proxy = Proxy(Nginx().port)
    out = proxy.url + "/models/m"
    for night in (0, 1):
        rig.must(*rig.counted(night, out))
    denied = []

    def hook(request, serve):
        if CONTROL or denied or request.command != "GET" or not request.path.endswith(".inputs"):
            return serve()
        denied.append(request.path)
        return 404, {}, b""

    proxy.hook = hook
    if rig.run(*rig.counted(2, out, "--accept", "overlap")).code != 0:
        rig.must(*rig.counted(2, out, "--accept", "overlap"))
    code, said = rig.outcome(*rig.counted(1, out))
    rows = rig.rows(out)
    return (
        rows != 3000,
        f"the repeat exited {code}, and the model holds {rows} rows for 3000: {last_line(said)}",
    )


main(case)
