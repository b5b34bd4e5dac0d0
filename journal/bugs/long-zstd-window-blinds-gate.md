# A long zstd window blinded the gate

**Found by** a model, by reading.

**How it showed.** In the second half of a 200 MB night under `zstd --long=30`, a bot wrote a fifth of the rows and never clicked. The night was published. With zstd's usual window, `slices` refused it.

**Cause.** Such an archive has no restart point, so every place beyond 64 MiB moved back to the start. [Excerpts](long-zstd-window-hides-later-rows.md) existed, but only in the survey's nameless file, and only two samples asked for them.

**Fix.** Every index keeps excerpts, and a job's restart file holds them beside its restart points. So every sample reads them, also those that workers read: the parent's sample of `deep`, and the training rows that the gate has scored. The switch `takes_excerpts` is gone.
A place reads up to four excerpts in a row, which lets the gate's 127 places reach its limit of 32 MiB.

The gate had a like blind spot for custom workers, whose jobs index few archives. It now samples through the survey's indexes there.

| Other way | Why not |
| --- | --- |
| Decompress up to each place | 127 places would read the archive about 60 times, each with a window of 1 GiB. |
| One more pass for the gate alone | Workers' samples would stay blind. |

**Cost.** A job with such archives writes the excerpts to its output folder until it publishes: about 32 MiB before compression.

**Test.** `tests/bugs/samples/long-zstd-window-blinds-gate.py`, which failed without the fix.
