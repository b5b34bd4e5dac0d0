"""Writes the seeds of table_fuzzer beside itself. Needs pyarrow: .tools/pyarrow/bin/python has it.

Pages are small and not compressed, so that an edit reaches the decoders and not only a codec.
"""

import datetime
import decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

FOLDER = Path(__file__).parent
ROWS = range(24)
START = datetime.datetime(2024, 1, 31)
TABLE = pa.table(
    {
        "click": pa.array([row % 2 for row in ROWS], pa.int32()),
        "ad": [None if row % 7 == 0 else f'a "{row % 5}", b' for row in ROWS],
        "price": [row * 1.25 for row in ROWS],
        "bid": [decimal.Decimal(row) / 8 for row in ROWS],
        "mobile": [row % 3 == 0 for row in ROWS],
        "ts": [START + datetime.timedelta(hours=5 * row) for row in ROWS],
        "tags": [[f"t{row + item}" for item in range(row % 3)] for row in ROWS],
    }
)
WRITERS = {
    "dictionary": {"dictionary_pagesize_limit": 60, "use_deprecated_int96_timestamps": True},
    "delta": {
        "data_page_version": "2.0",
        "use_dictionary": False,
        "column_encoding": {"ad": "DELTA_BYTE_ARRAY", "ts": "DELTA_BINARY_PACKED"},
    },
}

for name, options in WRITERS.items():
    pq.write_table(
        TABLE,
        FOLDER / f"{name}.parquet",
        compression="none",
        store_schema=False,
        write_statistics=["ad"],
        row_group_size=18,
        write_batch_size=6,
        data_page_size=1,
        **options,
    )
pyarrow.csv.write_csv(TABLE.drop_columns("tags"), FOLDER / "table.csv")
