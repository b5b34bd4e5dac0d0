# Decimals, UUIDs and other typed values scored as unseen

- **Found by:** A model acting as an independent tester.
- **How it showed:** A category learnt as `$5.50`, `00097` among words, or UUIDs in capitals scored 0.61 for both 0.21 and 0.98, from Parquet's DECIMAL and UUID or Python's. So did 0 and 1 for `False`, `True` and `maybe`, 16-bit floats, and a list's times in another shape.
- **Cause:** Types that are held as text never met the learnt spelling. Nothing noted the form of UUIDs or whether 16 bits hold the numbers, and scored lists were not checked.
- **Fix:** The model notes those forms. Parquet and Python spell a decimal as they do other numbers, or refuse the value. A list's items get the check of times.
- **Cost:** The model gains fields. Such data is now refused, and must be given as text.
- **Test:** `tests/cluster/typed_spellings.py`, which took over from a script.
