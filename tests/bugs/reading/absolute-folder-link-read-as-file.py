#!/usr/bin/python3
"""An index page has absolute links, and those to folders have no closing slash, as Express's serve-index writes them.
The server redirects such a path to the folder. `train` must read the subfolder's file, or fail.
--control gives the links their slash."""

import os
import re
import shutil

import rig
from rig import CONTROL, Nginx, Proxy, last_line, main


def case():
    web = Nginx()
    proxy = Proxy(web.port)
    os.makedirs(os.path.join(web.files, "logs/late"))
    for data, name in zip(rig.nights(2), ("a.tsv", "late/b.tsv"), strict=True):
        shutil.copy(data, os.path.join(web.files, "logs", name))

    def hook(request, serve):
        folder = web.files + request.path
        if not request.path.endswith("/") or not os.path.isdir(folder):
            return serve()
        names = [n + "/" * (CONTROL and os.path.isdir(folder + n)) for n in os.listdir(folder)]
        links = [f'<li><a href="{request.path}{name}">{name}</a></li>' for name in names]
        page = "\n".join(["<html><body><ul>", *links, "</ul></body></html>", ""]).encode()
        return 200, {"Content-Type": "text/html"}, page

    proxy.hook = hook
    code, text = rig.outcome(
        "train", "--format", "criteo", "--data", proxy.url + "/logs/", "--out", "m"
    )
    if code != 0:
        return False, f"it exited {code}: {last_line(text)}"
    rows = int(re.search(r"Trained (\d+) rows", text)[1])
    return rows != 40000, f"exit 0 with {rows} of 40000 rows"


main(case)
