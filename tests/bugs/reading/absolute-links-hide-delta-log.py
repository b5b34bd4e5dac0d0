#!/usr/bin/python3
"""A Delta table is on a web server whose index pages have absolute links. Its folder is refused, with the advice to
name its files one by one. Those must then be refused as a table's, since the log has removed one of them.
--control: the links are relative."""

import os
import shutil

import rig
from rig import CONTROL, Nginx, Proxy, last_line, main


def case():
    web = Nginx()
    proxy = Proxy(web.port)
    table = os.path.join(web.files, "table")
    os.makedirs(table + "/_delta_log")
    with open(table + "/_delta_log/00000000000000000000.json", "w") as log:
        log.write('{"remove":{"path":"a.tsv"}}\n{"add":{"path":"b.tsv"}}\n')
    for data, name in zip(rig.nights(2), ("a.tsv", "b.tsv"), strict=True):
        shutil.copy(data, os.path.join(table, name))

    def hook(request, serve):
        folder = web.files + request.path
        if CONTROL or not request.path.endswith("/") or not os.path.isdir(folder):
            return serve()
        names = [n + "/" * os.path.isdir(folder + n) for n in os.listdir(folder)]
        links = [f'<a href="{request.path}{name}">{name}</a>' for name in names]
        return 200, {"Content-Type": "text/html"}, "\n".join(["<html>", *links, "</html>"]).encode()

    proxy.hook = hook
    files = ["--data", proxy.url + "/table/a.tsv", "--data", proxy.url + "/table/b.tsv"]
    code, text = rig.outcome("train", "--format", "criteo", *files, "--out", "m")
    return code != 2 or "Delta" not in text, f"it exited {code}: {last_line(text)}"


main(case)
