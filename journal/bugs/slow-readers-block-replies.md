# Slow readers block a shard's other replies

**Found by** a model, as the twin of `slow-sender-blocks-intake`. Two workers pulled 115 MB each at 0.5 MB/s, and a third, with a quick link and pulls of 2 MB, stood still.

**Cause.** Unsent replies share 128 MiB, and a reader lost its part only if it took no byte for 2 s.

**Fix.** A reply counts against that limit for 4 s at most, as a request does in `Intake`. A reader that has stopped is still cut off. Cutting off slow readers too would keep the bound, but they would never get their replies.

**Cost.** Memory. That has [since been bounded](slow-link-piles-up-replies.md).

**Test.** `tests/bugs/waits/slow-readers-block-replies.py`.
