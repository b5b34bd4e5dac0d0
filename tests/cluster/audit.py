"""Input for `--model count`, with counts that were made without Nightjar."""

import random
from collections import Counter
from pathlib import Path

from harness import Job, Lab


class CountedInput:
    def __init__(self, folder: Path, rows: int, seed: int = 1, files: int = 8) -> None:
        folder.mkdir()
        self.folder = folder
        self.rows = rows
        draw = random.Random(seed)
        self._counts: Counter[tuple[int, int]] = Counter()
        for index in range(files):
            lines = ["click,a,b,c"]
            for _ in range(index, rows, files):
                values = [int(draw.paretovariate(skew)) for skew in (0.3, 0.7, 2.0)]
                self._counts.update(enumerate(values))
                lines.append(",".join([str(draw.getrandbits(1)), *(f"v{v}" for v in values)]))
            (folder / f"part-{index}.csv").write_text("\n".join(lines) + "\n")

    def options(self, **more: object) -> dict[str, object]:
        return {"data": self.folder, "format": "csv", "label": "click", "model": "count"} | more

    def slow_options(self, **more: object) -> dict[str, object]:
        """Thousands of steps in lockstep, so that the job lasts even on a fast machine."""
        shape = {"workers": 3, "servers": 3, "staleness": 0, "step_rows": max(1, self.rows // 9000)}
        return self.options(report_interval_ms=100, **(shape | more))

    def check(self, job: Job) -> None:
        """Waits for the job."""
        report = job.finish()
        assert (report["rows_trained"], report["rows_skipped"]) == (self.rows, 0)
        self.check_model(job.lab, job.out)

    def check_model(self, lab: Lab, model: object) -> None:
        """Keys are hashes, so it compares the counts in sorted order."""
        counts = sorted(int(line[2]) for line in lab.dump(model))
        assert counts == sorted([self.rows, *self._counts.values()])
