"""The checks between the last row and the published model, which servers and workers share."""

import collections
import random

import pytest
from storage_servers import Proxy, start_nginx

FILES = 300  # More than one worker's check holds.


def is_part(request):
    return request.path.endswith((".weights", ".state"))


@pytest.mark.parametrize("ending", [".weights", ".state"])
def test_each_part_is_read_back_once_and_a_damaged_one_fails_the_job(lab, counted, ending):
    reads, damages = collections.Counter(), True

    def store(request, forward):
        reply = forward()
        if request.command == "GET" and is_part(request):
            reads[request.path.rpartition("/")[2]] += int(reply.getheader("Content-Length"))
        if damages and request.command == "PUT" and request.path.endswith(ending):
            file = lab.folder / "www" / request.path[1:]
            file.write_bytes(file.read_bytes()[:-1] + b"?")
        return reply

    with Proxy(start_nginx(lab, lab.folder / "www"), store) as proxy:
        options = counted.options() | {"out": proxy.url + "/model"}
        job = lab.train(**options)
        assert job.process.wait() == 1
        assert f"{ending} is damaged: its checksum is wrong" in job.process.output
        assert not (lab.folder / "www/model/report.json").exists()
        damages = False
        job = lab.train(**options)
        job.out = lab.folder / "www/model"
        counted.check(job)
    parts = list(job.out.glob("parts/*"))
    assert parts and all(reads[part.name] == part.stat().st_size for part in parts)


@pytest.mark.parametrize("changes", [False, True])
def test_many_remote_files_are_all_looked_up_after_the_export(lab, changes):
    logs = lab.folder / "www/logs"
    logs.mkdir(parents=True)
    draw = random.Random(1)
    for number in range(FILES):
        rows = (f"{draw.randrange(2)},u{number}x{row}\n" for row in range(10))
        (logs / f"{number}.csv").write_text("click,user\n" + "".join(rows))
    looks, exporting = collections.Counter(), False

    def watch(request, forward):
        nonlocal exporting
        if request.command == "PUT" and is_part(request):
            exporting = True
            if changes:
                (logs / "77.csv").write_text("click,user\n1,corrected\n")
        if exporting and request.command == "HEAD" and request.path.startswith("/logs/"):
            looks[request.path] += 1
        return forward()

    with Proxy(start_nginx(lab, lab.folder / "www"), watch) as proxy:
        where = {"data": proxy.url + "/logs/", "out": proxy.url + "/model"}
        job = lab.train(model="count", format="csv", label="click", workers=6, **where)
        assert (job.process.wait() == 0) != changes, job.process.output
    assert (lab.folder / "www/model/report.json").exists() != changes
    if changes:
        assert "77.csv changed while it was in use" in job.process.output
    else:
        assert len(looks) == FILES
