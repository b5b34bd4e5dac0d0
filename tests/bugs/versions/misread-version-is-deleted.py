#!/usr/bin/python3
"""One damaged reply for versions/N.json must not delete a kept version that is sound on disk."""

import rig
from rig import CONTROL, CannotJudge, Nginx, Proxy, last_line, main, night


def case():
    days = rig.nights(3, 5000)
    proxy = Proxy(Nginx().port)
    out = proxy.url + "/models/m"
    for day in days[:2]:
        rig.must(*night(day, out, "--keep", 30))
    seen = set()

    def flip_once(request, serve):
        status, headers, body = serve()
        if request.command == "MOVE" and request.headers["Destination"].endswith("/report.json"):
            seen.add("swap")
        if seen == {"swap"} and request.command == "GET" and request.path.endswith("/1.json"):
            seen.add("flip")
            body = body.replace(b'"rows_trained": 5000', b'"rows_trained": 5001', 1)
        return status, headers, body

    if not CONTROL:
        proxy.hook = flip_once
    code, _ = rig.outcome(*night(days[2], out))
    if not CONTROL and "flip" not in seen:
        raise CannotJudge("no reply was damaged")
    back, text = rig.outcome("rollback", out, 1)
    return (
        back != 0,
        f"the night gave exit {code}, and a rollback to 1 exit {back}: {last_line(text)}",
    )


main(case)
