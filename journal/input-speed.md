# Reading, splitting and hashing

Every row passes through this once, so it sets a floor under the job's CPU time. A reader without validation was reported to take 59 ns a Criteo
row on a Zen 5 processor, 23 ns of it the kernel's copy.

All figures here are CPU time on a Zen 4 virtual machine at 2.5 GHz, nearly always busy (load 20 to 700 on 32 cores). There `dd` alone takes 40 to 60 ns a row.
One binary's time moved by a factor of two within minutes, so variants ran alternately, and differences under 10% mean nothing.

## The design

Records are found with `memchr`. For 64 of them at a time, one vector pass writes the field bounds and notices quotes, padding and NULs. Then each column
is loaded, checked, bucketed and hashed 8 rows at a time. Whatever a lane cannot do (a long token, a fraction) falls to the plain code for that field alone.
The hash is one SplitMix64 finalizer for each 8 bytes: a bijection, two multiplications, and a few lines of Python.

## Criteo text

| Change | Result | Kept |
| --- | --- | --- |
| Give the read buffer the file's alignment, modulo 64 | The kernel's copy fell from about 150 to 55 ns a row. | Yes |
| Gather instructions for the loads (commit "Try gather instructions for loading fields") | 234 against 195 ns, best of 36; 221 against 178 later. | No |
| Keep the compiler from vectorizing those loads | 197 against 195. | No |
| Batches of 32 rows | 209 against 197. | No |
| Reads of 32 KiB, not 128 | 213 against 197. | No |
| Fewer vector operations for lengths and masks | 191 against 204; 168 against 178 later. | Yes |
| One VBMI2 byte compress for each 64 bytes | 188 against 191; 165 against 168 later. | No |

I expected the hash to dominate. In the profile the column kernel takes 37%, about half of it the scalar loads that fill the lanes; the kernel's copy
takes 16%, finding fields 15% and finding lines 9%. The result is three to four times the cost of `dd`, where the reader without validation took 2.5 times its copy.
Filling lanes with byte permutes came later: see [step-work.md](step-work.md).

## Every form

`bench/input_forms.py FOLDER 400000`: CPU ns a row, median of five. The two columns ran 20 minutes apart under different loads; the unchanged rows
(criteo, gzip, ratings) show the noise.

| Form | First | After | What changed |
| --- | --- | --- | --- |
| criteo | 184 | 161 | |
| by HTTP | 929 | 262 | libcurl drained the socket into an overflow buffer of megabytes. The transfer now pauses when the caller's buffer is full. |
| by S3 | 476 | 279 | The same. |
| gzip | 632 | 576 | |
| zstd | 685 | 624 | |
| csv | 307 | 165 | |
| csv with spaces in values | 691 | 199 | Only a space next to a separator leaves the vector path. |
| csv, every field quoted | 2,424 | 536 | A running parity of the quote bits checks the quotes 64 bytes at a time. |
| libsvm, 39 entries | 1,074 | 536 | One pass, and 8 digits at once. Back to back the gain was nearer 15%. |
| libsvm with fractions | 2,886 | 943 | Parsed in place, as floats. |
| ratings | 45 | 85 | |
| ratings with `::` | 137 | 90 | |
| 20,000 files of 20 rows | 2,043 | 944 | The vote on a file's separator stops at three lines. |
| the same by HTTP | 16,431 | 13,315 | |

Decompression costs about three times the parsing, so plain text is the cheaper input wherever the network can carry it. A tiny remote file costs about
270 µs of CPU, for a request and a thread; 8 are opened ahead to hide their latency.

Planning took 0.2 s for 20,000 local files and 0.7 s by HTTP. For one zstd file by HTTP it first took 1 s, because each of 32 samples asked for the whole file;
with bounded ranges it takes 0.07 s. Peak memory was 18 MB for both 66 MB and 6 GB of input.
