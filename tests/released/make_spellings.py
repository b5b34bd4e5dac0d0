"""Writes two series, each with its scored file and scores: `zeros` has guessed that a typed 2134
is a later night's 02134, and `bytes` has learnt Polars' Int128 as 16 bytes.

    NIGHTJAR_BUILD=the/release/build PYTHONPATH=tests/cluster \\
        python3 tests/released/make_spellings.py tests/released/0.5.0-spellings.tar.xz

Commit a77cfe63 wrote that archive, which test_category_kinds.py opens. Never remake it.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Lab
from make_fixtures import HERE, strip
from test_category_kinds import LONG_IDS, to_parquet, write_night


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        lab = Lab(folder)
        train = ["train", "--label=click", "--categorical=code", "--workers=1", "--accept=all"]
        for night, codes in enumerate([["10001", "5", "2.5"], ["02134", "5", "007", "4.10"]]):
            write_night(folder / "zeros.csv", codes, night)
            series = [f"--init={HERE}zeros", f"--out={HERE}zeros"]
            lab.run(*train, "--format=csv", f"--data={HERE}zeros.csv", *series)
        to_parquet(lab, "zeros", "Float64")
        write_night(folder / "bytes.csv", LONG_IDS, 0)
        to_parquet(lab, "bytes", "Int128")
        lab.run(*train, f"--data={HERE}bytes.parquet", f"--out={HERE}bytes")
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for model in "zeros", "bytes":
                scores = lab.run("predict", model, "--data", f"{model}.parquet").stdout
                (folder / f"{model}.scores").write_text(scores)
                for entry in model, f"{model}.parquet", f"{model}.scores":
                    archive.add(folder / entry, entry, filter=strip)
        lab.close()


if __name__ == "__main__":
    main()
