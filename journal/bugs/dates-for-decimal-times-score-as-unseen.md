# Dates scored as unseen where times were learnt with `.000`

- **Found by:** A model acting as an independent tester.
- **How it showed:** A category learnt from `2026-01-02 00:00:00.000` scored `2026-01-02` up to 0.38 off.
- **Cause:** [An earlier fix](fractions-of-seconds-score-as-unseen.md) noted such a column as having no known form, which also switched off the check of scored text.
- **Fix:** The model keeps the shapes of its dates and times: the separator, the number of decimals and the kind of zone. Scored text is refused if all its times have another shape, or a fifth of them and at least ten.
- **Cost:** A field is added to a column's encoding.
- **Test:** `ValuesThatAnotherWriterRespeltAreReadOrRefused`, which took over from a script.
