#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""No command resumes a job that 0.3.0 began on input which is "now refused": one value with two
backslashes, or an empty folder beside the others. The repeated command exits 2, and names an option
to change. With that change, which is also the changelog's advice, it is another job: `train` says
"Resume it with the options and files that it had, or discard it with --fresh". Without --state it
discards the saved steps, and starts over. The job's stored plan has already settled how to read.

Kind: false refusal
Cause: Submitter::Examine (src/cli/submit/submit.cc) calls Survey, which judges the input by today's
  rules, although a repeated job needs only the files' digest. FirstDifference then takes the advised
  option for another job.
Fix: identify a repeated job by its listing alone, and judge input only for a new job, as ExamineNew
  does for --eval without --data. The new refusals under --columns are made in Survey too.
Seen: 3 of 3 runs, control 3 of 3.
--control: the value has no backslashes, and no empty folder is named.
"""

import os

import rig

if "NIGHTJAR_RELEASES" not in os.environ:
    rig.give_up("NIGHTJAR_RELEASES is not set")
OLD = os.environ["NIGHTJAR_RELEASES"] + "/b86985e/build/nightjar"
ROWS = 20_000
rig.begin(170)


def command(*more):
    model = ["--model", "count", "--format", "csv", "--label", "click", "--out", "m"]
    pace = ["--workers", 2, "--step-rows", 8, "--staleness", 0, "--report-interval-ms", 20]
    return ["train", *model, *pace, "--state", "state", "--data", "logs", *more]


def resume(value, given, advised):
    """What went wrong, if anything."""
    sites = ((n % 2, value if n == 10 else f"s{n % 20}") for n in range(ROWS))
    rig.write_rows("logs/a.csv", ["click", "site"], sites)
    os.mkdir("quiet-hour")
    job = rig.start(*command(*given), program=OLD)

    def trains():
        status = rig.status("--state", "state", program=OLD)
        return status.get("rows_trained", 0) > 1000 and status

    began = rig.until(trains, 60, "training")
    if rig.stop(job) != 130:
        rig.give_up("the job ended before it was interrupted")
    results = [rig.run(*command(*given))]
    if results[0].code != 0:
        results.append(rig.run(*command(*advised)))
    if results[-1].code != 0:
        return " and then ".join(f"exit {r.code} (...{r.last[-130:]})" for r in results)
    if rig.report("m")["model"]["job"]["id"] != began["job"] or rig.rows("m") != ROWS:
        return "the job was not resumed"


cases = {
    "backslashes": ("share" if rig.CONTROL else r"\\share", [], ["--quote", "double"]),
    "empty folder": ("share", [] if rig.CONTROL else ["quiet-hour"], []),
}
saw = []
for name, case in cases.items():
    with rig.scratch():
        if wrong := resume(*case):
            saw.append(f"{name}: {wrong}")
rig.end(bool(saw), "; ".join(saw) or "both jobs resumed")
