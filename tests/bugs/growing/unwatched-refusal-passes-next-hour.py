#!/usr/bin/python3
"""A fixed bug, as its tester described it.

WRONG ANSWER. An hourly --only-new job runs on agents, and its command is ended, as by Ctrl-C, a
lost terminal or a reboot of the cron machine. The job goes on, and the gate refuses its hour, which
has lost half its clicks. The next run trains that hour together with the one that has arrived since,
publishes both and exits 0. So no command ever reports the refusal.

It breaks the promises of docs/reference/growing-folders.md that a refused hour "cannot pass the gate
among good ones", and that each run exits 2 or 3 until it is mended, removed or accepted.

--control lets the command see its job to the end."""

import signal

from rig import CONTROL, Etcd, agents, end, finish, give_up, start, until, versions
from rig.cron_hours import command, cron, predicted_over_true, published_files, write_plain_hour

store = Etcd().url
agents(store, 3)
where = ["--store", store, "--agents", 3]
for hour in range(24):
    write_plain_hour(hour)
if cron(*where).code != 0:
    give_up("the first day was not trained")
bad = write_plain_hour(24, click_share=0.5).absolute()
job = start(*command(*where))
until(lambda: "Starting job" in job.text, 30, "the job")
if not CONTROL:
    job.send_signal(signal.SIGKILL)
finish(job)
until(lambda: versions("model").get(2) == "refused", 60, "the gate's refusal", every=0.2)
write_plain_hour(25)
result = cron(*where)
passed = bad in published_files()
end(
    passed,
    f"the next run exited {result.code}, and the refused hour is {'' if passed else 'not '}"
    f"published; the model predicts {predicted_over_true():.2f} of a sound day's clicks",
)
