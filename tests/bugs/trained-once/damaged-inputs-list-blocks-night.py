#!/usr/bin/python3
"""After one damaged upload of a job's list of inputs, the same command must train the night."""

import rig
from rig import CONTROL, CannotJudge, Nginx, Proxy, last_line, main, night


def case():
    days = rig.nights(2, 5000)
    proxy = Proxy(Nginx().port)
    out = proxy.url + "/models/m"
    rig.must(*night(days[0], out))
    uploads = []

    def flip_once(request, serve):
        if request.command == "PUT" and "trained.inputs" in request.path:
            uploads.append(request.path)
            if len(uploads) == 2 and not CONTROL:  # The master's, just before it publishes.
                request.body = bytes([request.body[0] ^ 1]) + request.body[1:]
        return serve()

    proxy.hook = flip_once
    runs = [rig.outcome(*night(days[1], out)) for _ in range(3)]
    if len(uploads) < 2:
        raise CannotJudge("the list was not written twice")
    return runs[-1][0] != 0, f"exit codes {[code for code, _ in runs]}: {last_line(runs[-1][1])}"


main(case)
