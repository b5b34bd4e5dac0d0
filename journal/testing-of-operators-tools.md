# Testing the operator's tools

A model, acting as an independent tester, tried bb927ef7 as separate processes on two cores of one machine. The old program was 3b752781. The same model then wrote the fixes, so they still need another tester.

## What held

| Trial | Runs | Checked |
| --- | --: | --- |
| The old program's job is killed, and resumed by the new: `count`, `lr`, `fm` and `mf`. Its `deep` job was not resumed, so only the series was tried. | 5 | Rows trained; then a repeat, a copy, an overlap, the next night, `replay` and `rollback`. |
| Its interrupted PyTorch job | 1 | It resumes, and its night is then known. |
| Its job is running, cancelled or suspended after losing one or two servers' machines | 6 | It finishes with no fewer steps than status had shown. |
| Three custom jobs on 4 to 8 agents, with 16 random cancels, resumes, kills, pauses and drains. Half of the runs upgrade midway. | 13 | Each acknowledged step is in the model once, and each job got its own params. |
| Six nights of two elastic series in one queue, with such faults | 4 | Exact counts. |
| 45 random steps of `train`, `promote`, `rollback`, `replay`, backup and restore on a folder with deltas | 3 | The nights that the model holds, and that every listed version opens. |

At 927a7097, with the fixes, interrupted old jobs of `deep`, `count`, `lr` and PyTorch resumed too, as did one degraded job and one random run with an upgrade.

## What broke

- [`cancel` or a deadline ends a last replica](../tests/bugs/handover/cancel-ends-last-replica.py).
- A restored store revives a job that was cancelled [just after the backup](bugs/cancel-just-after-backup-is-undone.md), or [without a master](bugs/cancel-without-master-is-undone.md).
- Rows are trained twice if [one file lacks a column](bugs/file-without-column-trained-twice.md), or [0.4.0 changed the columns](bugs/old-column-change-is-forgotten.md).
- A param's password [cannot be rotated](bugs/rotated-password-discards-steps.md) if it has an `&`, and [is published](bugs/quote-in-password-is-published.md) if it has a quote and a comma.

The random runs found nothing. Every find came from a case that was aimed at an exception in the code, or at a restore.

## Not tried

Agents that are short of memory, which 8b485cc4 is about; cut links between jobs' machines; upgrades with `--out` on S3; and a restore of both the store and `--out`.
