#!/usr/bin/python3
"""Version 2 needs a column that a Python scorer's requests lack, so version 1 scores them all. Version 3 does
without that column again, and takes some seconds to read. No request may fail meanwhile. --control lets
the scorer have a request before version 2 comes."""

import logging
import random
import time

import rig
from rig import CONTROL, CannotJudge, Nginx, Proxy, main


def case():
    import nightjar

    logging.disable()
    web = Nginx()
    proxy = Proxy(web.port)

    def slowly(request, serve):
        time.sleep(0.5 * request.path.endswith(".weights"))
        return serve()

    def train(night, with_ad):
        draw = random.Random(night)
        with open(rig.path(f"{night}.csv"), "w") as file:
            file.write("click,site" + ",ad" * with_ad + "\n")
            for _ in range(30000):
                site = draw.randrange(20)
                file.write(f"{int(draw.random() < 0.03 + site / 100)},s{site}")
                file.write(f",ad{draw.randrange(10)}" * with_ad + "\n")
        options = ["--format", "csv", "--label", "click", "--accept", "all"]
        rig.must("train", "--data", f"{night}.csv", *options, "--init", out, "--out", out)

    out, request = web.url + "/models/m", {"site": ["s1"]}
    train(1, False)
    model = nightjar.load(proxy.url + "/models/m", poll_seconds=1)
    if CONTROL:
        model.predict(request)
    train(2, True)
    time.sleep(3)
    model.predict(request)
    proxy.hook = slowly
    train(3, False)
    failed, calls, end = [], 0, time.time() + 20
    while model.version != 3:
        if time.time() > end:
            raise CannotJudge("version 3 was not taken up")
        calls += 1
        try:
            model.predict(request)
        except nightjar.Error as error:
            failed.append(str(error))
        time.sleep(0.01)
    return failed, f"{len(failed)} of {calls} requests failed {failed[:1]}"


main(case)
