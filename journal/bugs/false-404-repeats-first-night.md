# One false 404 let a repeated first night replace the model

- **Found by:** A model acting as an independent tester.
- **How it showed:** The command exited 0, and the model held 1000 of 3000 rows.
- **Cause:** `ReadManifest` believed one 404.
- **Fix:** `ReadModelFile` asks twice, for reports and for lists of inputs.
- **Cost:** One more reading of an absent file.
- **Test:** `tests/bugs/trained-once/false-404-repeats-first-night.py`, which fails without the fix.
