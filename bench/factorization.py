#!/usr/bin/env python3
"""Times factorization beside scikit-surprise's SVD, to the same RMSE on generated ratings.

Run it with a Python that has scikit-surprise. Nightjar's time covers every process from launch to
export. The peer gets more epochs until it is as good, and its loading is timed apart.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

import surprise  # type: ignore[import-not-found]
from train import children_cpu_seconds, output_of

SLACK = 1.002  # The peer may stop this far above Nightjar's RMSE.


def run_peer(folder: Path, target: float, rate: float) -> None:
    reader = surprise.Reader(sep=",", rating_scale=(-10, 20))
    start = time.process_time()
    (train_file,), (test_file,) = (folder / "train").iterdir(), (folder / "test").iterdir()
    train = surprise.Dataset.load_from_file(str(train_file), reader).build_full_trainset()
    print(f"surprise: loading {time.process_time() - start:.1f} CPU-s", flush=True)
    test = [reader.parse_line(line)[:3] for line in test_file.read_text().splitlines()]
    for epochs in 3, 5, 8, 12, 20:
        model = surprise.SVD(
            n_factors=8, n_epochs=epochs, lr_all=rate, reg_all=0.01, random_state=1
        )
        start = time.process_time()
        model.fit(train)
        seconds = time.process_time() - start
        rmse = surprise.accuracy.rmse(model.test(test), verbose=False)
        print(f"surprise: {epochs} epochs, RMSE {rmse:.4f}, {seconds:.1f} CPU-s", flush=True)
        if rmse <= SLACK * target:
            return


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("scratch", type=Path, metavar="SCRATCH")
    parser.add_argument("--rows", type=int, default=5_000_000)
    parser.add_argument("--peer-rate", type=float, default=0.015)
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[1] / "build")
    args, extra = parser.parse_known_args()
    nightjar = args.build / "nightjar"
    with tempfile.TemporaryDirectory(dir=args.scratch) as name:
        folder = Path(name)
        sizes = ["--rows", args.rows, "--test-rows", 200_000, "--files", 1]
        output_of(nightjar, "generate", "ratings", "--out", folder, *sizes)
        files = ["--data", folder / "train", "--eval", folder / "test", "--out", folder / "model"]
        start = children_cpu_seconds()
        output_of(nightjar, "train", "--format", "ratings", *files, *extra)
        report = json.loads((folder / "model/report.json").read_text())
        seconds = max(children_cpu_seconds() - start, report["cpu_seconds"])
        print(f"nightjar: RMSE {report['eval']['rmse']:.4f}, {seconds:.1f} CPU-s", flush=True)
        run_peer(folder, report["eval"]["rmse"], args.peer_rate)


if __name__ == "__main__":
    main()
