#!/usr/bin/python3
"""SECURITY. A job reads its log from a signed URL, and a few lines of the log are damaged. Each save
point's manifest in the model's folder then has that URL with its token, and the damaged lines' raw
values, here an e-mail address. Save points are the default on agents, and those of a cancelled or
failed job stay. Whoever may read the model, such as a serving fleet, can read them.

That broke the promise of docs/reference/security.md that a model's folder has only names, statistics
and hashes, while "the values that a message about damaged lines quotes" stay in the state folder's
logs and the store. The report and the list of inputs leave out a URL's query for the same reason.

--control has no damaged lines."""

from pathlib import Path

from rig import CONTROL, Nginx, apply_brake, end, start, stop, until
from rig.cron_hours import deliver, text_of

TOKEN, ADDRESS = "f00dfacec0ffee11", "alice.smith@example.com"
web = Nginx()
lines = text_of(0, rows=200000).splitlines()
for n in range(500, len(lines) * (not CONTROL), 1000):  # A tenth of the allowed share.
    lines[n] = f"{ADDRESS},s1,u1"
deliver(Path(web.files, "night.csv"), "\n".join(lines) + "\n")
apply_brake()
words = ["--format=csv", "--label=click", "--data", f"{web.url}/night.csv?X-Amz-Signature={TOKEN}"]
words += ["--workers", 1, "--servers", 2, "--step-rows", 50, "--staleness", 0]
job = start("train", *words, "--out", "model", "--save-every", "1s")
until(lambda: any(Path("model/parts").glob("*-save[2-9].manifest")), 80, "save points", every=0.1)
stop(job)
files = [file for file in Path("model").rglob("*") if file.is_file()]
found = {
    f"{what} is in parts/*-{file.name.rpartition('-')[2]}"
    for file in files
    for what, text in (("the token", TOKEN), ("the address", ADDRESS))
    if text.encode() in file.read_bytes()
}
end(bool(found), "; ".join(sorted(found)) or f"none of the folder's {len(files)} files has either")
