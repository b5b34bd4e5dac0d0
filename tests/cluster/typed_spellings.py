"""Scores each kind of typed value against a model that learnt it in another spelling.

Needs pyarrow. Its argument is the program. It prints what is wrong.
"""

import csv
import datetime
import subprocess
import sys
import uuid
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import nightjar

DAYS = [datetime.date(1950, 1, day) for day in (1, 2)]
MIDNIGHTS = [datetime.datetime(1950, 1, day) for day in (1, 2)]
MOMENTS = [midnight.replace(hour=3, microsecond=120_000) for midnight in MIDNIGHTS]
SHORT_MOMENTS = [str(moment)[:-3] for moment in MOMENTS]
UUIDS = [uuid.UUID(int=0xABCDEF * 2**100 * number) for number in (3, 5)]
TYPED_UUIDS = pa.array([one.bytes for one in UUIDS], pa.uuid())
IDS = [1234567890123456789, 2234567890123456789]
EXACT = ["0.123456789012345678", "0.987654321098765432"]

# The training file's texts, what is scored in place of the first two, and whether that is refused.
CASES = {
    "title": (["False", "True", "maybe"], [False, True], False),
    "bits": (["0", "1", "2"], [False, True], False),
    "words": (["no", "yes", "unknown"], [False, True], True),
    "dates": (list(map(str, DAYS)), MIDNIGHTS, False),
    "midnights": (list(map(str, MIDNIGHTS)), DAYS, False),
    "first_day": (["0001-01-01", "1950-01-01"], [datetime.date.min, DAYS[0]], False),
    "early_days": (
        ["0909-01-01", "0910-02-03"],
        [datetime.date(909, 1, 1), datetime.date(910, 2, 3)],
        False,
    ),
    "short_years": (
        ["909-01-01", "910-02-03"],
        [datetime.date(909, 1, 1), datetime.date(910, 2, 3)],
        False,
    ),
    "slashes": (["1/1/1950", "1/2/1950"], DAYS, True),
    "thousandths": (SHORT_MOMENTS, MOMENTS, False),
    "millionths": (list(map(str, MOMENTS)), MOMENTS, True),
    "with_t": ([midnight.isoformat() for midnight in MIDNIGHTS], MIDNIGHTS, True),
    "zip": (["00097", "10001"], [97, 10001], False),
    "zip_or_word": (["00097", "10001", "unknown"], [97, 10001], False),
    "zip_and_words": (["00097", "120", "unknown"], [97, 120], True),
    "number_or_word": (["97", "10001", "unknown"], [97, 10001], False),
    "prices": (["$5", "$1,000"], [5, 1000], True),
    "commas": (["7,5", "8,5"], [7.5, 8.5], True),
    "cents": (["7.10", "7.20"], [7.1, 7.2], True),
    "versions": (["4.1", "4.10"], [4.1, 4.1], True),
    "decimal_padded": (["7.10", "7.20"], [Decimal("7.10"), Decimal("7.20")], False),
    "long": (["0.123456789012", "0.5"], np.float32([0.123456789012, 0.5]), True),
    "ids": (["123456789", "123456790"], np.float32([123456789, 123456790]), True),
    "budgets": (["50000000", "20240132"], np.float32([50000000, 20240132]), False),
    "truths": (["False", "True", "maybe"], [0, 1], True),
    "answers": (["no", "yes", "unknown"], [0.0, 1.0], True),
    "halves": (["0.1", "0.2"], np.float16([0.1, 0.2]), True),
    "half_ids": (["2049", "2051"], np.float16([2049, 2051]), True),
    "quarters": (["0.25", "7"], np.float16([0.25, 7]), False),
    "decimal_zip": (["00097", "10001"], [Decimal(97), Decimal(10001)], False),
    "decimal_cents": (["7.1", "7"], [Decimal("7.10"), Decimal("7.00")], False),
    "decimal_prices": (["$5.50", "$9.99"], [Decimal("5.50"), Decimal("9.99")], True),
    "decimal_exact": (EXACT, list(map(Decimal, EXACT)), False),
    "uuids": ([*map(str, UUIDS), "unknown"], TYPED_UUIDS, False),
    "capitals": ([str(one).upper() for one in UUIDS], TYPED_UUIDS, True),
    "no_dashes": ([one.hex for one in UUIDS], TYPED_UUIDS, True),
    "ids_or_word": ([*map(str, IDS), "unknown"], list(map(float, IDS)), True),
    "list_ids": ([f"[{one}]" for one in IDS], [[one] for one in IDS], False),
    "list_rounded": ([f"[{one}]" for one in IDS], [[float(one)] for one in IDS], True),
    "list_decimals": (["['$5']", "['$6']"], [[Decimal(5)], [Decimal(6)]], True),
    "list_dates": ([f"['{day}']" for day in DAYS], [[time] for time in MIDNIGHTS], False),
    "list_slashes": (["['1/1/1950']", "['1/2/1950']"], [[day] for day in DAYS], True),
    "list_padded": (["['007']", "['120']"], [[7], [120]], False),
    "list_mixed": (["['007']", "['12']"], [[7], [12]], True),
}
# Strings in another spelling. A file of them is refused, but Python takes each string as it is.
RESPELT = {
    "text_millionths": (SHORT_MOMENTS, list(map(str, MOMENTS)), True),
    "text_dates": ([f"{midnight}.000" for midnight in MIDNIGHTS], list(map(str, DAYS)), True),
    "text_zone": (list(map(str, MIDNIGHTS)), [f"{time}+00:00" for time in MIDNIGHTS], True),
    "text_recased": (["false", "true"], ["False", "True"], True),
    "list_text_rounded": ([f"[{one}]" for one in IDS], [f"[{float(one)}]" for one in IDS], True),
    "list_text_times": (
        [f"['{time}']" for time in MIDNIGHTS],
        [[time.isoformat()] for time in MIDNIGHTS],
        True,
    ),
}
CASES |= RESPELT


def run(*words):
    return subprocess.run([sys.argv[1], *words], capture_output=True, text=True, check=False)


def by_command(columns):
    pq.write_table(pa.table(columns), "scored.parquet")
    done = run("predict", "model", "--data", "scored.parquet")
    return done.stderr if done.returncode != 0 else np.array(done.stdout.split(), np.float32)


def by_python(columns):
    try:
        return model.predict(columns)
    except nightjar.Error as error:
        return str(error)


with open("rows.csv", "w", newline="") as file:
    writer = csv.writer(file)
    writer.writerow(["click", *CASES])
    for row in range(600):
        picks = (texts[row % 2 if row % 7 else -1] for texts, _, _ in CASES.values())
        writer.writerow([int(row % 2 == 1 or row % 10 == 0), *picks])
lists = [name for name in CASES if name.startswith("list_")]
types = ["--categorical", ",".join(name for name in CASES if name not in lists)]
types += [f"--list={name}:," for name in lists]
data = ["--data", "rows.csv", "--format", "csv", "--label", "click"]
run("train", *data, *types, "--out", "model").check_returncode()
model = nightjar.load("model")
own = {name: texts[:2] for name, (texts, _, _) in CASES.items()}
expected = by_command(own)
for name, (_, given, is_refused) in CASES.items():
    for score in [by_command] if name in RESPELT else [by_command, by_python]:
        got = score(own | {name: given})
        if not (f"'{name}'" in str(got) if is_refused else np.array_equal(got, expected)):
            print(
                name, score.__name__, "gives", got, "for", "a refusal" if is_refused else expected
            )
