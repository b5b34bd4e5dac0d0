"""Draws a table with a column of every type, and scores it in every form that Python can hold it.

Needs pyarrow and pandas. `write SEED` writes its files, and `score SEED` checks the folder's model
against the scores of the command, which it reads from standard input.
"""

import csv
import datetime
import decimal
import json
import random
import sys
import uuid
import zoneinfo

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

ROWS = 500


def make_table(seed):
    draw = random.Random(seed)

    def word():
        letters = "".join(draw.choices("abZ7é😀\xa0\t ,.|'\"\\[", k=draw.randrange(12)))
        return " " * draw.randrange(2) + "w" + letters + "x" + " " * draw.randrange(3)

    def real():
        return round(draw.uniform(-9, 9), draw.randrange(4)) * 10.0 ** draw.randrange(-6, 3)

    def moment():
        since = draw.randrange(10**7) + draw.choice([0, 0.5, 0.25])
        return datetime.datetime(2027, 1, 1) + datetime.timedelta(seconds=since)

    def zoned():
        return moment().replace(tzinfo=datetime.UTC).astimezone(zoneinfo.ZoneInfo("Asia/Kolkata"))

    def flag():
        return draw.random() < 0.5

    scalars = {
        "text": (pa.string(), word),
        "bytes": (pa.binary(), lambda: word().encode()),
        "padded": (pa.string(), lambda: f"{draw.randrange(300):03}"),
        "small": (pa.int8(), lambda: draw.randrange(-128, 128)),
        "long": (pa.int64(), lambda: draw.randrange(-(2**52), 2**52)),
        "unsigned": (pa.uint32(), lambda: draw.randrange(2**32)),
        "whole": (pa.float64(), lambda: float(draw.randrange(10**6))),
        "double": (pa.float64(), real),
        "float": (pa.float32(), real),
        "decimal": (pa.decimal128(18, 9), lambda: decimal.Decimal(f"{real():.9f}")),
        "flag": (pa.bool_(), flag),
        "date": (pa.date32(), lambda: moment().date()),
        "clock": (pa.time64("us"), lambda: moment().time()),
        "naive": (pa.timestamp(draw.choice(["ms", "us", "ns"])), moment),
        "zoned": (pa.timestamp(draw.choice(["ms", "us", "ns"]), "Asia/Kolkata"), zoned),
        "uuid": (pa.uuid(), lambda: uuid.UUID(int=draw.getrandbits(128)).bytes),
    }
    columns = {"click": pa.array([int(flag()) for _ in range(ROWS)])}
    for name, (kind, make) in scalars.items():
        pool = [None, *(make() for _ in range(20))]
        # The first is given whichever type is inferred, and the second is declared a category.
        columns[f"any_{name}"] = pa.array(draw.choices(pool, k=ROWS), kind)
        columns[f"category_{name}"] = pa.array(draw.choices(pool, k=ROWS), kind)
        if name in ("text", "padded", "small", "double", "float", "flag", "date", "zoned"):
            lists = [draw.choices(pool, k=draw.randrange(4)) for _ in range(ROWS - 1)]
            columns[f"list_{name}"] = pa.array([None, *lists], pa.list_(kind))
    # Parquet would keep bare ticks, so the file has text.
    spans = [datetime.timedelta(seconds=abs(real())) for _ in range(ROWS - 1)]
    columns["span"] = pa.array([None, *(str(span) for span in spans)])
    return pa.table(columns)


def forms_of(column):
    array = column.combine_chunks()
    yield "Arrow chunks", pa.chunked_array([array[:3], array[3:3], array[3:]])
    yield "Arrow scalars", list(array)
    yield "objects", column.to_pylist()
    yield "pandas over Arrow", pd.Series(pd.arrays.ArrowExtensionArray(column))
    if column.type == pa.uuid():  # These are bare bytes in NumPy.
        return
    yield "NumPy", column.to_numpy()
    yield "pandas", column.to_pandas()
    if pa.types.is_list(column.type):
        yield "Arrow large lists", array.cast(pa.large_list(array.type.value_type))
        return
    yield "Arrow dictionary", array.dictionary_encode()
    yield "pandas categories", column.to_pandas().astype("category")
    if column.type == pa.string():
        indices, entries = array.dictionary_encode().indices, array.dictionary_encode().dictionary
        views = entries.cast(pa.string_view())
        yield "Polars categories", pa.DictionaryArray.from_arrays(indices.cast(pa.uint32()), views)
    if column.type == pa.float32():
        yield "masked NumPy", np.ma.masked_invalid(column.to_numpy())


def write(table):
    """As Parquet, and as CSV with the lists of three writers."""
    pq.write_table(table, "typed.parquet")
    frame = pd.read_parquet("typed.parquet", dtype_backend="numpy_nullable")
    for name in "any_bytes", "category_bytes":
        frame[name] = [value and value.decode() for value in table[name].to_pylist()]
    for name in "any_uuid", "category_uuid":
        frame[name] = table[name].to_pylist()
    frame["any_decimal"] = table["any_decimal"].cast(pa.string()).cast(pa.float64()).to_pandas()
    # A category is its text, so these are written as Parquet's values are spelt.
    for name, spell in ("decimal", "{:f}".format), ("float", spell_float), ("flag", json.dumps):
        values = table[f"category_{name}"].to_pylist()
        frame[f"category_{name}"] = [None if value is None else spell(value) for value in values]

    def spell_time(time):
        text = time.isoformat(timespec="milliseconds").replace("T", " ")
        return text.replace(".000", "").removesuffix("+00:00")

    def in_utc(values):
        return [value and spell_time(value.astimezone(datetime.UTC)) for value in values]

    frame["category_zoned"] = in_utc(table["category_zoned"].to_pylist())
    for name in "category_naive", "category_clock", "any_clock":
        frame[name] = [value and spell_time(value) for value in table[name].to_pylist()]
    for style, quoting in ("python", csv.QUOTE_MINIMAL), ("json", csv.QUOTE_ALL), ("numpy", 0):
        for name in (name for name in table.column_names if name.startswith("list_")):
            rows = [row or [] for row in table[name].to_pylist()]
            if name == "list_zoned":
                rows = map(in_utc, rows)
            elif name == "list_float":
                rows = [[item and float(spell_float(item)) for item in row] for row in rows]
            elif name == "list_date":
                rows = [[day and str(day) for day in row] for row in rows]
            spell = {"python": python_text, "json": json.dumps, "numpy": numpy_text}[style]
            frame[name] = list(map(spell, rows))
        frame.to_csv(f"{style}.csv", index=False, quoting=quoting)


def spell_float(value):
    """A 32-bit float in its fewest digits."""
    return str(np.float32(value))


def python_text(items):
    """Every second list is as `list(array)` gives it."""
    return repr(list(np.array(items)) if len(items) == 2 and None not in items else items)


def numpy_text(items):
    return str(np.array(items, object))


def score(table):
    import nightjar

    expected = np.array(sys.stdin.read().split(), np.float32)
    model = nightjar.load("model")
    columns = dict(zip(table.column_names, table.columns, strict=True))
    inputs = {"Arrow": table, "an Arrow stream": table.to_reader()}
    for backend in "numpy_nullable", "pyarrow":
        frame = pd.read_parquet("typed.parquet", dtype_backend=backend)
        inputs[f"pandas, {backend}"] = frame.assign(
            any_uuid=table["any_uuid"].to_pylist(), category_uuid=table["category_uuid"].to_pylist()
        )
    for name, column in columns.items():
        for form, values in forms_of(column):
            inputs[f"{name} as {form}"] = columns | {name: values}
    for name in "any_padded", "category_padded":
        inputs[f"{name} as numbers"] = columns | {name: columns[name].cast(pa.int32())}
    spans = pa.array(pd.to_timedelta(columns["span"].to_pylist()), pa.duration("us"))
    for form, values in forms_of(pa.chunked_array([spans])):
        inputs[f"span as typed {form}"] = columns | {"span": values}
    for name, data in inputs.items():
        try:
            if not np.array_equal(model.predict(data), expected):
                print(name, "scores differently")
        except nightjar.Error as error:
            print(name, "is refused:", error)

    floats = np.arange(ROWS, dtype=np.float32) + 2**30
    seconds = np.arange(ROWS).astype("m8[s]")
    for values in floats, seconds, pa.array(seconds), pd.Series(seconds).tolist(), [{}] * ROWS:
        try:
            model.predict(columns | {"any_long": values})
            print(values[:1], "passes for an id")
        except nightjar.Error as error:
            assert "any_long" in str(error)


if __name__ == "__main__":
    {"write": write, "score": score}[sys.argv[1]](make_table(int(sys.argv[2])))
