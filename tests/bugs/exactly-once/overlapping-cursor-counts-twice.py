#!/usr/bin/python3
"""A worker with its own parser starts each step ten records before the end of the last, and says so in its cursor.
--control starts each step where the last one ended."""

import rig
from rig import CONTROL, CannotJudge, last_line, main

WORKER = """
import nightjar
from nightjar import Position, StepSummary
task = nightjar.join()
split = 0
while not (grant := task.await_grant(split)).no_more:
    if grant.pending:
        task.tick(0); task.commit()
        continue
    keys = []
    for piece in grant.pieces:
        with open(piece.url, "rb") as file:
            if piece.begin:
                file.seek(piece.begin - 1); file.readline()
            while file.tell() < piece.end and (line := file.readline()):
                keys.append(int(line.split(b":")[1]))
    for start in range(0, len(keys), 100):
        begin, end = max(start - BACK, 0), min(start + 100, len(keys))
        task.push(task.route(0, keys[begin:end]), [1] * (end - begin))
        last = Position(split + 1, 0) if end == len(keys) else Position(split, end)
        task.commit(StepSummary(Position(split, begin), last, rows=end - begin))
    split += 1
task.finish()
"""


def case():
    rig.write("rows.txt", "".join(f"{i % 2} 1:{i}\n" for i in range(1, 20001)))
    job = rig.start_worker(
        '[[matrix]]\nname = "n"\nrule = "count"\n',
        f"BACK = {0 if CONTROL else 10}" + WORKER,
        "--data",
        "rows.txt",
        "--format",
        "libsvm",
        "--out",
        "m",
        "--workers",
        2,
        "--servers",
        2,
    )
    code, text = rig.finish(job)
    if code != 0:
        if CONTROL or "cursor" not in text:
            raise CannotJudge(last_line(text))
        return False, "refused: " + last_line(text)
    counts = [row[0] for row in rig.dump("m").values()]
    twice = sum(n > 1 for n in counts)
    return twice > 0 or len(
        counts
    ) != 20000, f"exit 0; {len(counts)} of 20000 rows in the model, {twice} of them twice"


main(case)
