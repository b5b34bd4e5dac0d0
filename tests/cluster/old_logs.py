"""The logs behind two archives of tests/released, 0.2.0-nights and 0.5.0-series, which lack them.

No byte of them may change.
"""

import hashlib
import os
from pathlib import Path

# A job's record holds absolute paths. These mean the same wherever the archive is unpacked.
HERE = "/proc/self/cwd/"
MODIFIED = 1_700_000_000
HEADER = "click,a,b,c,d,e,f,g,h\n"
OPTIONS = {"format": "csv", "label": "click", "model": "count", "workers": 1, "servers": 2}
OPTIONS |= {"out": HERE + "model", "state": HERE + "state"}
MANY = 1100
ODD_FILE = 505  # Of that many, release 0.2.0 leaves this one out of its sample.


def rows(seed: object, count: int = 2500) -> list[str]:
    """They all differ, but have so few values that a model of them is small."""
    digits = (hashlib.sha256(f"{seed} {row}".encode()).hexdigest()[:8] for row in range(count))
    return [f"{int(text[0] < '4')},{','.join('v' + d for d in text)}\n" for text in digits]


def save(file: Path, lines: list[str]) -> None:
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text(HEADER + "".join(lines))
    os.utime(file, (MODIFIED, MODIFIED))


def save_day(folder: Path, day: str) -> None:
    for hour in range(3):
        save(folder / day / f"{hour}.csv", rows((day, hour)))


def save_wide(folder: Path, lines: list[str]) -> None:
    """Its header has over 16 KiB, so every night's file begins with the same bytes."""
    header = ",".join(["click", *(name * 2100 for name in "abcdefgh")])
    (folder / "wide.csv").write_text(header + "\n" + "".join(lines))


def save_users(folder: Path, day: str) -> None:
    """The same users each day, of whom 2% click."""
    clicks = (hashlib.sha256(f"{day} {user}".encode()).digest()[0] < 5 for user in range(2500))
    lines = [f"{int(click)}{row[1:]}" for click, row in zip(clicks, rows("users"), strict=True)]
    save(folder / f"users/{day}.csv", lines)


def save_many(folder: Path, odd: str = "new") -> None:
    """One file may repeat a file of Monday's, or another of these."""
    for number in range(MANY):
        save(folder / f"many/{number}.csv", rows(number, 30))
    lines = {"new": rows(ODD_FILE, 30), "monday": rows(("mon", 0)), "copy": rows(ODD_FILE + 1, 30)}
    save(folder / f"many/{ODD_FILE}.csv", lines[odd])


def save_hours(folder: Path, day: int) -> str:
    """A day in folders of hours, with a column `shown` for --trials. Returns the day's path."""
    for hour in range(2):
        file = folder / f"dt=2027-01-0{day}/hour=0{hour}/part.csv"
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("shown," + HEADER + "".join("2," + row for row in rows((day, hour), 300)))
    return f"{HERE}dt=2027-01-0{day}"


# The options of the series in tests/released/0.5.0-series.tar.xz.
SERIES = {
    name: {"format": "csv", "label": "click", "workers": 1, "servers": 2, "weights": 4096}
    | {"init": HERE + name, "out": HERE + name, "keep": 0}
    | more
    for name, more in {"clicks": {"ignore": "shown"}, "totals": {"trials": "shown"}}.items()
}
