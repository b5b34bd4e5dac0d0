# A model that did not load counted as readable

- **Found by:** A model acting as an independent tester.
- **How it showed:** After a flipped bit, `nightjar_model_readable` stayed 1, and a repeated `train` exited 0.
- **Cause:** Both compared only sizes.
- **Fix:** Both verify checksums. The exporter does so in the background, and then rests 100 times as long as that took.
- **Cost:** `metrics` without `--port`, and a `train` that has nothing to do, read the whole model.
- **Test:** `tests/bugs/reporting/damaged-model-raises-no-alert.py`.
