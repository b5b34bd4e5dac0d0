# A new worker behind a cut was never replaced while others trained

- **Found by:** A model, with the simulator's lasting damage.
- **How it showed:** Workers were moved into a cut rack, and had no verdict after 29 s. Another task, which only pushed, went on.
- **Cause:** A first contact waits while the primary welcomes others. Any commit without new rows or keys passed for a welcome, and started the limit again.
- **Fix:** A welcome counts only if some worker has lately reported getting through.
- **Cost:** None measured.
- **Test:** `simulate --weather lasting --damage cut-rack`, in about one seed of 150.
