#!/usr/bin/python3
"""The same logs must give the same verdict, level, ids and scores wherever they lie and however they
are written: on a disk, a web server or S3; as CSV or Parquet; under any usual name of a dated folder;
with their times in any zone or unit; and with their amounts in any spelling that has one reading.

Each form of the logs comes once, and the seed draws the rows and pairs the forms with the places.
NIGHTJAR_SEED=N tries another seed.

--control: every form is the plainest one.
"""

import rig

rig.need_pyarrow()

import decimal  # noqa: E402
import io  # noqa: E402
import itertools  # noqa: E402
import os  # noqa: E402
from concurrent.futures import ThreadPoolExecutor  # noqa: E402

import numpy as np  # noqa: E402
import pandas as pd  # noqa: E402
from rig.impression_logs import funnel, impressions, rows_of_series  # noqa: E402

rig.begin(400)
SEED = int(os.environ.get("NIGHTJAR_SEED", 0))
rng = np.random.default_rng(SEED)
web, s3 = rig.Nginx(), rig.S3()
rig.ENV.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
PLACES = itertools.cycle(["disk"] if rig.CONTROL else rng.permutation(["disk", "web", "s3"]))


def forms(*all_forms):
    """Each with a place. The first is the plainest, and the others are compared with it."""
    chosen = [all_forms[0]] * 2 if rig.CONTROL else all_forms
    return [(f"{n}", form, next(PLACES)) for n, form in enumerate(chosen)]


def deliver(place, folder, frame, is_parquet):
    """Stores a frame below a folder, and returns a path by which a listing finds it."""
    data = io.BytesIO()
    (frame.to_parquet if is_parquet else frame.to_csv)(data, index=False)
    name = f"{folder}/part-0.{'parquet' if is_parquet else 'csv'}"
    top = folder.split("/")[0]
    if place == "s3":
        s3.objects[name] = data.getvalue()
        return f"s3://bucket/{top}/"
    rig.write(f"{web.files}/{name}", data.getvalue())
    return f"{web.url if place == 'web' else web.files}/{top}/"


def train(model, data, *more):
    words = ["--format=csv", "--label=click", "--workers=1", "--init", model, "--out", model]
    return rig.run("train", "--data", data, *words, *more)


def scores(model, data):
    done = rig.run("predict", model, "--data", data)
    return np.array(done.out.split(), float) if done.code == 0 else np.array([np.nan])


def each(work, all_forms):
    with ThreadPoolExecutor(3) as pool:
        return list(pool.map(lambda form: work(*form), all_forms))


def levels_follow_folders():
    """The rows have no time, and a holiday is trained after the day that follows it."""

    def day(number, shift):
        frame = pd.DataFrame(impressions(number, range(24), 500, shift, SEED))
        return frame.drop(columns=["ts", "request"])

    days = {8: day(8, 0), 6: day(6, -0.4)}
    asked = deliver("disk", "asked", days[8], False)

    def level(name, form, place):
        folder, is_parquet = form
        for number, frame in days.items():
            data = deliver(place, f"days{name}-{number}/{folder.format(number)}", frame, is_parquet)
            if train(f"days{name}", data, "--accept=all").code != 0:
                return np.nan
        return scores(f"days{name}", asked).mean() / days[8]["click"].mean()

    folders = ["date=2024-03-{:02}", "dt=202403{:02}", "202403{:02}", "2024/03/{:02}"]
    folders += ["year=2024/month=3/day={}", "h=202403{:02}00", "dt=2024-03-{:02}/shop=20200101"]
    all_forms = forms(*((folder, rng.random() < 0.5) for folder in folders))
    levels = each(level, all_forms)
    for form, own in zip(all_forms, levels, strict=True):
        if not (abs(own - levels[0]) < 0.03 and abs(own - 1) < 0.1):
            yield f"{form} gave the level {own:.2f}, and the plainest form {levels[0]:.2f}"


def files_keep_their_order():
    """A web server escapes these names, and `predict` must print their rows as it does from a disk."""
    names = ["a b", "a-b", "a.b", "a=b", "a1", "a:b", "a_b", "aä", "a~b"]
    paths = set()
    for place in "disk", "web", "s3":
        for number, name in enumerate(names[:1] if rig.CONTROL else names):
            frame = pd.DataFrame({"site": [f"s{number}"], "user": "u1"})
            paths.add(deliver(place, f"order/{name}", frame, False))
    printed = {path: tuple(scores("days0", path)) for path in paths}
    if len(set(printed.values())) > 1:
        yield f"the rows came in different orders: {printed}"


def times_are_moments():
    """A night is trained in one form. Every form is then the same night, and scores alike."""
    frame = pd.DataFrame(impressions(31, range(24), 200, seed=SEED))  # Europe's clocks change.
    frame = frame.drop(columns="request").drop_duplicates(["user", "ts"])
    thousandths = pd.to_timedelta(rng.choice([0, 120, 500, 999], len(frame)), unit="ms")
    times = (pd.to_datetime(frame["ts"]) + thousandths).dt.tz_localize("UTC")
    frame["new"] = rng.random(len(frame)) < 0.5
    naive = times.dt.tz_localize(None)
    writers = {
        "CSV": naive,
        "CSV with Z": times.dt.strftime("%Y-%m-%dT%H:%M:%S.%fZ"),
        "CSV in Berlin": times.dt.tz_convert("Europe/Berlin"),
        "CSV in Newfoundland": times.dt.tz_convert("America/St_Johns").map(pd.Timestamp.isoformat),
        "Parquet in ms": naive.dt.as_unit("ms"),
        "Parquet in us in Nepal": times.dt.tz_convert("Asia/Kathmandu").dt.as_unit("us"),
        "Parquet in ns": times.dt.as_unit("ns"),
        # These are other ids, since a number does not say that it is a time.
        "digits in seconds": naive.dt.as_unit("s").astype("int64"),
        "digits in ms": naive.dt.as_unit("ms").astype("int64"),
        "digits of the date": naive.dt.strftime("%Y%m%d%H%M%S"),
    }
    all_forms = forms(*writers)
    paths = {
        name: deliver(place, f"times{name}", frame.assign(ts=writers[form]), "Parquet" in form)
        for name, form, place in all_forms
    }
    written = [name for name, form, _ in all_forms if "digits" not in form]
    first = rng.choice(written)
    options = ["--id=user,ts,new", "--timestamp=ts"]
    if (job := train("times", paths[first], *options)).code != 0:
        rig.give_up(rig.said(job))
    right = scores("times", paths[first])
    for name, form, place in all_forms:
        if not np.array_equal(scores("times", paths[name]), right):
            yield f"{form} on {place} scores otherwise than form {first}"
        if name in written and name != first:
            job = train("times", paths[name], *options)
            if job.code != 0 or rows_of_series("times") != len(frame):
                yield f"{form} on {place} was not taken for the night of form {first}: {job.last}"
                return


def amounts_are_numbers():
    """A few amounts are over 1,000. Training must see the true mean, as a first label or a later one."""
    log = pd.DataFrame(funnel(4, 9600, mean=150)).drop(columns="ts")
    log = log[log["click"] > 0].reset_index(drop=True)
    log["value"] = np.where(log["conversion"] > 0, log["value"].round() + 1, np.nan)
    log.loc[rng.choice(np.flatnonzero(log["conversion"]), 5), "value"] = rng.integers(1001, 1999, 5)

    def texts(spell):
        return lambda values: values.map(spell, na_action="ignore")

    def european(value):
        return f"{value:,.2f} €".translate(str.maketrans(",.", ".,"))

    # By name: how the amounts are written, and whether they have two readings.
    writers = {
        "CSV": (lambda values: values, False),
        "CSV like 1,534": (texts("{:,.0f}".format), False),
        "CSV like 1.534,00 €": (texts(european), False),
        "CSV like 12.000": (texts("{:.3f}".format), False),
        "CSV like 1.534": (texts(lambda value: f"{value:,.0f}".replace(",", ".")), True),
        "Parquet decimals": (texts(lambda value: decimal.Decimal(f"{value:.3f}")), False),
        "Parquet strings like $1,534": (texts("${:,.0f}".format), False),
        "Parquet strings like 1.534": (texts(lambda v: f"{v:,.0f}".replace(",", ".")), True),
    }
    as_first = rng.permutation(len(writers)) % 2

    def judge(name, form, place):
        write, is_unclear = writers[form]
        own, labels = log, ["--label=conversion", "--label=value:given=conversion:loss=gamma"]
        if as_first[int(name)]:
            own, labels = log.dropna().drop(columns="conversion"), ["--label=value:loss=gamma"]
        own = own.drop(columns="click").assign(value=write(own["value"]))
        data = deliver(place, f"amounts{name}", own, "Parquet" in form)
        options = "--format=csv --model=deep --layers=8 --workers=1 --accept=all".split()
        job = rig.run("train", "--data", data, *options, *labels, "--out", f"amounts{name}")
        if is_unclear:
            return None if job.code == 2 and "separator of thousands" in job.err else "not refused"
        if job.code != 0:
            return job.last
        report = rig.report(f"amounts{name}")
        output = report["model"]["job"]["input"]["outputs"][-1]
        trained = report["gate"]["nights"][-1]["outputs"][labels[-1].removeprefix("--label=")]
        mean = trained["label_mean"] * output["scale"]["highest"]
        if int(report["rows_trained"]) % len(own) or abs(mean / log["value"].mean() - 1) > 0.001:
            return f"{report['rows_trained']} rows with the mean {mean}"

    all_forms = forms(*writers)
    for form, fault in zip(all_forms, each(judge, all_forms), strict=True):
        if fault:
            yield f"{form}: {fault}"


faults = [*levels_follow_folders(), *files_keep_their_order()]
faults += [*times_are_moments(), *amounts_are_numbers()]
rig.conclude(faults, f"{len(faults)} forms differ: {'; '.join(faults)}")
