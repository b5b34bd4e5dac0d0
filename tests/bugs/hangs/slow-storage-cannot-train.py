#!/usr/bin/python3
"""Once a job has started, S3 takes 17 s to answer each GET. No row is ever trained, since each worker
is replaced as hung after 15 s without input. The script waits 60 s.

Kind: hang
--control: S3 takes 2 s.
"""

import time

import rig


def case():
    s3 = rig.S3()
    rows = "".join(f"{row % 2},a{row % 7}\n" for row in range(200))
    s3.objects["logs/day.csv"] = ("click,a\n" + rows).encode()

    def hook(request, serve):
        if request.command == "GET" and "day.csv" in request.path and "Starting job" in job.text:
            time.sleep(2 if rig.CONTROL else 17)
        return serve()

    def has_trained():
        return job.code == 0 or rig.status("--state", "state").get("rows_trained", 0) > 0

    data = "--data s3://b/logs --format csv --label click".split()
    job = rig.start("train", *data, *"--model count --workers 1 --state state --out m".split())
    s3.hook = hook
    rig.until(lambda: "Starting job" in job.text, 60, "the job")
    trained = rig.wait_for(has_trained, 60, 0.5)
    return not trained, f"replaced: {rig.replacements(rig.status('--state', 'state'))}; {job.last}"


rig.main(case)
