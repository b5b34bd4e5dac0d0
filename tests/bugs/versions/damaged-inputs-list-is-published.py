#!/usr/bin/python3
"""A list of inputs that is damaged on its way to storage must not become part of a version."""

import glob
import pathlib

import rig
from rig import CONTROL, CannotJudge, Nginx, Proxy, last_line, main, night


def case():
    days = rig.nights(4, 5000)
    nginx = Nginx()
    proxy = Proxy(nginx.port)
    out = proxy.url + "/models/m"
    for day in (days[0], days[2]):
        rig.must(*night(day, out))
    sound, damaged, struck = days[2].encode(), days[3].encode(), []  # One bit apart.

    def flip_once(request, serve):
        if request.command == "PUT" and "trained.inputs" in request.path and not struck:
            struck.append(sound in request.body)
            request.body = request.body.replace(sound, damaged)
        return serve()

    if not CONTROL:
        proxy.hook = flip_once
    code, text = rig.outcome(*night(days[1], out))
    if code != 0:  # It may fail, if the same command then mends it.
        code, text = rig.outcome(*night(days[1], out))
    if not CONTROL and struck != [True]:
        raise CannotJudge("the list was not damaged")
    if code != 0:
        return True, f"the night cannot be trained: {last_line(text)}"
    newest = max(glob.glob(nginx.files + "/models/m/versions/*trained.inputs"))
    if damaged not in pathlib.Path(newest).read_bytes():
        return False, "the published list is sound"
    code, text = rig.outcome("replay", out, 1)
    return True, (
        f"exit 0 with a damaged list; `replay` then gave exit {code}, and trained the wrong file: "
        f"{days[3] in pathlib.Path(max(glob.glob(nginx.files + '/models/m/versions/[0-9].json'))).read_text() or days[3] in text}"
    )


main(case)
