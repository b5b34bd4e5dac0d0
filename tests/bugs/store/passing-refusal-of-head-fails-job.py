#!/usr/bin/python3
"""One passing refusal from S3 ends the job if the request is a HEAD.

S3 answers one request with 400 RequestTimeout, which Nightjar lists as passing. But the reply to a
HEAD has no body, as AWS's page on HeadObject says, so there is no code to read. The bare 400 is
taken for final. Here it meets the master's last look at an input file, after all training.

Kind: false refusal
--control: the same reply goes to a GET of that file.
"""

import rig


def case():
    s3, refused = rig.S3(), []
    rows = "".join(f"{row % 2},a{row % 7},b{row % 100}\n" for row in range(20000))
    s3.objects["logs/day.csv"] = ("click,a,b\n" + rows).encode()

    def hook(request, serve):
        wanted = request.command == ("GET" if rig.CONTROL else "HEAD") and "day.csv" in request.path
        if refused or not wanted or "Starting job" not in job.text:
            return serve()
        refused.append(request.command)
        return s3.error(400, "RequestTimeout")

    job = rig.start(
        *"train --data s3://b/logs --format csv --label click --model count --out m".split()
    )
    s3.hook = hook
    code, text = rig.finish(job)
    if not refused:
        raise rig.CannotJudge("no such request came")
    return code != 0, f"exit {code} after one refused {refused[0]}: {rig.last_line(text)}"


rig.main(case)
