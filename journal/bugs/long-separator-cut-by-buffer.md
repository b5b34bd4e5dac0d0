# A separator of several bytes was cut by the read buffer

- **Found by:** A model acting as an independent tester.
- **How it showed:** Sound rows were called damaged, and a field's inner lines were trained.
- **Cause:** Half a separator after a closing quote, at the end of the buffer, read as stray text.
- **Fix:** `IsUndecided` asks for more text wherever the rest of the buffer could begin a separator.
- **Cost:** None.
- **Test:** `tests/bugs/reading/long-separator-cut-by-buffer.py`.
