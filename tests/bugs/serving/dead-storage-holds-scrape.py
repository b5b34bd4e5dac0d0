#!/usr/bin/python3
"""`nightjar metrics` watches a model on a web server, which is then killed. A scrape must say so within
Prometheus's 10 s. --control leaves the web server running."""

import time
import urllib.request

import rig
from rig import CONTROL, Nginx, free_port, main, night, until

rig.allow_commands(120)


def case():
    web = Nginx()
    rig.must(*night(rig.nights(1)[0], web.url + "/models/m"))
    address = f"127.0.0.1:{free_port()}"
    rig.start("metrics", web.url + "/models/m", "--port", address.split(":")[1])

    def scrape():
        try:
            return urllib.request.urlopen(f"http://{address}/metrics", timeout=10).read().decode()
        except OSError:
            return ""

    until(scrape, 20, "the metrics")
    if not CONTROL:
        web.stop()
    seen = []
    for _ in range(3):
        time.sleep(2)
        began = time.time()
        text = scrape()
        seen.append(
            (
                round(time.time() - began, 1),
                [row for row in text.splitlines() if "readable" in row and row[0] != "#"]
                if text
                else None,
            )
        )
    return any(t is None for _, t in seen), str(seen)


main(case)
