"""What a release stored still opens. tests/released/make_fixtures.py describes the archives."""

import collections
import json
import re
import shutil
import tarfile

import pytest
from harness import ROOT, SANITIZED, flags

EARLIER = ["0.1.0", "0.2.0", "0.3.0"]
LATEST = pytest.param("0.4.0", marks=pytest.mark.skipif(SANITIZED, reason="0.3.0 takes its paths"))


@pytest.fixture(params=[*EARLIER, LATEST])
def release(request):
    return request.param


def test_each_release_raises_the_record_version():
    """That number is all by which agents and commands know another release's."""
    build = (ROOT / "CMakeLists.txt").read_text()
    release = re.search(r"project\(\w+ VERSION ([\d.]+)", build)[1]
    source = (ROOT / "src/cluster/records/release.cc").read_text()
    version = int(re.search(r"nightjar record version (\d+)", source)[1])
    releases_since_version_2 = ["0.6.0"]  # Add each new one, and raise the version.
    assert version == 3 + releases_since_version_2.index(release)


def extract(lab, release, case):
    with tarfile.open(ROOT / f"tests/released/{release}.tar.xz") as archive:
        for entry in archive.getmembers():
            if entry.name.startswith(case + "/"):
                entry.name = entry.name.removeprefix(case + "/")
                archive.extract(entry, lab.folder)


def unpack(lab, release, case):
    """Puts the case's files in the lab's folder, and returns the options that made them."""
    if (release, case) == ("0.1.0", "models/fm"):
        pytest.skip("that release had no fm")
    if case == "jobs/fm" and release < "0.3.0":
        pytest.skip("that release's archive has no such job")
    extract(lab, release, case)
    return json.loads((lab.folder / "case.json").read_text())


def next_night(release, *accepted):
    """Its options, with the changelog's step for a model whose nights have no fingerprints."""
    accepted += ("uncompared",) * (release <= "0.2.0")
    return {"data": "more", "init": "model", "accept": ",".join(accepted) or None}


def check_predictions(lab, tolerance):
    expected = [float(line) for line in (lab.folder / "predict").read_text().split()]
    found = [float(line) for line in lab.run("predict", "model", "--data", "test").stdout.split()]
    assert len(set(expected)) > 20
    assert found == pytest.approx(expected, abs=tolerance)


def check_resumed(lab, kind):
    assert json.loads((lab.folder / "model/report.json").read_text())["rows_trained"] == 6000
    if kind == "count":
        assert lab.run("dump", "model").stdout == (lab.folder / "dump").read_text()
    else:
        # The order of two workers' steps differs from run to run.
        check_predictions(lab, {"mf": 0.2, "fm": 0.1}.get(kind, 0.05))


def check_calibrated(lab):
    scores = json.loads(lab.run("eval", "model", "--data", "train", "--json").stdout)
    assert scores["calibration"] == pytest.approx(1, abs=0.01)


@pytest.mark.parametrize("kind", ["criteo", "csv", "libsvm", "mf", "fm", "count", "custom"])
def test_a_model_has_the_same_weights_and_predictions(lab, release, kind):
    unpack(lab, release, f"models/{kind}")
    assert lab.run("dump", "model").stdout == (lab.folder / "dump").read_text() != ""
    if kind not in ("count", "custom"):
        check_predictions(lab, 2e-6)


@pytest.mark.parametrize("kind", ["criteo", "csv", "libsvm", "mf", "fm"])
def test_a_warm_start_reads_the_input_as_the_model_did(lab, release, kind):
    options = unpack(lab, release, f"models/{kind}")
    lines = (lab.folder / "train").read_text().splitlines(keepends=True)
    (lab.folder / "more").write_text("".join(lines[:12]))
    lab.train(**options, **next_night(release), epochs=1).finish()
    assert lab.run("dump", "model").stdout != (lab.folder / "dump").read_text()
    check_predictions(lab, {"mf": 0.2, "fm": 0.1}.get(kind, 0.05))


@pytest.mark.parametrize("kind", ["count", "lr", "mf", "fm", "relays"])
def test_an_interrupted_job_resumes(lab, release, kind):
    if kind == "relays":
        if release != "0.2.0":
            pytest.skip("that release had no relays")
        release, kind = "0.2.0-relays", "count"
    options = unpack(lab, release, f"jobs/{kind}") | {"relay_group": None}
    assert "Resuming" in lab.run("train", *flags(**options)).stderr
    check_resumed(lab, kind)


@pytest.mark.parametrize("case", ["ring-count", "spread-count", "spread-lr"])
@pytest.mark.parametrize("release", ["0.3.0", LATEST])
def test_an_interrupted_job_on_agents_resumes(lab, etcd, release, case):
    options = unpack(lab, release, f"clusters/{case}")
    etcd.restore(lab.folder / "etcd.snapshot")
    (old_job,) = {folder.name for folder in lab.folder.glob("machine-*/servers/*")}
    for index, roles in enumerate(json.loads((lab.folder / "roles.json").read_text())):
        lab.agent(etcd.url, f"machine-{index}", roles=roles, spares=0)
    lab.run("train", *flags(**options, store=etcd.url))
    assert old_job in (lab.folder / "model/report.json").read_text()
    check_resumed(lab, case.split("-")[1])
    if case == "spread-lr":
        check_calibrated(lab)


@pytest.mark.parametrize("release", EARLIER)
@pytest.mark.parametrize("kind", ["count", "lr", "mf"])
def test_a_resumed_job_is_not_trained_again(lab, release, kind):
    options = unpack(lab, release, f"jobs/{kind}")
    assert "Resuming" in lab.run("train", *flags(**options)).stderr
    report = (lab.folder / "model/report.json").read_text()
    shutil.copy(lab.folder / "train", lab.folder / "copy")
    for change in {}, {"data": "copy", "init": options["out"]}:
        # As success does with a default state folder.
        shutil.rmtree(lab.folder / "state", ignore_errors=True)
        before = (lab.folder / "model/report.json").read_text()
        done = lab.run("train", *flags(**options | change), check=False)
        now = (lab.folder / "model/report.json").read_text()
        if release > "0.2.0":
            assert (done.returncode, now) == (0, report), done.stderr
        else:
            # Such a night has no fingerprint. It is refused, or replaces its own model.
            assert done.returncode in (0, 2), done.stderr
            if done.returncode == 2 or (options | change).get("init"):
                assert now == before
            assert json.loads(now).get("parent") == json.loads(report).get("parent")


@pytest.mark.parametrize("release", EARLIER)
def test_a_resumed_click_job_is_calibrated_to_all_of_its_rows(lab, release):
    options = unpack(lab, release, "jobs/lr")
    lab.run("train", *flags(**options | {"relay_group": None}))
    check_calibrated(lab)


def test_a_model_becomes_the_first_version_of_its_folder(lab, release):
    options = unpack(lab, release, "models/criteo")
    (only,) = json.loads(lab.run("versions", "model", "--json").stdout)
    assert (only["version"], only["state"]) == (1, "current")
    lines = (lab.folder / "train").read_text().splitlines(keepends=True)
    (lab.folder / "more").write_text("".join(line[:-1] + "f\n" for line in lines))
    report = lab.train(**options, **next_night(release, "unseen")).finish()
    assert (report["version"], report["parent"]["version"]) == (2, 1)
    lab.run("rollback", "model")
    assert lab.run("dump", "model").stdout == (lab.folder / "dump").read_text()


def test_a_model_that_lists_no_nights_takes_one_only_when_told(lab):
    options = unpack(lab, "0.1.0", "models/count") | {"init": "model", "out": "model"}
    done = lab.run("train", *flags(**options, data="train"), check=False)
    assert done.returncode == 2 and "--accept uncompared" in done.stderr
    lab.run("train", *flags(**options, data="test", accept="uncompared"))
    (lab.folder / "more").write_text("click,user,site,price,score\n1,new,s1,2,3\n0,newer,s2,4,5\n")
    lab.run("train", *flags(**options, data="more"))


def test_the_first_night_after_the_upgrade_can_be_replayed(lab, release):
    options = unpack(lab, release, "models/csv")
    lines = (lab.folder / "train").read_text().splitlines(keepends=True)
    (lab.folder / "more").write_text("".join(lines[:12]))
    lab.train(**options, **next_night(release), epochs=1).finish()
    assert "in place of version 2" in lab.run("replay", "model", 1).stdout


def ids_seen_twice(lab, *files):
    lines = [line for name in files for line in (lab.folder / name).read_text().split()[1:]]
    seen = collections.Counter(value for line in lines for value in line.split(",")[1:])
    return sum(count >= 2 for count in seen.values())


def test_a_deep_model_scores_as_before_and_keeps_its_counts_of_ids(lab):
    options = unpack(lab, "0.4.0", "models/deep")
    assert lab.run("dump", "model").stdout == (lab.folder / "dump").read_text()
    check_predictions(lab, 2e-6)
    rows = "".join(f"{user % 2},u{user},s0\n" for user in range(6000))
    # Counts fade on a later day, so the path names the day of the archived model.
    more = "more-2027-01-09"
    (lab.folder / more).write_text("click,user,site\n" + rows)
    report = lab.train(**options, data=more, init="model").finish()
    assert report["ids"] == ids_seen_twice(lab, "train", more)
    assert report["model"]["version"] == 6


def test_an_interrupted_deep_job_of_two_epochs_resumes_with_its_embeddings(lab):
    options = unpack(lab, "0.5.0-deep-epochs", "job")
    done = lab.run("train", *flags(**options, json=True))
    assert "Resuming" in done.stderr
    assert json.loads(done.stdout)["rows_trained"] == 12_000
    check_predictions(lab, 0.05)


def test_an_interrupted_job_that_counted_hours_resumes(lab):
    options = unpack(lab, "0.5.0-hours", "job")
    assert "Resuming" in lab.run("train", *flags(**options)).stderr
    assert json.loads((lab.folder / "model/report.json").read_text())["rows_trained"] == 6000
    check_calibrated(lab)


def test_an_interrupted_deep_job_keeps_its_counts_of_ids(lab):
    options = unpack(lab, "0.4.0", "jobs/deep")
    done = lab.run("train", *flags(**options, json=True))
    assert "Resuming" in done.stderr
    report = json.loads(done.stdout)
    assert (report["rows_trained"], report["ids"]) == (6000, ids_seen_twice(lab, "train"))
