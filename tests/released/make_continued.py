"""Writes two series: `counts`, which continues a model of 0.1.0, and `ads`, a column of thousands.

    NIGHTJAR_BUILD=the/release/build PYTHONPATH=tests/cluster \\
        python3 tests/released/make_continued.py tests/released/0.4.0-continued.tar.xz

Commit 3b752781 wrote that archive, which scripts in tests/bugs open. Never remake it.
"""

import os
import random
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Lab
from make_fixtures import HERE, MODIFIED, strip


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        lab = Lab(folder)
        with tarfile.open(Path(__file__).with_name("0.1.0.tar.xz")) as archive:
            archive.extractall(folder / "old")
        old = folder / "old/models/count"
        (old / "model").rename(folder / "counts")
        (old / "train").rename(folder / "mon.csv")
        (old / "test").rename(folder / "tue.csv")
        draw = random.Random(1)
        ads = (draw.randrange(1, 60) for _ in range(4000))
        lines = (f"{int(draw.random() < 0.1 + 0.4 * (ad % 2))},{ad}000\n" for ad in ads)
        (folder / "ads.csv").write_text("click,ad\n" + "".join(lines))
        for file in folder.glob("*.csv"):
            os.utime(file, (MODIFIED, MODIFIED))
        train = ["train", "--format=csv", "--label=click", "--workers=1", "--servers=2"]
        series = [f"--init={HERE}counts", f"--out={HERE}counts"]
        lab.run(*train, "--model=count", f"--data={HERE}tue.csv", *series)
        lab.run(*train, "--categorical=ad", f"--data={HERE}ads.csv", f"--out={HERE}ads")
        lab.close()
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for entry in "counts", "mon.csv", "tue.csv", "ads":
                archive.add(folder / entry, entry, filter=strip)


if __name__ == "__main__":
    main()
