"""Input and models on a real web server and a real S3 server."""

import gzip
import json
import os
import signal
import subprocess

import pytest
from harness import BUILD, free_ports
from storage_servers import Proxy, call_s3, put_s3, start_nginx, start_s3


def check_blob_contract(lab, url):
    env = lab.env | {"NIGHTJAR_TEST_FOLDER": url}
    for module, tests in {
        "io/blob": "BlobTest.*",
        "serving/predict": "*.ALateSwap*",
        "registry/model_io": "Vers*",
    }.items():
        program = BUILD / "src" / module / f"{os.path.basename(module)}_test"
        command = [program, f"--gtest_filter={tests}"]
        done = subprocess.run(command, env=env, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr


def test_http(lab, counted):
    url = start_nginx(lab, lab.folder / "www")
    check_blob_contract(lab, url)
    os.symlink(counted.folder, lab.folder / "www/logs")
    counted.check(lab.train(**counted.options(data=url + "/logs", workers=8)))


def test_https_trusts_only_a_known_certificate_for_that_host(lab, counted):
    command = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=a"
    assert lab.start(*command.split(), "-addext", "subjectAltName=IP:127.0.0.1").wait() == 0
    (port,) = free_ports(1)
    tls = f"listen 127.0.0.1:{port} ssl; ssl_certificate ../cert; ssl_certificate_key ../key;"
    start_nginx(lab, lab.folder / "www", extra=tls)
    os.symlink(counted.folder, lab.folder / "www/logs")

    def train(host):
        url = f"https://{host}:{port}"
        job = lab.train(**counted.options(data=url + "/logs"), out=url + "/model", fresh=True)
        job.out = lab.folder / "www/model"
        return job

    def assert_refused(job):
        assert job.process.wait() == 2
        assert "certificate" in job.process.output

    assert_refused(train("127.0.0.1"))
    lab.env["SSL_CERT_FILE"] = str(lab.folder / "cert")
    assert_refused(train("localhost"))
    for _ in range(2):  # The second replaces a model.
        counted.check(train("127.0.0.1"))
    assert lab.dump(f"https://127.0.0.1:{port}/model") == lab.dump("www/model")


def test_status_explains_an_outage_of_the_input_and_the_job_rides_it_out(lab, brake, counted):
    url = start_nginx(lab, lab.folder / "www")
    storage = int((lab.folder / "nginx/pid").read_text())
    os.symlink(counted.folder, lab.folder / "www/logs")
    job = lab.train(**counted.slow_options(data=url + "/logs", workers=1, step_rows=10))
    job.wait_for_progress()
    os.kill(storage, signal.SIGSTOP)
    brake.release()
    job.wait_for(lambda status: "reading input" in status["explanation"], "an explanation")
    os.kill(storage, signal.SIGCONT)
    counted.check(job)


def test_a_web_server_that_cannot_swap_is_refused_before_training(lab, counted):
    url = start_nginx(lab, lab.folder / "www", methods="PUT DELETE")
    job = lab.train(**counted.options(), out=url + "/model")
    assert job.process.wait() != 0
    assert "MOVE gave HTTP 405; a web server for --out must take" in job.process.output


def redirect(pattern, to):
    return f"location ~ {pattern} {{ return 307 {to}; }}"


@pytest.mark.parametrize("other_host", [False, True])
def test_a_model_is_published_where_its_folder_redirects(lab, counted, other_host):
    home = start_nginx(lab, lab.folder / "www").replace("127.0.0.1", "localhost")
    moved = redirect("^/latest/(.*)", f"{home if other_host else ''}/v2/$1")
    front = start_nginx(lab, lab.folder / ("front" if other_host else "www"), extra=moved)
    job = lab.train(**counted.options(), out=front + "/latest")
    assert job.process.wait() == 0, job.process.output
    assert lab.dump(front + "/latest") == lab.dump("www/v2") != []


def test_parts_that_are_redirected_to_other_hosts_are_cleaned_there(lab, counted):
    homes = [start_nginx(lab, lab.folder / f"home{shard}") for shard in (0, 1)]
    deal = [redirect(f"-shard{shard}-", homes[shard] + "$request_uri") for shard in (0, 1)]
    out = start_nginx(lab, lab.folder / "front", extra="".join(deal)) + "/model"
    for night in "first", "second", "third":
        # What a server that was killed in mid-export leaves.
        stray = lab.folder / f"home1/model/parts/1-{night}-shard1-server1-attempt1.weights"
        stray.parent.mkdir(parents=True, exist_ok=True)
        stray.write_text("unpublished")
        job = lab.train(**counted.options(servers=2), out=out, state=night, keep=0, fresh=True)
        assert job.process.wait() == 0, job.process.output
        report = json.loads((lab.folder / "front/model/report.json").read_text())
        assert {str(file.relative_to(lab.folder)) for file in lab.folder.glob("*/*/parts/*")} == {
            f"home{part['shard']}/model/{part['name']}.{ending}"
            for part in report["model"]["parts"]
            for ending in ("weights", "state")
        }
    assert lab.dump(out)


def test_a_lost_reply_to_the_move_still_removes_the_old_model(lab, counted):
    url = start_nginx(lab, lab.folder / "www")
    assert lab.train(**counted.options(), out=url + "/model", state="first").process.wait() == 0
    old_parts = set(lab.folder.glob("www/model/parts/*"))
    assert lab.train(**counted.options(), out=url + "/model", fresh=True).process.wait() == 0
    lost = set()

    def lose_first_reply(request, forward):
        reply = forward()
        if request.command != "MOVE" or request.headers["Destination"] in lost:
            return reply
        return lost.add(request.headers["Destination"])

    with Proxy(url, lose_first_reply) as proxy:
        job = lab.train(**counted.options(), out=proxy.url + "/model", keep=0, fresh=True)
        assert job.process.wait() == 0, job.process.output
    assert "/model/report.json" in lost
    assert old_parts and not any(file.exists() for file in old_parts)
    assert lab.dump("www/model")


def test_a_host_that_refuses_its_parts_is_found_before_training(lab, counted):
    home = start_nginx(lab, lab.folder / "home", methods="off")
    front = start_nginx(lab, lab.folder / "www", extra=redirect("-shard1-", home + "$request_uri"))
    job = lab.train(**counted.options(servers=2), out=front + "/model")
    assert job.process.wait() != 0
    assert "PUT gave HTTP 405; a web server for --out must take" in job.process.output


@pytest.mark.parametrize("limit", ["8k", "32m"])
def test_a_web_server_that_takes_only_small_files_is_found_before_training(lab, counted, limit):
    out = start_nginx(lab, lab.folder / "www", extra=f"client_max_body_size {limit};") + "/model"
    # A warm start's parts are at least as large as its parent's.
    parent = lab.train(**counted.options(servers=2), state="first").finish()
    for part in parent["model"]["parts"]:
        part["bytes"] = 40_000_000 if limit == "32m" else 10_000
        os.truncate(lab.folder / "model" / (part["name"] + ".weights"), part["bytes"])
    del parent["checksum"]
    (lab.folder / "model/report.json").write_text(json.dumps(parent))
    job = lab.train(**counted.options(servers=2), init="model", accept="overlap", out=out)
    assert job.process.wait() != 0
    assert "PUT gave HTTP 413" in job.process.output and "Starting" not in job.process.output


@pytest.mark.parametrize("condition", ["If-None-Match", "If-Match"])
def test_s3_that_refuses_conditional_writes_is_found_before_training(lab, counted, condition):
    def refuse(request, forward):
        return 501 if condition in request.headers else forward()

    with Proxy(start_nginx(lab, lab.folder / "www"), refuse) as proxy:
        lab.env["AWS_ENDPOINT_URL"] = proxy.url
        job = lab.train(**counted.options(), out="s3://bucket/model")
        assert job.process.wait() != 0
    assert "must take conditional writes" in job.process.output
    assert "Starting" not in job.process.output


def test_publishing_aborts_the_uploads_of_killed_servers_but_not_of_later_jobs(lab, counted):
    url = start_s3(lab)
    killed, later = (f"{n}-job-shard0-server0-attempt1.weights" for n in (1, 10**18))
    for name in killed, later:
        call_s3(lab, "POST", f"{url}/model/parts/{name}?uploads=").check_returncode()
    job = lab.train(**counted.options(), out=url + "/model")
    assert job.process.wait() == 0, job.process.output
    uploads = call_s3(lab, "GET", url + "/?uploads=").stdout.decode()
    assert later in uploads and killed not in uploads


def test_s3(lab, counted):
    url = start_s3(lab)
    check_blob_contract(lab, url)
    for index, file in enumerate(counted.folder.iterdir()):
        data = file.read_bytes()
        put_s3(lab, f"{url}/logs/{file.name}", gzip.compress(data) if index % 2 else data)
    counted.check(lab.train(**counted.options(data=url + "/logs", workers=8)))

    lab.env["AWS_SECRET_ACCESS_KEY"] = "wrong"
    job = lab.train(**counted.options(data=url + "/logs"), state="state2", out="model2")
    assert job.process.wait() != 0
    assert "SignatureDoesNotMatch" in job.process.output
