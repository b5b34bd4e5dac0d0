# Vectors

## The problem

A list of floats, such as a text encoder's embedding, was read as a list of categories. Each number was hashed as its text, so its size was lost. The only way round was a column for each number, which gives each its own buckets and a 16-wide embedding.

## How they reach the network

| Option | Verdict |
| --- | --- |
| A column for each number, made by the parser | Not built, but measured below from split files. A vector of 768 would add 12,288 inputs. |
| Each number as an item of its column, with its value as its share, as `libsvm` has it | Not built. It needs no change of the network, but all of a vector then passes through one embedding of 16, and each number is an id that must be numbered, pulled and pushed. |
| **The numbers as further inputs of the first layer** | Chosen. |

Between the parser and the network, the numbers lie in the row's sparse part, with a tag as a list's items have. A field of their own in `Rows` would take a third of the bytes. But about ten places copy, sample, store or hash rows, among them the level sample and the search for repeated rows, and all of those already handle the sparse part.

A vector's column keeps an ordinary embedding, of two values: present and missing. So the gate sees a vector that has gone empty as it sees any other column.

## Quality

`bench/vectors.py`, two workers, one run each. Each ad has a vector of length 1, and most ads are rare. The times are of a busy machine.

| A million rows, 32 numbers | Log loss | AUC | CPU-seconds |
| --- | --- | --- | --- |
| Left out | 0.34045 | 0.6656 | 4.2 |
| Hashed, as before | 0.34030 | 0.6664 | 13.1 |
| 32 separate columns | 0.32739 | 0.7156 | 8.9 |
| **`--vector`** | **0.32434** | **0.7247** | 5.9 |

## How loud

Each number is centred and divided by its deviation, from the first night's sample, so that no unit matters. A module gets the raw numbers, since its author can scale them. The first guess was one gain for all vectors, of 0.25 at one deviation. That is wrong for wide ones:

| Gain | 0.05 | 0.1 | 0.25 | 0.5 | 1 |
| --- | --- | --- | --- | --- | --- |
| 32 numbers, a million rows | 0.32629 | 0.32503 | **0.32434** | 0.32446 | 0.32511 |
| 256 numbers, 300,000 rows | 0.31618 | **0.31607** | 0.31664 | 0.31870 | 0.32159 |

Both are best where the whole vector has a length of about 1.5, so the gain is 1.5 over the root of the width. Plain standardizing, with a gain of 1, would cost 1.7% on the wide one. The cap of 0.5 for narrow vectors was not measured.

## Never hashed unasked

A column that plainly holds vectors could be inferred, as numbers and times are. But only `deep` can use it, and a list of three prices looks the same until a row has four. So every built-in click model refuses such a column when it is new, and names the three options that settle it. A series that has hashed it goes on, since its weights depend on that.

Lists of whole numbers are never taken for vectors, so a quantized one needs `--vector` and gets no hint.

## A bug that the tests found

A packed list leaves out its empty items. So a vector with one missing number came out one short from Python, from a request and in Parquet's sample, while text and Parquet's rows had it right.

## A week, and jobs without vectors

The level table keeps a few sampled rows, in 48 KB, and a vector of 256 numbers leaves room for only 11. We feared for the calibration. Over six nights of 50,000 such rows it was 0.990 to 1.019, while the AUC rose from 0.697 to 0.734. Wider vectors were not tried.

In a profile of 2 million rows of `generate ads`, the functions of `deep` that changed took under 0.1% of the samples together, their earlier work included. The parsers look for vectors once for each batch.

## The finer rules

The manual states the rules that a user needs. These complete them.

A column looks like vectors if each row has the same count of numbers, three or more, and the sample has over 64 different fractions. A new one is refused also under `lr` and `fm`, and `--list title:,` would hash each number as a category. A series that already hashes such a column goes on, with a warning. To change it, give `--ignore title` for one night, and then `--vector title`.

If most vectors in the sample are damaged, the job is refused before it starts. An empty field and `[]` are missing vectors, and the model learns what that means. `null` and `nan` are missing numbers.
