# An empty option swallowed the next one

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** `metrics_file=""` before `no_publish=True` published the trial, and wrote a file named `--no-publish=yes`.

**Cause.** CLI11 takes `--NAME=` to have no value yet, and takes the next word.

**Fix.** The command turns such a word into the name and an empty value, for every subcommand. Most options of a job then refuse it as empty. `--columns` takes it, since an empty name leaves a field out.

**Test.** `tests/bugs/callers/python-train-empty-option-eats-next.py`.
