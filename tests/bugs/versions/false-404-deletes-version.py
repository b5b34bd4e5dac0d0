#!/usr/bin/python3
"""A web server denies a few times that it has a kept version's file, or gives it as empty, just before or just
after a night's swap. The version must stay whole. --control: every answer is true."""

import shutil

import rig
from rig import CONTROL, Nginx, Proxy, main


def case():
    web = Nginx()
    proxy = Proxy(web.port)
    for number in range(2):
        rig.must(*rig.counted(number, web.url + "/models/first"))
    lost = []
    faults = {"404": (404, {}, b""), "empty": (200, {}, b"")}
    for fault, reply in faults.items():
        # From the job's new version on, the swap is being prepared. After it, files are removed.
        for after in "versions/3.json", "report.json":
            name, left = f"{fault}-{after[0]}", [0]
            shutil.copytree(f"{web.files}/models/first", f"{web.files}/models/{name}")
            rig.finish(rig.spawn(["chmod", "-R", "a+rwX", f"{web.files}/models/{name}"]))

            def hook(request, serve, after=after, left=left, reply=reply):
                if request.headers.get("Destination", "").endswith("/" + after):
                    left[0] = 0 if CONTROL else 4
                if request.path.endswith("/versions/1.json") and request.command == "HEAD":
                    left[0] -= 1
                    if left[0] >= 0:
                        return reply
                return serve()

            proxy.hook = hook
            rig.must(*rig.counted(2, f"{proxy.url}/models/{name}"))
            if rig.run("rollback", f"{web.url}/models/{name}", 1).code != 0:
                lost.append(f"{fault} after {after}")
    return lost, f"version 1 was lost to: {lost}"


main(case)
