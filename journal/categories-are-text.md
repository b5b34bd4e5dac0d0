# Categories are text

## The problem

Release 0.3.0 let samples decide which spellings were one value, and each night's sample which typed values a column took. Five bugs came from that:
[`4.1` and `4.10`](bugs/versions-4-1-and-4-10-merged.md) were one value, as were [`10` and `010`](bugs/later-zeros-merge.md). A typed 7 [missed `007`](bugs/kept-zeros-score-as-unseen.md).
[One training row](bugs/lone-value-stops-typed-scoring.md) made a working call raise, and so did [a call's size](bugs/respelt-check-depends-on-batch.md).
No sample can tell two versions from two writers of one price, so each earlier fix had moved the fault elsewhere.

## What was chosen

- **A category or an item is its text.** Only an undeclared column of codes still [drops its zeros](leading-zeros.md), and a declared column of `true` and `false` no longer becomes a flag.
- **`7.0` is still `7`.** That rule is fixed, and no sample decides it. pandas writes a column of integers so as soon as one is missing, and a typed 7.0 cannot say which text it was.
- **The first night with two values settles the typed values.** Training spells Parquet's values by the same notes, or a night of integers after one of `02134` would learn `2134`, which no typed call then reaches.
- **Only files are checked for respelling.** A file is a fair sample, and a request is not.

| For typed values | Why not |
| --- | --- |
| Declared categories take only text. | It breaks every caller that passes an integer id. |
| The commonest spelling wins. | `007` among 40 plain numbers would score as unseen again. |
| Any odd row refuses the type. | One slip in the first night would then last as long as the series. So a spelling counts from its second row on. |
| List the odd numbers, and refuse only those. | A call would then fail on some requests only, long after it was tested. |
| Refuse a night whose Parquet has a type that the column does not take. | The gate already judges new values, and its refusal can be lifted. |

## Series that 0.3.0 began

Their weights belong to the merged spellings, and their nights are known by hashes of those features.

| Option | Result |
| --- | --- |
| Go on merging. | The wrong model stays wrong. |
| Read the text from now on. | A column that always wrote `9.60` loses its weights, and a repeated night is no longer recognized. |
| **Add `COL.text`** when a night's sample has two texts that the column merges. | `4.1` and `4.10` went from 0.32 each to 0.17 and 0.46 in one night, and 0.17 and 0.49 after three. `fm` did the same. A shuffled copy of a night of 0.3.0 was still recognized. |

It needs `--categorical`, so that also parts the codes of a column that was inferred. Lists and crosses gain no such feature: a row's hash cannot leave out one list's items.
Such a series settles its typed values on its first night after the upgrade. Keeping 0.3.0's notes would have kept a refusal that one stray row had caused.

## Cost

A writer that goes from `9.6` to `9.60`, or from `True` to `true`, makes new values, and the gate may refuse that night. So does a float that is widened on its way to CSV.
A string that Python passes in another spelling scores as unseen, with no error.

**Wrong guess:** that the check of scored files could follow the latest night alone. After eight plain nights and a padded one, it refused the plain numbers that the model knew best. It now also asks what the first night had.
