"""Input and models on a real web server and a real S3 server."""

import gzip
import os
import subprocess

from harness import BUILD
from storage_servers import put_s3, start_nginx, start_s3


def check_blob_contract(lab, url):
    env = lab.env | {"NIGHTJAR_TEST_FOLDER": url}
    for module, tests in ("blob", "BlobTest.*"), ("model", "*.ALateSwap*"):
        command = [BUILD / f"src/{module}/{module}_test", f"--gtest_filter={tests}"]
        done = subprocess.run(command, env=env, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr


def test_http(lab, counted):
    url = start_nginx(lab, lab.folder / "www")
    check_blob_contract(lab, url)
    os.symlink(counted.folder, lab.folder / "www/logs")
    counted.check(lab.train(**counted.options(data=url + "/logs", workers=8)))


def test_a_web_server_that_cannot_swap_is_refused_before_training(lab, counted):
    url = start_nginx(lab, lab.folder / "www", methods="PUT DELETE")
    job = lab.train(**counted.options(), out=url + "/model")
    assert job.process.wait() != 0
    assert "MOVE gave HTTP 405; a web server for --out must take" in job.process.output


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
