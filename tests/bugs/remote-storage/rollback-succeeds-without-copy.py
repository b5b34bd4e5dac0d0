#!/usr/bin/python3
"""A web server refuses the copy of report.json that a rollback writes. If report.json is then lost, the older copy
brings back the version that was rolled back. So the rollback must fail, and print a command that completes it.

--control: the copy is written.
"""

from pathlib import Path

import rig

web = rig.Nginx()
proxy = rig.Proxy(web.port)
out = proxy.url + "/models/m"


def refuse_copies(request, serve):
    if request.command == "PUT" and request.path.endswith(".copy") and not rig.CONTROL:
        return 403, {}, b""
    return serve()


for number in range(3):
    rig.must(*rig.counted(number, out))
proxy.hook = refuse_copies
back = rig.run("rollback", out)
proxy.hook = lambda request, serve: serve()
if back.code != 0:
    rig.must(*back.last.rpartition(": nightjar ")[2].split())
Path(web.files, "models/m/report.json").unlink()
rig.must("rollback", out)
rig.end(rig.rows(out) != 2000, f"rollback exited {back.code}, and then: {rig.versions(out)}")
