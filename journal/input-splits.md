# Cutting text so that no row is misread

A worker that starts in the middle of a CSV file cannot see whether it is inside quotes. If a quoted field holds newlines, and its lines
look like rows, a wrong guess trains rows that do not exist. Cursors also count records, so skipping and reading must agree on what a
record is, damaged ones included.

## Options

These were weighed on paper; only the last was built.

| Option | Why not |
| --- | --- |
| Never cut a file that has quotes | Samples can miss the quotes, and one huge file would get one worker. |
| Count quotes in a pass before training | Reads 3 TB twice, and one stray quote flips the rest of the file. |
| Guess from the text after the cut; the previous piece checks | A wrong guess fails a job on a valid file. |
| **Make "record" a local rule, and look back** | Chosen. |

The rule: a line that leaves a quote open starts a longer record only if the quote closes properly. Otherwise that line alone is damaged.
Such a record may have 1 MiB. A piece reads the megabyte before its start. With no quote there, it is done. Otherwise it tries every line
there as the start of a record, and begins at a line that none of them could span. That is exact, not a guess. The cost is one extra
read for each piece, and none for `criteo` or `libsvm`.

One class, `RecordScanner`, applies the rule for both skipping and reading. The tests read each small example in pieces of one byte.

## What was wrong at first

- A quoted record over 1 MiB was a damaged first line, and its inner lines were then read as rows. Now the piece that owns it looks
  16 MiB ahead, and fails the job if the quote closes there. A field longer than that still looked like a stray quote.
  Failing on every quote that stays open so long would have let one stray quote end a night's job, so a second reader now goes on to
  the next quote, or the end of the file, and decides there. It gives up, and refuses the file, after 2 GiB.
- The fuzzer compares any bytes read whole with the same bytes read in pieces on another instruction set. Within 1,000 runs it found two faults.
  ISA-L leaves `avail_in` negative on some corrupt streams. And the scan of a ratings line stopped after the third field, so a later NUL was seen or not
  by vector width. About 550,000 runs after the fixes found nothing more.
- A ratings file saved with its columns in another order was read by position. A header that names all three is now followed.
- A file that changed after its last split was read went unnoticed. The master now checks every file's version before it publishes.
- Input sorted by label is interleaved, 16 pieces to a split. The pieces first took equal turns by records. Pieces are equal in bytes, so a split ended
  on those with the shortest rows: one stretch of 5,000 rows had 461 clicks where 1,250 were due. The turn now goes to the piece that is least far along.

## Archives

This was the design at 692b20d. [Restart points](restart-points.md) have since lifted its limits.

An archive has no entry points, so a large one is one split, and resuming in it decompresses from the start. Cutting it in k pieces costs (k + 1) / 2
times the decompression, which is already most of the cost of reading it.
Only archives of up to 256 MiB of text are cut, and only where the model's quality needs it. Cutting at the boundaries of gzip members or zstd frames
would lift this for files that have them; it is not built.

At first a worker that was skipping held all others at the staleness bound, for as long as the archive was large, which broke the 30-second promise.
It now ticks empty steps while another thread seeks. Those steps do not count as progress, or a worker that crashes on one row would be restarted for ever.
A step that some shard has saved needs its own rows, though, and nothing can be ticked before it. So the seek is also bounded, at 2 GiB of text for a split,
and larger archives are refused. Restart points would not have spared that limit: `gzip` and `zstd` write a single member by default.

Reading and parsing 1.84 GiB of Criteo text took 4.6 to 5.1 s, from gzip or zstd (`input_bench`, three passes each, load 66), and a seek does less.
With two such archives and one worker killed three quarters through, the longest wait for the servers was 0.09 s in both of two runs.
The size is estimated from the archive's start, 6% low for that zstd file; an archive that compresses far better later on can pass the check.

## A million files

With a million one-row files the master peaked at 569 MB, a worker at 102 MB and `train` at 694 MB. The master held every piece as a
protobuf message, and again as a list of files to check before publishing. A worker held 15 s of granted splits, with thousands of pieces each.

A table of files with shared prefixes would have changed the stored plan, the grants and the master. Instead a split of more than four pieces is
one zstd frame, which only its reader unpacks. The master and the wire did not change, and old plans are valid as they are. The planner works on
24-byte segments and makes pieces one split at a time. The peaks are now 64, 33 and 265 MB; the last is the listing itself.

Planning took 7.4 s of a 14.4 s job, and 6.2 s after that change. Sorting each folder's names instead of all paths, and calling `stat` from
16 threads in batches, made it 3.2 s of 11.4. These are single runs at a load of about 50 on 32 cores, with the files in memory.

## A million files

A million files take 64 MB in the master, 33 MB in a worker, and 265 MB and 3 s in `train` (4 workers, files in memory, a busy 32-core machine).

## The finer rules

The manual states the rules that a user needs. These complete them.

- Where input is sorted by label, an archive with a long zstd window gets few workers, and is refused if it needs seeks of over 2 GiB. With over 65,536 files, each split's share of clicks is left to chance.

Training refuses a file that `--data` reaches twice, as with `--data logs logs/monday`, since its rows would be trained twice.

One damaged line can hide many rows. For example, a power cut may leave a megabyte of zeros without a line end. So in a line of 4 KiB or more, zeros, binary bytes and bare CRs are counted by their bytes. The job fails if those exceed `--max-damaged` of the file, or of one worker's part of it.

In `csv` and `ratings`, a quoted field may hold newlines, and a reader that starts inside a very long field could take its lines for rows. So the job also fails on any of these:

- A row of over 1 MiB that has newlines inside quotes.
- A line of over 16 MiB that has a quote.
- A quote that stays open for 2 GiB.

**Order.** `train` samples the input, and chooses an order:

| The input | How it is trained |
| --- | --- |
| Fits none of the cases below | In file order, so the weights are closest to the last files. |
| Has under 200,000 rows | Mixed, which means that each step draws rows from many places. |
| Is sorted by time, forwards or backwards, and has an hour | The last sixteenth of the rows, or the last quarter for `deep`, stays in file order. Earlier rows are mixed with others of the same day, so that each step compares several hours. If the input has many days with dates, `fm` and `deep` mix each day by itself, nearly to the end. PyTorch modules keep file order. |
| Is sorted by the chance of a click, as by an earlier model's score | Mixed. |
| Is sorted or filed by a column such as the site or the user | Mixed. Dates, times and counters do not cause that. Neither do whole numbers from 0 to 23, which count as hours. |
| Is sorted by label | Mixed, with the same share of clicks in each split. Archives are first read through once, and one with a long zstd window may be refused. |

`deep` also mixes [some other nights](../docs/reference/deep.md#training). Ratings are mixed only if they are sorted by rating.

**Web servers.** To list or check 64 files or more, Nightjar sends up to 100 `HEAD` requests at once on one connection. If the server cannot answer those in turn, or `http_proxy` is set, Nightjar asks about each file separately. That takes about a second for 2,400 files at a round trip of 20 ms.

**S3.** If S3 refuses a request because the machine's clock is wrong, Nightjar signs its requests with S3's time.

**Failed transfers.** A temporary refusal is a 408, a 429, a 5xx or one such as S3's `BadDigest`, and the transfer is resumed after it. A read that gets no answer at all is sent again after 15 s and after 35 s. After a 403 or 404, another machine is tried.
