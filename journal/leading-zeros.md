# Leading zeros

## The problem

A data frame reads `007` as 7, and writers differ over padding. Each night's sample used to decide whether a column was padded, and to what width.
Every such rule either missed zeros that were rare or came late, or changed the features of numbers that already had weights.

## What was chosen

In a column of codes, `007` and `7` are one value. The first night on which the column has a number settles two things for good:

- **Whether it is a column of codes.** It is if it has more different whole numbers than words, and no number in two spellings.
- **Which spelling is hashed.** If all numbers have one width and some are padded, it is that width. Otherwise it has no zeros. This changes no score, but keeps the usual zip code's feature as 0.2.0 and custom workers have it.

| Alternative | Why not |
| --- | --- |
| Drop the zeros in every column | Some hexadecimal ids are all digits by chance, so nearly every model would need format version 3, and Criteo's columns would leave the fastest path. It also merges codes such as `01` and `001`, where the length is a level. |
| Refuse typed numbers for good after any padded one | One stray `007` would stop a scorer that has always passed integers. |
| List the padded values in the model | A sample misses the rare ones, which were the bug. |
| Let 0.2.0's columns drop zeros too | Their padded values would lose their weights, and their rows' hashes would change. |

## Cost

- Codes that differ only in their zeros share a weight, unless that first night's sample shows such a pair.
- A column of whole numbers is searched for leading zeros, and values that lose some take a slower path.
- Where the hashed spelling is not the written one, the model has format version 3, and refuses a custom worker's encoded rows, as it does for `7.50`.

## Since then

This now holds only for undeclared columns: [a declared category is its text](categories-are-text.md). That page also says when the other columns take a typed 7.
