"""What a custom worker is given, and what that opens. OpenSSL's own client plays the worker."""

import hmac
import re
import struct
import subprocess
import sys

from harness import PATIENCE, flags, wait_until

# Saves its assignment, and then holds its task.
WORKER = """
import os, time
open("assignment.part", "wb").write(os.read(int(os.environ["NIGHTJAR_AGENT_FD"]), 1 << 20))
os.rename("assignment.part", "assignment")
time.sleep(1000)
"""


def start(lab, **options):
    """Returns the job, its id, its master's address and what its worker was sent."""
    (lab.folder / "job.toml").write_text('[[matrix]]\nname = "counts"\nrule = "count"\n')
    sent = lab.folder / "assignment"
    sent.unlink(missing_ok=True)
    job = lab.train(
        "job.toml", "--", sys.executable, "-c", WORKER, command="run", workers=1, **options
    )
    wait_until(sent.exists, "the worker")
    log = (lab.folder / "state/logs/agent.log").read_text()
    address = re.findall(r"the master is at (\S+)", log)[-1]
    return job, re.findall(r"joining job (\S+)", log)[-1], address, sent.read_bytes()


def sign(key, text):
    return hmac.new(key, text.encode(), "sha256").hexdigest()


def control(field, body):
    """A frame with one field of pb.Control set."""
    payload = bytes([(field << 3 | 2) & 0x7F | 0x80, field >> 4, len(body)]) + body
    return struct.pack("<II", len(payload), 1) + payload + bytes(-len(payload) % 8)


def send(address, key, frame):
    """Returns the client's log, once the master has hung up."""
    command = ["openssl", "s_client", "-brief", "-ign_eof", "-connect", address]
    command += ["-alpn", "nightjar/3", "-psk", sign(key, "TLS key")]
    command += ["-psk_identity", sign(key, "TLS identity")]
    done = subprocess.run(command, input=frame, capture_output=True, timeout=PATIENCE)
    return done.stderr.decode()


def cancel(job_id):
    return control(30, bytes([0x0A, len(job_id)]) + job_id.encode())


def test_a_worker_gets_a_key_that_opens_only_its_own_part_of_its_own_job(lab):
    job, job_id, address, assignment = start(lab)
    secret = (lab.folder / "state/secret").read_bytes().strip()
    key = sign(secret, f"key of job {job_id}").encode()
    assert key in assignment and secret not in assignment and b"sqlite:" not in assignment

    assert "handshake failure" in send(address, key, cancel(job_id))
    assert job.status()["state"] in ("starting", "running")
    send(address, secret, cancel(job_id))
    assert job.process.wait() != 0 and "cancel" in job.process.output

    later, later_id, address, _ = start(lab, fresh=True)
    assert later_id != job_id
    assert "handshake failure" in send(address, key, cancel(later_id))


def test_a_job_key_cannot_submit_or_cancel_through_the_store(lab, brake, etcd, counted):
    agents = [lab.agent(etcd.url, f"machine-{i}") for i in range(3)]
    job = lab.train(**counted.slow_options(store=etcd.url, agents=3))
    job.wait_for_progress()
    job_id = wait_until(lambda: re.findall(r"joining job (\S+)", agents[0].output), "the agent")[0]
    secret = (lab.folder / "shared-secret").read_bytes().strip()
    (lab.folder / "key").write_text(sign(secret, f"key of job {job_id}"))
    where = flags(store=etcd.url, secret_file="key")
    for words in (["cancel"], ["train", "--fresh", *flags(**counted.options(), out="other")]):
        refused = lab.run(*words, *where, check=False)
        assert refused.returncode == 1 and "another secret" in refused.stderr
    counted.check(job)
