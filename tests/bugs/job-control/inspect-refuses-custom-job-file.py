#!/usr/bin/python3
"""`inspect` of a custom worker's job file. --control leaves out the matrix's rule."""

from rig import CONTROL, COUNTER, end, run, scratch, write

with scratch():
    write("rows.csv", "click,site\n" + "".join(f"{i % 2},s{i % 7}\n" for i in range(2000)))
    matrix = COUNTER.replace('rule = "count"\n', "") if CONTROL else COUNTER
    write("job.toml", 'data = "rows.csv"\nformat = "csv"\nlabel = "click"\nout = "m"\n' + matrix)
    result = run("inspect", "job.toml")
    end(int(result.code != 0), f"inspect exited {result.code}: {result.last}")
