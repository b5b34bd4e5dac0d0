#!/usr/bin/python3
"""Night 2 of a custom job adds a matrix with no settings, after one that has l1 = 50. It must learn as it does in a
job that starts from nothing. --control leaves the l1 out of the old matrix."""

import rig
from rig import CONTROL, CannotJudge, last_line, main

WORKER = """
import nightjar, numpy as np
task = nightjar.join()
feed = nightjar.Feed(task)
while feed.begin_step(100):
    rows = feed.read()
    for matrix in range(len(task.job.matrices)):
        task.push(task.route(matrix, np.arange(50)), np.full(50, -0.002 * len(rows), np.float32))
    task.commit(feed.end_step())
task.finish()
"""
OLD = '[[matrix]]\nname = "old"\nsize = 64\nrule = "adagrad"\n' + ("" if CONTROL else "l1 = 50\n")
NEW = '[[matrix]]\nname = "new"\nsize = 64\nrule = "adagrad"\n'


def case():
    for n in (1, 2):
        rig.write(f"day{n}.txt", "y,x\n" + "".join(f"{i % 2},{n}-{i}\n" for i in range(1, 10001)))

    def run(job, data, out, *more):
        code, text = rig.finish(
            rig.start_worker(
                job,
                WORKER,
                "--data",
                data,
                "--format",
                "csv",
                "--label",
                "y",
                "--out",
                out,
                "--workers",
                1,
                "--servers",
                2,
                *more,
            )
        )
        if code != 0:
            raise CannotJudge(last_line(text))
        return [row[0] for (matrix, _), row in rig.dump(out).items() if matrix == 1]

    run(OLD, "day1.txt", "m")
    warm, cold = run(OLD + NEW, "day2.txt", "m", "--init", "m"), run(OLD + NEW, "day2.txt", "cold")
    spec = rig.report("m")["model"]["job"]["matrices"][1]
    return (
        len(warm) < len(cold),
        f"the new matrix has l1 = {spec.get('l1', 0)} and {len(warm)} weights; without --init it has {len(cold)}",
    )


main(case)
