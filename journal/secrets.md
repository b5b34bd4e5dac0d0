# Passwords and raw values stay out of what is published

## The problem

A report held every param and the whole command, less whatever a parser took for a URL's login. Each tester found another form, and each fix was one more rule about quotes, slashes and tokens.
Two forms were still open when a model acting as a tester found four that have no `://...@` at all: `?password=P`, `host=h password=P`, `user:P@tcp(h)/db` and `?sig=P`.
The same parser decided which part of a param might change on resuming, so its mistakes also discarded saved steps, or mixed two jobs.

## Options

| Option | Result |
| --- | --- |
| Cut from the first `://` to the last `@` | Tried. It hid the open forms, broke one of 13 scripts, and hid none of the four new forms. |
| More rules | No rule can tell `token=abc` from `mode=abc`. |
| Publish no values, and let the user name what may rotate | Chosen. The search and its six functions are gone. |

## The design

- All params and secrets travel encrypted, as logins did. The job's spec has only the params' names, and its record a signature of each value.
- A signature for each param, and not one for all, lets a message name the param that differs. It also lets `--secret db=` stand in for an earlier `--param db=`, which is what a user needs whose password has just expired.
- A local cluster signs with a fixed key. Its secret lies beside its store, so that key would protect nothing, and a job must resume after the secret's file is lost.
- Output loses each secret's exact text. Python's `repr` escapes quotes and line ends, so each stretch of six or more plain characters between those goes too.
- A job file with `[secret]` often lies in the `--code` folder, where a new password would have counted as other code. It is sent without that table. Cutting the secret's text from every file was rejected, since a short secret would damage code.
- A module's params must be published. Release 0.5.0 promised to cut their logins, so publishing them whole would have leaked on upgrade. One with a URL and an `@` is therefore refused until the user picks `--secret` or `--public-param`. That test never decides what is hidden.
- A job of 0.5.0 stored params as its parser had cut them, and we no longer have that parser. It resumes if the value is equal, differs only in a plain login, or equals the encrypted copy. A cluster drops that copy once a later job has started. An odd param then needs `--secret`.

## Raw values of the logs

A user's id reached the report through an accepted objection of `slices`. Following every text that reaches the folder gave these paths.

| Path | Now |
| --- | --- |
| `slices` names a value, an item or an index | A refusal quotes it. The accepted form says "a value in column 'user'". |
| `uncompared` quotes a reader's error | Likewise two forms. |
| `gate.comparison.error` quotes a reader's error | It goes to the worker's log. |
| `replacements[].detail` quotes a crashed worker, as in `KeyError: 'u17'` | Empty in the report. `status` and `logs` keep it. |
| `words`: text in a column of numbers, even one stray address | Stored as a hash. |
| `cuts`, `empty_spelling`, `untyped_values`, `written_numbers` | Kept, and listed in the manual. Scoring or re-encoding needs the value itself. |

Removing all quoted text from reasons was considered, but that is again a search in free text, and column names are quoted too.

## Tests

`password-outside-login-is-published.py` and `raw-value-is-published.py` in `tests/bugs/security` both failed before. They search every file of the folder. `tests/cluster/test_passwords.py` searches etcd, `status`, `logs` and `ps` too, rotates the secrets, and resumes jobs of 0.5.0.

## The finer rules

The manual states the rules that a user needs. These complete them.

- If a job has failed because the password in `--param db=...` has expired, you can resume it with the new one in `--secret db=...`.
- `--code` sends a job file that has a `[secret]` table without that table, and without its comments.
- In a URL with a login or a port, an `@` in the path must be written as `%40`, because it could also be the end of a password. The same holds for an etcd prefix, where a literal `%40` must then be written as `%2540`.
