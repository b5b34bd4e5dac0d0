#!/usr/bin/python3
"""Night 2 is interrupted just after it has published. It is rolled back, and its command is given again."""

from rig import CONTROL, days, end, must, report, run, start, stop, until

days(2, 100000, "logs", 20000)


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
    return sum(int(line.split()[-1]) for line in must("dump", "m").stdout.splitlines())


must(*night(1))
one = total()
job = start(*night(2))
until(lambda: report("m")["version"] == 2, 60, "publication", every=0.001)
if (job.wait(60) if CONTROL else stop(job)) != (0 if CONTROL else 130):
    end(2, "could not judge: the command ended before Ctrl-C")
must("rollback", "m")
again = run(*night(2))
print(again.text, run("versions", "m").text, sep="\n")
held = total() / one
end(
    int(again.returncode == 0 and held != 2),
    f"night 2 exited {again.returncode}, and the model holds {held:g} nights",
)
