"""No command's result depends on what the columns are called, however alike their names are."""

import random

import pytest
from harness import flags

ROLES = ["click", "sale", "request", "event", "user", "ad", "site"]
LAYOUTS = ["{}.id", "{}.ID", "{}.I_d", "log.{}.id"]
BARE = ["id", "ID", "Id", "i_d", "i d", "I-D"]
ROWS = 6000


def alike_names(seed):
    """All are `id` without their tables, case and punctuation."""
    draw = random.Random(seed)
    names = [draw.choice(LAYOUTS).format(role) for role in ROLES]
    for place, name in zip(draw.sample(range(len(ROLES)), 3), draw.sample(BARE, 3), strict=True):
        names[place] = name
    return dict(zip(ROLES, names, strict=True))


def write_night(lab, names, night, without=()):
    """Users, ads and sites all have the numbers from 0 up."""
    draw, roles = random.Random(night), [role for role in ROLES if role not in without]
    lines = [",".join(names[role] for role in roles)]
    for row in range(ROWS):
        user, ad, site = draw.randrange(40), draw.randrange(20), draw.randrange(10)
        click = draw.random() < 0.05 + 0.2 * (user % 2) + 0.2 * (ad % 2) + 0.1 * (site % 2)
        values = {"click": int(click), "sale": int(click and draw.random() < 0.5)}
        values |= {"request": f"r{night}-{row}", "event": f"e{night}-{row}"}
        values |= {"user": user, "ad": ad, "site": site}
        lines.append(",".join(str(values[role]) for role in roles))
    path = lab.folder / f"{names['click']}-{night}-{len(roles)}.csv"
    path.write_text("\n".join(lines) + "\n")
    return path.name


def run_series(lab, names, out):
    """Returns each command's exit code, and 80 scores after each command that changes them."""

    def listed(*roles):
        return ",".join(names[role] for role in roles)

    def train(night, without=(), id_role="request", ignored=(), **more):
        usual = {"format": "csv", "label": names["click"], "id": names[id_role], "init": out}
        usual |= {"ignore": listed("sale", "request", "event", *ignored), "out": out}
        usual |= {"categorical": listed("user", "ad", "site"), "workers": 1, "servers": 2}
        usual |= {"weights": 2**22, "staleness": 0, "data": write_night(lab, names, night, without)}
        return lab.run("train", *flags(**usual | more), check=False).returncode

    def scores():
        rows = "".join(f"{n},{n % 20},{n % 10}\n{39 - n},{n % 20},3\n" for n in range(40))
        (lab.folder / "asked.csv").write_text(listed("user", "ad", "site") + "\n" + rows)
        return list(map(float, lab.run("predict", out, "--data", "asked.csv").stdout.split()))

    def forget(role):
        (lab.folder / "values").write_text("1\n2\n3\n")
        words = ["forget", out, "--column", names[role], "--values", "values"]
        return lab.run(*words, check=False).returncode

    codes, scored = {"first night": train(0)}, scores()
    codes["lost column"] = train(1, without=["ad"])
    codes["lost column, and another accepted"] = train(
        1, without=["ad"], accept="columns:" + names["site"]
    )
    codes["other id"] = train(1, id_role="event")
    codes["forget a column that is no feature"] = forget("request")
    codes["forget"] = forget("user")
    scored += scores()
    codes["column gone and ignored"] = train(1, without=["site"], ignored=["site"])
    scored += scores()
    codes["forget a column that has gone"] = forget("site")
    return codes, scored + scores()


def changed_by_forget(scores):
    return [[scores[at + n] != scores[at + 80 + n] for n in range(80)] for at in (0, 160)]


@pytest.mark.parametrize("seed", range(4))
def test_alike_names_give_the_results_of_plain_ones(lab, seed):
    codes, scores = run_series(lab, dict(zip(ROLES, ROLES, strict=True)), "plain")
    assert [name for name, code in codes.items() if code != 0] == [
        "lost column",
        "lost column, and another accepted",
        "other id",
        "forget a column that is no feature",
    ]
    alike_codes, alike_scores = run_series(lab, alike_names(seed), "alike")
    assert alike_codes == codes
    assert changed_by_forget(alike_scores) == changed_by_forget(scores)
    # Names seed the hashes, so any other names move the scores by about 0.02.
    assert alike_scores == pytest.approx(scores, abs=0.06)


def train_on(lab, night, header, **more):
    draw = random.Random(night)
    rows = [[draw.randrange(9) for _ in header] for _ in range(ROWS)]
    lines = [f"{draw.random() < 0.1 + row[0] / 20:d},{','.join(map(str, row))}\n" for row in rows]
    (lab.folder / f"{night}.csv").write_text(f"click,{','.join(header)}\n" + "".join(lines))
    options = {"format": "csv", "label": "click", "categorical": ",".join(header), "workers": 1}
    lab.run("train", *flags(**options, data=f"{night}.csv", out="model", accept="all", **more))


def forget_one(lab, column):
    (lab.folder / "values").write_text("1\n")
    return lab.run("forget", "model", "--column", column, "--values", "values", check=False)


def removed_rows(done):
    """Whether each version, oldest first, lost any."""
    rows = [line.split() for line in done.stdout.splitlines()]
    return [row[1] != "0" for row in sorted(rows) if len(row) == 2 and row[0].isdigit()]


def test_forget_finds_a_column_that_was_respelt_between_versions(lab):
    train_on(lab, 0, ["USER_ID", "site"])
    train_on(lab, 1, ["logs.user_id", "site"])
    assert removed_rows(forget_one(lab, "user_id")) == [True, True]


def test_forget_leaves_a_column_that_a_later_version_shows_to_be_another(lab):
    train_on(lab, 0, ["id", "site"])
    train_on(lab, 1, ["user.id", "id"])
    assert removed_rows(forget_one(lab, "user.id")) == [False, True]


def test_forget_refuses_a_loose_name_that_fits_two_columns(lab):
    train_on(lab, 0, ["user.id", "site"])
    train_on(lab, 1, ["ad.id", "site"])
    done = forget_one(lab, "id")
    assert done.returncode == 2 and "could be the column 'ad.id' or 'user.id'" in done.stderr
    train_on(lab, 2, ["user.id", "ad.id"])
    assert forget_one(lab, "id").returncode == 2
