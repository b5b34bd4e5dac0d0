# A withdrawn resize blames an old loss

**Found by** a model that tested release 0.6.0. The waiting command said that all copies of a shard were gone.

**Cause.** It gave the cause of the chain's last continuation, however old that was.

**Fix.** It does so only if the chain has gone two jobs further since the request.

**Test.** `tests/bugs/reporting/withdrawn-resize-blames-old-loss.py`.

**Cost.** None.
