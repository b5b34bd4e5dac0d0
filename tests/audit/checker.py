#!/usr/bin/python3
"""Checks a job's records and model against the five promises. Exits with 1 if one is broken."""

import argparse
import math
import sys
from pathlib import Path

from checks import PROMISES, lags_behind_joiners, read_cells, stalls, violations
from history import History, parse_dump, read_records

SHOWN_VIOLATIONS = 3


def evidence(history: History) -> dict[str, object]:
    """How much each promise was put to the test."""
    attempts, bound = history.attempts, history.job.staleness
    lags = [clock - ticks for _, _, clock, _, _, (ticks, _, _) in read_cells(history)]
    if history.job.elastic:
        lags = [lags.max() for _, _, lags in lags_behind_joiners(history)]
    recorded = {(attempt.task, attempt.number) for attempt in attempts}
    shown = {(n, who[0]) for poll in history.polls for n, who in enumerate(poll["task"]) if who[2]}
    return {
        "attempts recorded": len(attempts),
        "attempts without a record": len(shown - recorded),
        "tasks that joined late": len({attempt.task for attempt in attempts if attempt.missed}),
        "steps sent": sum(len(attempt.sends) for attempt in attempts),
        "steps acknowledged": sum(attempt.saved - attempt.join["step"] for attempt in attempts),
        "half-saved steps found on joining": sum(a.join["half_saved"] for a in attempts),
        "attempts refused": sum(len(attempt.all("refused")) for attempt in attempts),
        "cells read": len(lags),
        "cells read exactly at the bound": lags.count(bound),
        "status answers": len(history.polls),
        "masters seen": len({poll["master"][0][0] for poll in history.polls}),
        "longest stall without faults": round(max([0, *(s[0] for s in stalls(history))]), 2),
    }


def verdict(history: History) -> tuple[bool, str]:
    """Whether nothing is broken, and a report."""
    found = violations(history)
    gaps = {
        "exactly once": history.dump is None and "no model",
        "status never goes backward": not history.polls and "no poller's record",
        "progress": not history.calm and "no time without faults was given",
    }
    lines = [f"{name}: {value}" for name, value in evidence(history).items()]
    for promise, checks in PROMISES.items():
        failed = [check.__name__ for check in checks if check.__name__ in found]
        result = f"NOT CHECKED ({gaps[promise]})" if gaps.get(promise) else "kept"
        lines.append(f"{promise}: {'BROKEN' if failed else result}")
        for name in failed:
            lines.append(f"  {name}, {len(found[name])} times:")
            lines += [f"    {message}" for message in found[name][:SHOWN_VIOLATIONS]]
    return not found, "\n".join(lines)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, nargs="+", help="folders, searched to any depth")
    parser.add_argument("--dump", type=Path, help="the output of `nightjar dump MODEL`")
    parser.add_argument("--calm-from", type=float, help="the Unix time when the last fault ended")
    parser.add_argument("--skew", type=float, default=0.2, help="seconds between clocks (0.2)")
    options = parser.parse_args()
    dump = parse_dump(options.dump.read_text()) if options.dump else None
    if dump == {}:
        sys.exit(f"{options.dump} is empty")
    calm = [(options.calm_from, math.inf)] if options.calm_from else []
    kept, report = verdict(History(read_records(*options.records), dump, calm, options.skew))
    print(report)
    sys.exit(not kept)
