# What a request cannot say: missing values, and lists of one item

The inference protocol's tensors have neither nulls nor lists. A model acting as a tester found a silent wrong score for each.

## A missing value arrives as a word

Triton's and KServe's Python clients pass each element through `str()`, so a data frame's gap arrives as `nan`, `None` or `<NA>`. Where the logs had empty fields, that scored as an unseen value: 0.17 in place of 0.46. `astype(str)` does the same in Python and in files.

| Option | Verdict |
| --- | --- |
| Always read these words as empty | `None` is a real plan or discount, and `NaN` a real token. |
| Refuse the request | Every Triton user would have to fill gaps first, although the meaning is not in doubt. |
| Read a word as empty if it has no weight | Our first plan. In a hashed table an unseen word has another value's weight as often as the table is full, so some columns would stay wrong at random. |
| Merge unsampled words in training too | A row's hash would change on the night when a sample first has the word, and a repeated file could pass. |
| Only in `serve` | The four ways to score would no longer agree. |
| **Note which words any night's sample has had, and read the others as empty in all scored input** | One mask for each column. The encoder applies it, so crosses, lists, Parquet and `explain` follow. |

**A wrong guess.** We took it that a warm start inherits the mask with the encoding. A column of one value and `None` has no type and inherits nothing, so the mask is now carried by the column's name.

**Words that the sample misses.** At first only the sample set the mask. A hundred clicked rows of the plan `None` among 200,000 were then trained as that value and scored as empty, where release 0.5.0 had scored them right.
Merging such a word in training too would only have made the two agree, with the same score. So workers now count each word in the tallies that every step carries, which takes about 1% of the CPU time of an `lr` job on Criteo rows. The share of empty rows is counted only in reads that have such a word: at first it was counted everywhere, which would have added 48 bytes to each step for each of up to 50,000 columns. The master adds the words to the mask before it publishes.

A count of one must not suffice. A single stray `nan` in a billion rows would then turn every gap that Triton's client sends into a value with no weight, for the rest of the series. So a word is left out if the column has over 10,000 gaps for each row with it. That is about as rare as a sample of a megabyte can notice, so it makes no request worse than the sample did. In a column that is never empty, one row is enough.
Below that share there are two worlds with the same request, and we choose the one that is 10,000 times as common in the logs. A job's own `--eval` [asks the servers for those counts](bugs/eval-scores-null-word-as-unseen.md), so it reads words as the published model does.

**What it costs.** A model of 0.5.0 has no mask, so it scores as before until its next night.
`predict` on 3 million Criteo rows took 1.62 to 1.70 s of user time with a new model, and 1.50 to 1.64 s with one of 0.5.0, in five alternating runs of one program on a loaded machine. So the comparisons cost about 5%.

## A batch that is one item wide

A client pads each batch to its longest list, and so sends the shape `[rows, 1]` when no row has two items. That shape also means one text for each row, so the item `Food, Drink` was split in two.

Reading it as items everywhere would break the clients that send every input as `[rows, 1]`, as the manual allows. So the logs decide, through `has_stored_items`:

| The logs had | An array for each row | Flat or binary data |
| --- | --- | --- |
| Plain texts, in which no item can hold the separator | Texts | Texts |
| Parquet lists, or a quoted item with the separator | Items, as in Python | Refused if the two readings differ |

The last case is two worlds with the same bytes, and the message names the shape that states each. One reading has changed: `[["a,b"]]` for a column of Parquet lists was two items, and is now one.

**Tests.** `tests/cluster/test_requests.py`, and `triton-missing-values-score-as-unseen.py` and `one-wide-list-splits-item.py` in `tests/bugs/serving`.
