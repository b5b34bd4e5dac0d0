#!/usr/bin/python3
"""Night 2 is interrupted just after it has published. It is rolled back, and its command is given again."""

from rig.operator_rig import CONTROL, must, nights, report, run, start, stop, verdict

nights(2, 100000)


def night(day):
    return [
        "train",
        "--data",
        f"logs/{day}/train",
        "--format",
        "criteo",
        "--model",
        "count",
        "--init",
        "m",
        "--out",
        "m",
        "--workers",
        2,
        "--servers",
        2,
        "--weights",
        1000,
    ]


def total():
    return sum(int(line.split()[-1]) for line in run("dump", "m", need=True).stdout.splitlines())


run(*night(1), need=True)
one = total()
job = start(*night(2))
must(lambda: report("m")["version"] == 2, 60, "publication", pause=0.001)
if (job.wait(60) if CONTROL else stop(job)) != (0 if CONTROL else 130):
    verdict(2, "could not judge: the command ended before Ctrl-C")
run("rollback", "m", need=True)
again = run(*night(2))
print(again.said, run("versions", "m").said, sep="\n")
held = total() / one
verdict(
    int(again.returncode == 0 and held != 2),
    f"night 2 exited {again.returncode}, and the model holds {held:g} nights",
)
