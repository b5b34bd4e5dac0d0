"""A folder's versions and the nights that they hold, as a scheduler and an operator meet them."""

import json
import os
import shutil

import pytest
from storage_servers import start_nginx, start_s3


def write_night(lab, name, hours=2, rows=50, seed=None):
    (lab.folder / name).mkdir(exist_ok=True)
    for hour in range(hours):
        lines = [f"{row % 2},{seed or name}-{hour}-{row}\n" for row in range(rows)]
        (lab.folder / name / f"{hour}.csv").write_text("y,x\n" + "".join(lines))


def night(lab, *data, out="model", code=0, more=(), warm=True):
    words = ["train", "--data", *data, "--format", "csv", "--label", "y", "--model", "count"]
    words += ["--out", out, *(["--init", out] if warm else []), "--workers", 1, "--servers", 2]
    done = lab.run(*words, *more, check=False)
    assert done.returncode == code, done.stderr
    return done.stderr


def rows_in(lab, model="model"):
    return int(lab.dump(model)[0][2])


def states(lab, model="model"):
    listed = json.loads(lab.run("versions", model, "--json").stdout)
    return {entry["version"]: entry["state"] for entry in listed}


@pytest.mark.parametrize("storage", ["path", "http", "s3"])
def test_a_week_with_reruns_and_a_rollback(lab, storage):
    out = "model"
    if storage != "path":
        out = (start_s3(lab) if storage == "s3" else start_nginx(lab, lab.folder / "www")) + "/m"
    for day in "mon", "tue", "wed":
        write_night(lab, day)
        night(lab, day, out=out, more=["--keep", 1] if day == "mon" else [])
    # Version 3 is a delta on the files of 2, so 1 stays in case those are damaged.
    assert states(lab, out) == {3: "current", 2: "earlier", 1: "earlier"}
    for day in "mon", "wed":
        assert "already holds" in night(lab, day, out=out)
    assert (rows_in(lab, out), rows_in(lab, out + "/versions/2.json")) == (300, 200)
    latest = json.loads(lab.run("versions", out, "--json").stdout)[0]
    assert latest["parent"]["version"] == 2 and latest["rows_trained"] == 100
    assert latest["inputs"]["data"] == [str(lab.folder / "wed")] and latest["inputs"]["files"] == 2

    assert "Version 2 is now current" in lab.run("rollback", out).stdout
    assert states(lab, out) == {3: "rolled-back", 2: "current", 1: "earlier"}
    assert rows_in(lab, out) == 200
    assert "already holds" in night(lab, "tue", out=out)
    assert "already holds" not in night(lab, "wed", out=out)
    assert rows_in(lab, out) == 300
    write_night(lab, "thu")
    night(lab, "thu", out=out, more=["--no-delta"])
    # Version 4 is a delta, so its spare stays.
    assert states(lab, out) == {5: "current", 4: "earlier", 3: "rolled-back", 1: "earlier"}
    assert (rows_in(lab, out), rows_in(lab, out + "/versions/4.json")) == (400, 300)
    write_night(lab, "fri")
    night(lab, "fri", out=out, more=["--no-delta"])
    assert states(lab, out) == {6: "current", 5: "earlier", 3: "rolled-back"}
    assert (rows_in(lab, out), rows_in(lab, out + "/versions/5.json")) == (500, 400)


def test_files_are_known_by_their_contents(lab):
    write_night(lab, "today", rows=3000, seed="monday")
    (lab.folder / "today/quiet-hour.csv").write_text("y,x\n")
    night(lab, "today")
    shutil.copytree(lab.folder / "today", lab.folder / "copy", copy_function=shutil.copyfile)
    assert "already holds" in night(lab, "copy", more=["--fresh"])

    with (lab.folder / "today/1.csv").open("a") as file:
        file.write("1,late\n")
    assert "today/1.csv" in night(lab, "today/1.csv", code=2)

    write_night(lab, "today", rows=3000, seed="friday")
    refusal = night(lab, "today", "copy/0.csv", code=2)
    assert "copy/0.csv" in refusal and "today/" not in refusal
    night(lab, "today")
    assert rows_in(lab) == 12_000
    night(lab, "today", more=["--accept", "overlap"])
    assert rows_in(lab) == 18_000


def test_a_copy_of_one_old_file_stops_a_large_night(lab):
    for day in "mon", "tue":
        write_night(lab, day, hours=1100, rows=2)
    night(lab, "mon")
    assert "nothing was trained" in night(lab, "mon")
    shutil.copyfile(lab.folder / "mon/7.csv", lab.folder / "tue/3-again.csv")
    for _ in range(2):
        refusal = night(lab, "tue", code=2)
        assert "1 of these 1101 files" in refusal and "tue/3-again.csv" in refusal
    assert rows_in(lab) == 2200
    (lab.folder / "tue/3-again.csv").unlink()
    night(lab, "tue")
    assert rows_in(lab) == 4400
    assert "tue/700.csv" in night(
        lab, "tue/700.csv", "mon/1.csv", out="b", warm=False, more=["--init", "model"], code=2
    )


@pytest.mark.parametrize("warm", [True, False])
def test_a_corrected_file_of_the_same_size_is_not_taken_for_the_old_one(lab, warm):
    write_night(lab, "mon", rows=9000), write_night(lab, "tue")
    night(lab, "mon", warm=warm)
    night(lab, "tue")
    file = lab.folder / "mon/1.csv"
    file.write_text(file.read_text().replace("0,mon-1-4500", "1,mon-1-4500"))
    refusal = night(lab, "mon", warm=warm, code=2)
    assert "mon/1.csv" in refusal and "changed" in refusal and "mon/0.csv" not in refusal
    assert "mon/1.csv" in night(lab, "mon/1.csv", code=2)
    night(lab, "mon/1.csv", more=["--accept", "overlap"])
    assert "already holds these" in night(lab, "mon")


def test_a_repeat_of_a_first_night_without_init_keeps_the_later_ones(lab):
    for day in "mon", "tue":
        write_night(lab, day)
        night(lab, day, warm=day != "mon")
    assert "already holds" in night(lab, "mon", warm=False)
    assert rows_in(lab) == 200
    night(lab, "mon", warm=False, more=["--epochs", 3])  # An experiment.
    assert rows_in(lab) == 300


def test_the_history_follows_a_model_from_folder_to_folder(lab):
    write_night(lab, "mon"), write_night(lab, "tue")
    night(lab, "mon", out="a")
    night(lab, "tue", out="b", warm=False, more=["--init", "a"])
    shutil.rmtree(lab.folder / "a")
    assert "mon/0.csv" in night(lab, "mon", out="c", warm=False, more=["--init", "b"], code=2)


def test_a_refused_night_is_not_held_until_it_is_promoted(lab):
    lab.run(
        "generate", "clicks", "--out", "logs", "--rows", 8000, "--test-rows", 2000, "--files", 2
    )
    first, second = sorted((lab.folder / "logs/train").iterdir())
    train = ["train", "--format", "criteo", "--eval", "logs/test", "--out", "m", "--init", "m"]
    train += ["--workers", 1, "--servers", 2]
    lab.run(*train, "--data", first, "--l1", 0.5, "--l2", 0.25, "--learning-rate", 0.125)
    for _ in range(2):
        done = lab.run(*train, "--data", second, "--l2", 0, "--max-loss", 0.001, check=False)
        assert done.returncode != 0 and "max-loss" in done.stderr
    assert "refused by max-loss" in lab.run("versions", "m").stdout
    lab.run("promote", "m")
    lab.run(*train, "--data", second, "--l2", 0, "--max-loss", 0.001)
    assert "already holds" in lab.run(*train, "--data", second).stderr
    (matrix,) = json.loads((lab.folder / "m/report.json").read_text())["model"]["job"]["matrices"]
    assert (matrix["l1"], matrix["l2"], matrix["learning_rate"]) == (0.5, 0, 0.125)


def test_a_promotion_that_would_lose_a_later_night_must_name_its_version(lab):
    lab.run(
        "generate", "clicks", "--out", "logs", "--rows", 12000, "--test-rows", 2000, "--files", 3
    )
    first, second, third = sorted((lab.folder / "logs/train").iterdir())
    train = ["train", "--format", "criteo", "--eval", "logs/test", "--out", "m", "--init", "m"]
    train += ["--workers", 1, "--servers", 2]
    lab.run(*train, "--data", first, "--accept", "all")
    assert lab.run(*train, "--data", second, "--max-loss", 0.001, check=False).returncode == 3
    lab.run(*train, "--data", third, "--accept", "all")
    refusal = lab.run("promote", "m", check=False)
    assert refusal.returncode == 2 and "version 3" in refusal.stderr
    assert states(lab, "m")[3] == "current"
    said = lab.run("promote", "m", 2).stdout
    assert said.endswith(f"no longer holds the nights of:\n  version 3 ({third})\n")


@pytest.mark.parametrize("lost", ["parts", "everything"])
def test_rollback_mends_a_storage_host_that_breaks_its_promise_to_sync(lab, lost):
    out = start_nginx(lab, lab.folder / "www") + "/model"
    folder = lab.folder / "www/model"
    write_night(lab, "mon"), write_night(lab, "tue")
    night(lab, "mon", out=out, more=["--keep", 1])
    on_disk = set(folder.rglob("*")) - {folder / "report.json"}
    night(lab, "tue", out=out)
    for file in set(folder.rglob("*")) - on_disk:
        if lost == "everything" or file.parent.name == "parts":
            os.truncate(file, 0)
    assert "nightjar rollback" in lab.run("dump", out, check=False).stderr
    assert "nightjar rollback" in night(lab, "tue", out=out, code=1)
    lab.run("rollback", out)
    assert rows_in(lab, out) == 100
    night(lab, "tue", out=out)
    assert rows_in(lab, out) == 200
