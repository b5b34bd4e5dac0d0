#!/usr/bin/python3
"""A night that the model already holds comes again in another file. It is published a second time,
with exit code 0 and no note, if the storage damages one file of the export: NAME.tallies.
A server writes the night's fingerprint there, and the master looks for repeated rows in it. Unlike
the parts and the list of inputs, that file has no checksum and is not read back. If it does not add
up to the trained rows, the master takes the job for a custom worker without a Feed, and skips the
checks for repeats, copies and held-out rows. Here a web server stores the upload as zeros.

--control: the upload is stored as it was sent.
"""

import gzip

import rig

rig.begin(170)
web = rig.Nginx()
proxy = rig.Proxy(web.port)
out, folder = proxy.url + "/models/m", web.files + "/models/m"
rig.must(*rig.counted(1, out, rows=5000))
rig.must(*rig.counted(2, out, rows=5000))
rig.write("again.csv.gz", gzip.compress(open("night-2.csv", "rb").read()))
again = [rig.path("again.csv.gz") if "night-2" in str(w) else w for w in rig.counted(2, out)]

damaged = []


def damage_once(request, serve):
    if request.command == "PUT" and ".tallies" in request.path and not damaged and not rig.CONTROL:
        damaged.append(request.path)
        request.body = bytes(len(request.body))
    return serve()


proxy.hook = damage_once
result = rig.run(*again)
if result.code == 1:  # A job that has noticed may fail, and export again.
    result = rig.run(*again)
rows = rig.rows(folder)
if rows != 10000:
    rig.end(1, f"exit {result.code}, and the model counts {rows} rows of 10000: {result.last}")
if result.code not in (0, 2):
    rig.give_up(rig.said(result))
rig.end(0, f"the model holds each row once; {len(damaged)} uploads were damaged")
