#!/usr/bin/python3
"""A web server deletes only files, so it says 404 for a folder. It answers a PUT in a folder's place with 403, where
nginx says 409. Jobs must publish there, without the seal. A number as the argument is another answer to that PUT.
--control: 409."""

import os
import sys

import rig
from rig import CONTROL, Nginx, Proxy, last_line, main

ANSWER = 409 if CONTROL else next((int(word) for word in sys.argv[1:] if word.isdigit()), 403)


def case():
    web = Nginx()
    proxy = Proxy(web.port)

    def hook(request, serve):
        if os.path.isdir(web.files + request.path) and request.command in ("DELETE", "PUT"):
            return 404 if request.command == "DELETE" else ANSWER, {}, b""
        return serve()

    proxy.hook = hook
    out = proxy.url + "/models/m"
    for night in range(2):
        code, said = rig.outcome(*rig.counted(night, out), seconds=100)
        if code != 0:
            return True, f"night {night} exited {code}: {last_line(said)}"
    return rig.rows(out) != 2000, f"both nights exited 0, with {rig.rows(out)} rows"


main(case)
