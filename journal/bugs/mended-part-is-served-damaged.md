# A part that was mended during a load was served damaged

**Found by:** a model that acted as an independent tester.

**How it showed.** `serve` kept refusing a version with a damaged part. `cp -p` mended the part during one of its tries. It took the version up, and 622 of 3,000 scores were wrong, by up to 0.09.

**Cause.** All parts are mapped first, and checked afterwards through their paths. The writer broke the lease in between, so the scorer kept a private copy of the damaged bytes, and checked the mended ones. Without `-p`, the file's new time gave it away for an embedding table. By reading, mapped `lr` weights lacked even that guard.

**Fix.** The checks count only if the lease has lasted through them. Otherwise the load fails, and a scorer that follows the folder tries again. It costs nothing else.

**Tests.** `tests/bugs/serving/mended-part-is-served-damaged.py`, and `LeasedMappingTest.ItTellsWhenItsFileHasBeenWrittenInPlace`.
