# What stored fields may hold

**The problem.** Tokens and raw values reached a model's folder through a save point's manifest and a night's recorded options, and the store through a job's record. Each writer had to remember to clean its own fields.

## Marks

| Option | Verdict |
| --- | --- |
| Marks in comments, and a script that reads them | A mark would change nothing, so each writer would still have to remember. |
| Take a URL's query out as it enters the process, as is done with its login | The logins travel in the record that every agent is sent, and a thousand signed URLs would make that a megabyte. A query can also be what tells two files apart. |
| A protobuf option on each stored field of text or bytes | Chosen. `Redact` walks a message by its marks before it is written to a model's folder, and a test fails on a field without one. |

The scoring library compiles the same messages under another namespace. An option's number can be registered only once in a process, so that copy loses the marks, and `report.json` is still made from a list of allowed fields. Fields of numbers have no marks. Those that hold hashes of values are found by [`forget`'s check](forgetting.md#the-proof) instead.

## The store

A job needs its tokens, so its records cannot be redacted. In etcd, everything under `jobs/`, `queue/` and `history/` is now encrypted under the cluster's secret, at 51 bytes a record. `current` stays readable, since a command with a new secret must be able to see whether the old jobs have ended. Its one free text from a process, a master's last words, loses its queries. A local store lies beside its secret, so it is not encrypted.

## What stays visible

**A printed secret.** The settings of a secret whose names suggest a password, and the secret with a URL's escapes or in base64, are now hidden too. Our first try hid every setting, which took the host's name out of "cannot reach db.invalid". No filter can do more in general: any output is some encoding of the secret, so a worker that leaks it and one that does not can print the same bytes.

**A module's params.** `nt.load` needs them, so they are published. `--param key=abc` is a password in one job and a setting in another, with the same bytes. `--secret` states which. A URL with a query is now refused like one with a login.

**Hashes without a key.** A scorer needs only the model's folder to turn an id into its weight. So whoever can read the folder can score a guessed id beside a random one, whatever the hash. A key would have to be kept from the scorer itself.

**Sampled rows and kept ratings.** These are not needed for scoring, so that argument does not cover them. We considered two cures and built neither.

| Option | Why not |
| --- | --- |
| Encrypt them under the cluster's secret | A local job's secret is deleted with its state folder, and the next night must read them. `forget` has no secret, and must edit them. |
| Move them beside the folder | A model would no longer be one folder, so a copy, a backup or `--init` from it would lose its level table, and `forget` would miss the copy's rows. |

Both need a lasting key or place that the user names, which is a new option. They stay in the known issues, with two tests in `test_forget.py` that are expected to fail.
