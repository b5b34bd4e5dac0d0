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

It needs `--categorical`, so that also parts the codes of a column that was inferred. Flags and crosses gain it too. So does a list, but a row's hash cannot leave out one list's items, so that night counts as one with a new column.
Such a series settles its typed values on its first night after the upgrade. Keeping 0.3.0's notes would have kept a refusal that one stray row had caused.
A column of plain integers is settled as it stands. At first it was not, and two rows of `+7` on that night made every call with integers raise.

## Zeros that come later

After a first night of `10001` and `94110`, a later `02134` scored 0.52, and a typed 2134 scored 0.24, as unseen. Release 0.3.0 had that right, by merging.

| Option | Why not |
| --- | --- |
| Leave it: the text of 2134 is `2134`. | pandas reads such a column as integers, so the usual call gets a wrong score and no error. |
| Refuse short integers, or that night. | A column of plain integers must take them, and `010` after `10` must be learnt. |
| Fill to the first night's one width. | After `10` to `99`, a later `7` would be missed. |
| **Fill only numbers of a length that the column has never had plain.** | Chosen. A later night does decide this spelling, but not what is accepted, and only for numbers that would have scored as unseen. Once plain ones of that length come, they win. |

It still misses `007` in a column that has had `5`: a typed 7 is then `7`. These guesses later gave way to [kinds and doubts](kinds-of-categories.md).

## What stays, and why

Most of `typed_forms`, `learnt_spelling` and `spelling` was expected to go, under the rule that a declared category takes only text. That rule lost. Each remaining part was held against the one that won.

| Part | Without it |
| --- | --- |
| The check of scored files, with `spelling` and `time_shapes` | A file that a spreadsheet has rewritten scores as unseen, with exit code 0. It is the only part that still goes by the latest night and by a count of rows. |
| `form`, `written_digits`, `pads_years`, `has_exact_decimals`, `uuids`, `exceeds_halves`, `fits_floats` | Such typed values would all be refused, also by a model that was trained on them from Parquet, or else score as unseen. |
| `short_years`, `padded_digits`, `ignores_zeros`, `of_numbers`, and respelt fractions | Models of 0.3.0 give other predictions. |
| `has_literals`, `has_kept_fractions`, `longest_padded` | A worker's rows are scored by a model that encodes them otherwise, or are always refused. |

## Cost

A writer that goes from `9.6` to `9.60`, or from `True` to `true`, makes new values, and the gate may refuse that night. So does a float that is widened on its way to CSV.
A string that Python passes in another spelling scores as unseen, with no error.

**Wrong guess:** that the check of scored files could follow the latest night alone. After eight plain nights and a padded one, it refused the plain numbers that the model knew best. It now also asks what the first night had.
