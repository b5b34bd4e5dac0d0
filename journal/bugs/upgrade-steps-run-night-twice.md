# A repeated `run` adds its night twice

**Found by** a model acting as an independent tester. A custom job with `--init m --out m` and no `--data` ended while no command followed it, after Ctrl-C or an upgrade. The repeated command ran it again, on top of its own result.

**Cause.** A succeeded `run` always started over, and without files nothing else could find the repeat.

**Fix.** The job's record says whether a command has told of its success. Until then, the same command prints that result. The cluster keeps up to eight such records beyond the usual two. Refusing every `run` on top of its own version was rejected: that is each night of a job without `--data`.
The script now uses Ctrl-C, since CI has no build of 0.3.0.

**Cost.** One more write to the store. If nobody repeats the interrupted command, the next identical one prints the old result and says so, and does not train.

**Tests.** `tests/bugs/trained-once/upgrade-steps-run-night-twice.py`.
