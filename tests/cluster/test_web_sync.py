"""A write to a web server is confirmed only if the server says that it syncs."""

import os
import shutil
from functools import partial

import pytest
from harness import flags, free_ports, wait_until
from storage_servers import answers, start_nginx
from test_deploy import DEPLOY
from test_doubtful_input import CSV, refusal, write_night

PROMISE = "Nightjar-Syncs"


def night(lab, name, out, **more):
    write_night(lab, name, header=True)
    return "train", *flags(**CSV | {"data": name, "out": out} | more)


def files_below(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_no_command_changes_a_model_on_a_server_that_does_not_sync(lab):
    root = lab.folder / "www"
    syncing, silent = (start_nginx(lab, root, syncs=syncs) + "/m" for syncs in (True, False))
    assert PROMISE in refusal(lab, *night(lab, "1.csv", silent))
    assert not files_below(root)

    lab.run(*night(lab, "1.csv", syncing))
    lab.run(*night(lab, "2.csv", syncing, init=syncing))
    lab.run(*night(lab, "3.csv", syncing, init=syncing), "--no-publish")
    before = files_below(root)
    for command in (
        ("rollback", silent),
        ("promote", silent),
        night(lab, "4.csv", silent, init=silent),
    ):
        assert PROMISE in refusal(lab, *command)
    assert files_below(root) == before
    lab.run("predict", silent, "--data", "1.csv")
    lab.run(*night(lab, "4.csv", "local", init=silent))


def test_the_host_of_each_part_must_sync_too(lab):
    home = start_nginx(lab, lab.folder / "home", syncs=False)
    deal = f"location ~ -shard1- {{ return 307 {home}$request_uri; }}"
    out = start_nginx(lab, lab.folder / "front", extra=deal) + "/m"
    assert f"{home} does not say" in refusal(lab, *night(lab, "1.csv", out))


@pytest.mark.parametrize("helper", ["python3", "false"])
def test_the_storage_script_promises_to_sync_only_if_it_can(lab, helper):
    """Without chattr, the script needs its helper, which is in Python."""
    tools = lab.folder / "tools"
    tools.mkdir()
    (tools / "chattr").symlink_to(shutil.which("false"))
    (tools / "python3").symlink_to(shutil.which(helper, path=os.defpath))
    lab.env["PATH"] = f"{tools}:{os.environ['PATH']}:/usr/sbin"
    address = f"127.0.0.1:{free_ports(1)[0]}"
    server = lab.start(DEPLOY / "storage.sh", "storage", address)
    wait_until(lambda: answers(server, f"http://{address}"), "nginx")
    train = night(lab, "1.csv", f"http://{address}/models/m")
    if helper == "python3":
        lab.run(*train)
    else:
        assert PROMISE in refusal(lab, *train) and "cannot sync" in server.output


@pytest.mark.parametrize("chattr", ["true", "false"])
def test_the_storage_script_verifies_large_parts_itself(lab, chattr):
    """With chattr, the script may need its helper for nothing else."""
    tools = lab.folder / "tools"
    tools.mkdir()
    (tools / "chattr").symlink_to(shutil.which(chattr))
    lab.env["PATH"] = f"{tools}:{os.environ['PATH']}:/usr/sbin"
    front, home = (f"127.0.0.1:{port}" for port in free_ports(2))
    for name, *addresses in ("home", home), ("front", front, home):
        server = lab.start(DEPLOY / "storage.sh", name, *addresses)
        wait_until(partial(answers, server, f"http://{addresses[0]}"), "nginx")
    # This server passes on all requests for parts, but for those that would read one.
    no_reads = "if ($request_method = GET) { return 403; }"
    deal = f"location ~ [.](weights|state)$ {{ {no_reads} return 307 http://{front}$request_uri; }}"
    deal += f"location / {{ return 307 http://{front}$request_uri; }}"
    out = start_nginx(lab, lab.folder / "unused", extra=deal) + "/models/m"
    lab.run("generate", "ads", *flags(rows=150_000, test_rows=0, out="ads"))
    options = flags(data="ads/train", format="criteo", model="deep", min_count=1, servers=2)
    lab.run("train", *options, "--out", out, "--no-publish")

    part = next(lab.folder.glob("home/**/*.state"))
    sound = part.read_bytes()
    part.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    done = lab.run("promote", f"http://{front}/models/m", check=False)
    assert done.returncode != 0 and "checksum is wrong" in done.stderr, done.stderr
    part.write_bytes(sound)
    lab.run("promote", out)


def test_a_job_is_not_resumed_once_its_server_has_stopped_syncing(lab, counted):
    stopped, held = lab.folder / "stopped", lab.folder / "held"
    promise = f'set $syncs yes; if (-f {stopped}) {{ set $syncs ""; }}'
    promise += f"add_header {PROMISE} $syncs always;"
    hold = f"location ~ -shard.*-server {{ if (-f {held}) {{ return 503; }} }}"
    out = start_nginx(lab, lab.folder / "www", extra=promise + hold, syncs=False) + "/m"
    options = counted.options(step_rows=10) | {"out": out}
    held.touch()  # The job cannot export, and so cannot end before the cancel.
    job = lab.train(**options)
    job.wait_for(lambda now: now["rows_trained"], "the first rows")
    lab.run("cancel", *job.where)
    assert job.process.wait() == 130
    held.unlink()

    stopped.touch()
    before = files_below(lab.folder / "www")
    again = lab.train(**options).process
    assert again.wait() == 2 and PROMISE in again.output and "Resuming" not in again.output
    assert files_below(lab.folder / "www") == before
    stopped.unlink()
    again = lab.train(**options).process
    assert again.wait() == 0 and "Resuming" in again.output, again.output
