#!/usr/bin/python3
"""A series publishes deltas, and one bit changes in the oldest file that the current version needs.
`rollback` must find a version that scores as it did: in the series' first chain, and under --keep 1.
--control gives --no-delta."""

from rig import CONTROL, end, flip_middle_bit, must, report, run, train_hour, weights_files

failures = []
for keep in 7, 1:
    model, reports, scores = f"keep{keep}", {}, {}
    for hour in range(4):
        reports[hour + 1] = train_hour(model, hour, "--keep", keep, *["--no-delta"] * CONTROL)
        scores[hour + 1] = must("predict", model, "--data", "hour0.csv").out
    if not CONTROL and "builds_on" not in reports[4]:
        end(2, "could not judge: the last version is no delta")
    flip_middle_bit(weights_files(model, reports[min(reports[4].get("builds_on", [4]))])[0])
    rollback = run("rollback", model)
    if run("predict", model, "--data", "hour0.csv").out != scores[report(model)["version"]]:
        failures.append(f"--keep {keep}: {rollback.last[:120]}")
end(bool(failures), "; ".join(failures) or "both folders went back to a sound version")
