# A machine that was long gone blocked the continuation for ever

**Found by** a tester (a model). It was a regression of c8896e80.

**How it showed.** A shard had one sound disk, one old one, and one on a machine that never returned. Status promised a continuation, but none came.

**Cause.** A master that awaits a silent machine gives up only after it has shown doubt in itself. It doubts only if it lists a silent machine. That list left out a machine that had lost its server and had not been heard lately, although its disk was still awaited.

**Fix.** The list includes every silent machine with an in-sync disk of the shard, which is the same fact that demands the doubt.

**Test.** `tests/bugs/witnesses/long-gone-machine-blocks-continuation.py`.
