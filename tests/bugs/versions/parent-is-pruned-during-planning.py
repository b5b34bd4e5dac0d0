#!/usr/bin/python3
"""While a job is planned, the folder of its --init publishes twice, and removes the job's parent. The
job must start from the new model. It used to start from the removed one, and fail.

--control: that folder keeps the parent.
"""

import rig

COUNTED = ["--format", "csv", "--label", "click", "--model", "count"]


def night(number):
    rig.write_rows(f"{number}.csv", ["click", "row"], ((n % 2, f"{number}-{n}") for n in range(50)))
    keep = 7 if rig.CONTROL else 0
    rig.must("train", *COUNTED, f"--data={number}.csv", "--init=a", "--out=a", "--keep", keep)


def case():
    night(1)
    night(2)
    rig.write_rows("new.csv", ["click", "row"], ((n % 2, f"new-{n}") for n in range(50)))
    storage, later = rig.S3(), [4, 3]

    def publish_meanwhile(request, serve):
        while "-probe" in request.path and later:
            night(later.pop())
        return serve()

    storage.hook = publish_meanwhile
    job = rig.run("train", *COUNTED, "--data=new.csv", "--init=a", "--out=s3://bucket/b")
    return job.code != 0, f"the job exited {job.code}: {job.last}"


rig.main(case)
