#!/usr/bin/python3
"""The first night's command, without `--init`, is repeated after two later nights, and the web server denies
report.json once. The model must keep all three nights. --control: it denies nothing."""

import rig
from rig import CONTROL, Nginx, Proxy, last_line, main


def case():
    proxy = Proxy(Nginx().port)
    out = proxy.url + "/models/m"
    first = rig.counted(0, out)
    del first[first.index("--init") : first.index("--init") + 2]
    rig.must(*first)
    for night in (1, 2):
        rig.must(*rig.counted(night, out))
    denied = []

    def hook(request, serve):
        if (
            CONTROL
            or denied
            or request.command != "GET"
            or not request.path.endswith("/report.json")
        ):
            return serve()
        denied.append(request.path)
        return 404, {}, b""

    proxy.hook = hook
    code, said = rig.outcome(*first)
    rows = rig.rows(out)
    return (
        rows != 3000,
        f"it exited {code}, and the model holds {rows} of 3000 rows: {last_line(said)}",
    )


main(case)
