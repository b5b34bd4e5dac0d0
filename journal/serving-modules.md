# Serving modules, and a user that is sent once

A PyTorch module could be trained, but `serve` and `eval` refused it, and `nt.load` kept one version. A ranking request repeated its user for every candidate: 72 KB for 200 of them, of which 65 were repeats.

All times are from a shared machine at a load of 90 to 190 on 32 cores. No quiet machine was used.

## Where the module goes

| Option | Verdict |
| --- | --- |
| A second service, in Python | Not built. The protocol, limits, metrics and changes of version would exist twice. |
| The C++ service, with a hook that takes a request's tensors | Not built. `evaluate` and `poll_seconds` would each need a hook of their own, and `EncodeValues` makes its encoders for every call. |
| **The module is a `Formula`** | Chosen. `Model::Load` asks Python for it, and everything above that is the code of the built-in models. `Scorer.predict` lost its own arithmetic. |

The maker runs inside the load, so a version whose probe fails is refused as a damaged one is, and the old one stays. Four things needed care:

- **Two versions in memory.** A module that takes a layer from a global would have the new weights loaded into the old version. A lock around every `forward` would have cured that, and made all callers wait. The new version is refused instead, unless the shared tensor is a constant with equal values.
- **`apply` under polling.** `scorer.apply(scorer.module.tower, rows)` reads the version twice, so it could mix two. It is refused.
- **Python's exit.** A thread that asks for the GIL during finalization is unwound, which ends the process. An `atexit` hook waits for the calls that are under way, and refuses later ones.
- **Threads.** PyTorch starts a team for each thread that calls it, so a module's files are scored on one. The service has two, and `forward` takes one request at a time, since a module may keep state in its attributes.

The aim was that the service adds under 1 ms to 200 candidates. With the user sent once, HTTP took 0.46, 0.81 and 1.14 ms more than `predict` in three runs of `bench/serving/ranking.py`, Python's HTTP client included. Six shorter runs in turn gave 0.36 to 0.84. With the user repeated it was 0.90 to 1.26. So the aim is met in most runs, and not by much. For `deep` the same gap is 0.27 to 0.43 ms. Pinning the service to one core did not change it.

While the version changed six times in nine seconds, 2,119 requests all had exactly one version's scores, and the slowest took 28 ms.

## One row for all

The rule is NumPy's: a length of 1 fits any other. The limit of 2 million values counts a shared input for every row. Otherwise a request of a few megabytes could ask for 10^12 lookups.

Microseconds for 200 candidates through C, with `deep`, a user of 20 categories and 50 items. These are three runs of each library in turn:

| The user is sent | Encoding it once | And looking its list up once |
| --- | --- | --- |
| in each row | 910, 676, 690 | 620, 604, 744 |
| once | 522, 395, 386 | 255, 255, 325 |
| 200 different users | 1,351, 1,222, 1,120 | 1,005, 1,029, 1,360 |

The first guess was that encoding once would be enough, since `deep` already multiplies equal values once. But it left out lists, so the history was looked up 10,000 times. `CommonLists` finds such lists from the rows themselves, so it needs no flag and helps callers that repeat the user. The scores kept their bits. What remains for each row is to copy the items, and to merge their repeats.

A module gains only the encoding. Over a third of its process's time is one matrix product, which only the module's own code could share.
