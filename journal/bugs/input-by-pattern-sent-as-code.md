# Input named by a pattern is sent as code

**Found by** a model acting as an independent tester. With `--data 'logs/*.csv' --code .` the rows went to the store and every agent, or had the job refused as too large.

**Cause.** The packer took each `--data` for a literal path.

**Fix.** It also leaves out the files that the listing gives, for `--data`, `--eval` and `from`.

**Cost.** Local input is listed once more under `--code`.

**Tests.** `tests/bugs/security/input-by-pattern-sent-as-code.py`.
