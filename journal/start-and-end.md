# The two ends of a job

The full night spent 41 s before its first row and 34 s after its last. The targets are 10 s and 12 s. Since then the record of
trained files had added two or three requests for each file.

We rehearsed on one busy 32-core machine: 24,000 URLs on 81 addresses of one nginx, behind a TUN pair that holds each packet for
1 ms; etcd; a submitter pinned to one core; four pinned servers of full size (1.5 GB each) and six workers. Every figure is one run.
That shows the work per file and per server, but not 870 agents, nor what a byte costs on the real machines.

## The start

Launch to a running job took 31 s, and takes 5.3-6.9 s.

| Stage | Before | What was done |
| --- | --- | --- |
| Parsing the job file | 0.02 s | Nothing. We had suspected it |
| Asking about 24,000 files, sampling, planning | 22.8 s, with the next two | 48 threads for remote files instead of 16. Now 3.2 s, of which 2.5 s is CPU |
| Reading both ends of each file, and 256 MiB between | Most of that | Left to the master, during training |
| Indexing the held-out archives | About 1 s for four, by the difference of two runs | Skipped unless this machine's cores would save more than they spend |
| Agents noticing the job, then its master | Up to 4.9 s at 870 agents, on paper | Agents that run no workers look eight times as often |
| The master waiting for more agents | 5.3 s after the last, on paper, when workers outnumber cores | 1 s once nine tenths have come. Servers with their own machines do not wait |
| Servers touching their tables | 7 s | Begun by the agent at launch. 0.2-3.0 s remain after planning |

**Memory.** Touching 1.5 GB took 4.6 s, 0.06 s when repeated at once or after half a second, and 4.2 s after eight seconds: the guest
gives free pages back to its host. So the submitter posts a notice with the size, and a server's agent touches that much and frees it just
before it starts the server. That is now the longest chain, and nothing in a guest can shorten it. It needs the size before planning.
At first only agents without workers did it, so a default cluster got nothing and loaded for 5.5 s. Now the submitter guesses the number of
servers from the agents, and all of them warm if at least a quarter will get one. Pages are touched from up to eight threads.
Not built: touching in the background while serving. The first push hits every huge page, and the server would fall silent again.
Nor starting the servers before the plan exists, which needs a job that can be stored half made.

**The record of files.** Options were a sample only, which weakens the promise; one ranged GET in place of each HEAD, which cannot see
appends; and doing it later. We chose later. A sample of 128 at submission still answers a rerun at once, and the master checks the rest before
anything is published. The price is that a few repeated files among thousands fail a started job rather than the command.

### Bytes

On real machines, planning 1,600 zstd files took 9 s on one core, where a byte from the network costs about 7 ns. We counted requests in nginx's log,
behind a TUN device that holds each packet for 1 ms and spins 7 ns a byte on the submitter's core. The files were 46 MB, real only in their first megabyte.

| Stage | Before, MB | Now, MB | |
| --- | --: | --: | --- |
| Measuring and sampling training archives | 78 | 16 | An archive far larger than the sampled depth is only recognised, not measured |
| The same for held-out archives | About 30 | 8 | |
| Prints of 247 sampled files | 24 | 24 | They are the check |
| Looking for a daily cycle | 151 | 26 | It asked for as many stored bytes as it might want of text, and stopped after a tenth of them |
| Prints of held-out files | 64, on paper | 6 | Their middles are read only if a night has their ends |
| The gate's training sample | 45, on paper | Under 1 | It measured 32 more archives |
| Indexing held-out archives, with three cores or more | 372 | 0 | Remote files share one link, however many cores there are |

Most of it is one change: while a job is submitted, the head of a remote file is fetched in growing steps and kept. The whole plan now takes 82 MB
and 2.8 s. The old code had taken 295 MB and 4.5 s when it failed: with over 64 archives and no closing sample, the gate cut an unopened archive
by bytes. We have no complete figure for it.

We could not reproduce the idle half of the real 9 s. Hosts were met one after another, and a tunnel's first packet can be slow, so now all are met at once.
That is a guess. We had also suspected the `--out` probe's 30 serial requests; they take 0.2 s, and were left.
With 24,000 files the plan takes 7.9 s under a profiler on a shared core, 3.9 s of it one HEAD for each file. That is bound by the core, so overlapping
would gain nothing there, and an index page has no ETags.

The master also waited 1 s for more agents whenever processes outnumbered cores, as they do by default. A new job no longer does once all have come.

## The end

| Stage | Time | |
| --- | --- | --- |
| Asking about every file again | As long as the listing | It came after the export, and now runs beside it |
| Exporting 325 MB from each server | 2.0-3.8 s | A part's two files are now written at once |
| Scoring | 1.8 s for 2 million rows, 2.6-3.8 s for 4 million | It already overlapped the export. It now pulls 32,768 rows at a time, not 8,192 |
| Publishing | 0.04-0.07 s | |

A shard of 160 million weights, 30% full, is 480 MB and takes 0.7-0.9 s to encode. We had expected to vectorize that, but a link of 135 MB/s needs 3.6 s
for it, and the upload began only after the whole file was spooled. Now a file over 24 MiB goes out in chunks as it is written, and falls back to a plain PUT.
What remains is the link of the shard's storage host. Past that, a shard's two files would need different hosts, or fewer than ten bytes a weight.

## An eighth of the night

Eight one-core servers of full size (62.5M weights, three replicas each), 96 workers on 48 cores, 12 one-core storage hosts and a one-core submitter, all virtual machines.
A billion rows in 2,004 links to 72 long-tailed files, so the table stays emptier than a real night's. One run each, summarised by `bench/night_log.py`. It lacks the first contacts of 800 workers with 64 servers.

| Planning | First row | Full speed, 18M rows a second | From 97% to the model | All |
| --: | --: | --: | --: | --: |
| 5.9 s | 8 s | 14 s | 4.0 s | 66 s |

We had blamed the pacer's small first steps for the ramp. Four times as large, they put the job 12M rows ahead at 14 s and 3M behind at 21 s. So the pacer and the grants stay as they were.

**Several parts for a shard.** Sending a shard's two files to different hosts by a new redirect would have hidden the state of existing models, and gains only twofold.
Instead a shard of S deals its rows to k parts, laid out as k × S shards. That is format 2 as it stands, and existing redirects spread it. Dealing costs the server a pass, so small shards and local folders keep one part.

| Export | One part | Several |
| --- | --: | --: |
| Two shards of 570 MB from an 8-core machine, 8 parts each, alternately | 9.8 s, 6.6 s | 4.1 s, 3.6 s |
| Eight shards of 400 MB from one-core servers, 3 parts each | 6.2 s | 7.3 s |

A one-core server is its own limit, and may lose a second.

**A warm start** from that 3.2 GB model loaded for 10.4 s, against 0.3 s when cold. Each server reads 1.2 GB, which is the speed of its one core's network. The full night's shards are a fifth smaller, and smaller again when thinned.

**Planning remote archives.** The submitter read every archive larger than half a worker's share through its one link, to save the workers less than one archive's time. It now does so only if the largest is over a third of the input. That was not timed.
That does not help five epochs over 16 archives. From five epochs on, the rows in flight are so large a part of one epoch that the night is mixed throughout, which needs restart points.
Its pieces also decompressed the text 2.5 times. With a point for each piece, five epochs over 8 local archives took 55 CPU-seconds rather than 76; 0.2.0, which does not mix them, took 37 (one run each, side by side on a busy machine).
Both went with the closing sample: see [level.md](level.md#what-it-gains).

## On one machine

A job of 60 million rows spends about 0.27 s planning, 0.1-0.6 s loading, 0.15 s exporting and 0.5 s exiting. Little of that was gained.

- The exit is the disk discarding the servers' logs as they are deleted. Deleting them from 16 threads changed nothing. A child that holds the
  files and outlives the command would hide it, but `train` leaves no process behind, and the next command would meet the same disk.
- Seven program starts come one after another, at 28 ms each under load. Most is loading 84 shared libraries, about 30 of them for libcurl; an eighth is
  a timer test in Highway's initializer. Debian has no static Highway.
- With 800 workers and 64 servers on 2.5 million rows, program starts are 14% of 255 CPU-seconds, and the 51,200 TLS handshakes at least as much.
  Forking workers from one loaded process would save the first. Not tried.
- On 60 million rows and 12 cores of an overloaded machine, 4 and 12 workers take 34 and 39 CPU-seconds, 200 take 65, and 800 with 64 servers 380-480.
  The largest single cost of the last was scoring: 15,000 splits of 150 rows each asked every shard, for 12.6 s. With splits of 4 MiB it takes 1.0 s.
  Steps four times as large saved nothing, against our guess. The rest is diffuse: TLS handshakes are a tenth or more, `sendmsg` a tenth, and loading programs 5%.

## Other waits

**A warm start on another number of servers** was the worst. From 64 to 63, each replica would read all 21 GB. Rows are interleaved by
key, so ranges do not help, and reading once for a server's three replicas gains only threefold. Servers now exchange sorted pieces through the
output folder. From four servers to five, with a 1.3 GB model behind the delayed link, loading fell from 40 s to 16 s; it is 8-11 s on the
same number of servers. At full size a server should move 1.7 GB rather than 63 GB. That has not been run.

From a local folder, with two copies of 320 million weights, 30% full, loading takes 1.8 s on the same two servers and 3.5 s on three.

**`eval` and `predict`** spend a third of their time on cache misses for weights, and most of the rest reading and parsing. For a small input, the largest
cost was picking the wanted rows out of the model, which no longer branches on each. That gained nothing measurable. In alternating runs against 692b20d,
both commands take the same 0.34 CPU-seconds for 20,000 rows, 9% less for 2 million, and 19-22% less for 20 million.

**`dump`** put every key in one index and sorted them on one thread: 32 s for 50 million sparse keys. A merge sort in parallel takes 3.2 s
and half the memory. For 130 million dense weights it takes 6.4 s against 14.4 s, but twice the CPU time, since an array needed no sorting.

**A million files** took 2.5-4.2 s to plan, and take 2.1-2.4 s, now that folders are walked in parallel and without `std::filesystem`.
The rest is spread over stating, checking for repeats and packing splits.

## Large models and many files, in 0.2.0

One run each, on a 32-core machine that was also doing other work, so the times are rough.

| | Time | Method |
| --- | --: | --- |
| `dump`, 50 million sparse keys in 4 parts | 3.2 s | From a local folder into `cksum` |
| `dump`, 130 million dense weights | 6.4 s | Likewise |
| Planning a million local files of five rows | 2.1 s, of a 5.2 s job | `--model count --workers 8` |
| Planning 1,600 zstd files by HTTP | 3 s | On one core, with a round trip of 2 ms and 7 ns of that core for each byte |
| Loading 320 million weights, 30% full | 1.8 s; 3.5 s on three servers | `--init` with a local model from two servers, `--replicas 2` |
| `eval` of 20,000, 2 million and 20 million rows | 0.3, 0.6 and 0.9 s | 12 cores, 34 million weights, median of three to five runs. `predict` takes about as long |
| Training on 60 million rows with 4, 12, 200 and 800 workers | 34, 39, 65 and 380-480 CPU-seconds | 12 cores; 3, 4, 4 and 64 servers |

`build/bench/model_io/fill_model MODEL ROWS` makes such models from a briefly trained one.

A small job, `nightjar train` at its defaults on 8,000 gzipped Criteo rows, took 0.42 s (0.40-0.46, nine runs) on an idle 32-core Zen 3.

## Work that passed through one machine

For the deep night we looked for all that one process does for each byte of the model, or for each file. `bench/two_ends.py` runs a cold night and a warm one on six agents, with storage behind a relay that delays it, and lists the requests.
The figures are from three cores of a machine at a load of 35 to 70, one run each. Nothing here was run on separate machines.

| What | Before | Now | Gain by itself |
| --- | --- | --- | --- |
| Verifying the new model | The master read all of it: 4.7 s for 0.8 GB on a one-core machine | Each server reads its own part back | The master reads no part. Three servers export and read back 1.8 GB in 2.4 s |
| Looking for changed input, after the export | The master asked about every file | Workers ask, 256 files at a time | 6,600 files at 10 ms, 12 workers: publishing took 2.6 and 2.4 s, and takes 1.6 and 1.8 |
| A deep parent's scores for tonight's sample | The submitter read all of the parent's weights | Tasks extract the rows during training, as for the gate | Planning takes 0.4-0.5 s from a parent of 8 million rows, as from none |
| Listing a web folder | 16 requests at once | 48, as for a list of URLs | The same files: planning took 7.2 and 7.5 s, and takes 3.3 to 3.9 |
| Tallying the gate's slices | Every id went into a map | Only those in a heavy bucket | 80 to 42 CPU-ms, three runs |
| Reading sampled numbers | Every letter was looked up among other scripts | Not in plain ASCII | 27 to 11 CPU-ms, three runs |

Three more changes were not timed, since loopback cannot show them. An upload to S3 has four parts under way, not one. A warm start fetches ahead of its import. And agents ready the memory for a parent's embeddings during planning.

**What a server's word is worth.** The master used to read a part just before the swap, from another machine. Three things keep that strict.

- The server notes the version of each file that it read, and the master reads any file whose version is another by then. It also reads the parts that an earlier run of the job left. No version is stored in a report, so `rollback` and `promote` read everything.
- On a cluster, a server drops a path's cached pages first. Otherwise it would verify its own memory, and not what a network file system had stored.
- The master still asks for every file's size, which shows a folder that is not shared.

We had first meant to trust only a server that reports to this very master. A new master would then have read the whole model.

**Workers only say that all is well.** If one finds a change, an error or three seconds of silence, the master asks about all files as before. So does a master that took over during the export: workers repeat their old answers to a new master.
Our first version gave each worker 48 connections. It gained little, and a sixth more requests were sent, probably because nginx ran out of connections. With eight, those are gone.

**A server lost during the export,** of four with 120 MB each: scoring and exporting took 1.0 s calm, 1.3 s when it was killed, and 3.5 s when it was paused.

**No timer was found in a local job.** We had expected some. A profile of all processes shows only syncs between the work. 100,000 rows reach their model about 0.45 s after the last row.
But the fixed cost is about 1.3 CPU-seconds, which misses the aim of a second for a whole small job: 0.7 in the submitter, most of it on two samples, 0.2 in the master, and the rest in the agent and in starting a dozen programs.

What is left:

- The submitter asks a web server about each file, at 47 µs of CPU here, spread evenly over libcurl and the kernel. S3's listings need none of that. Larger files or more cores are the remedy.
- Planning makes about 80 requests to `--out` one after another, and publishing about 70. At 20 ms that is 1.7 s each. Many are a `HEAD` before a `GET`. They carry the rules for versions, and we left them.
- On agents, the master starts up to half a second after the submission, and `train` learns of the end up to 0.25 s late.
- One worker compares with the previous model, beside the export, and reads the compared archives three times.
- If a parent's folder is read-only, the submitter copies all of the parent.

## Very many small files

A web server's index page has no ETags, so every file costs a `HEAD` when it is listed, and another before publishing. With 48 at a time and 20 ms for each, 100,000 files need 42 s at each end.

| Option | Verdict |
| --- | --- |
| 400 requests at a time | It needs more connections than a default nginx may have to spare, and still about 90 µs of this machine for each file, or 9 s. Not built. |
| Take sizes and dates from the index page | Its dates have only minutes, so a rewritten file would pass. |
| HTTP/2 | Plain `http://` does not negotiate it. |
| **Pipelining: 100 requests at once on each of the 48 connections** | libcurl has dropped it, so `pipelined_heads.cc` writes the requests itself, on connections that libcurl makes. |

Pipelining was dropped because some servers lose requests, and a response does not say which one it answers. So a batch counts only if it gets exactly one response for each request. Anything but a plain 200 is asked again singly, and so is a file that seems to have changed. A server that cannot do it costs 2 s at most.

`lr` on 100,000 zstd files, behind a relay that delays requests by 20 ms. The job, nginx and the relay shared three cores.

| Two runs each, alternately | 69e350d6 | Pipelined |
| --- | --: | --: |
| Planning | 49.8, 50.0 s | 6.8, 7.4 s |
| Training, with 24 workers | 20.6, 22.8 s | 20.8, 19.5 s |
| Publishing | 13.0, 13.4 s | 3.4, 3.8 s |

The listing now takes 3 s, bound by those cores. The other 4 s are the samples and the requests to `--out`, one after another.

## The end of the deep night

On 100 real machines the end took 39 s, for a model of 61 GB on 64 storage hosts. The upload alone needs about 6 s.

| Stage, in seconds after the last row | Half | 90% | Last |
| --- | --: | --: | --: |
| Scoring | | | 4 |
| Parts uploaded | 6 | 12 | |
| Parts read back | 12 | 23 | 38 |

The last was a server that led two shards, and exported them in turn. Three changes follow from that.

**Storage computes the checksum.** Reading every part back moved the model a second time, on one connection for each file, at as little as 25 MB/s.

| Option | Verdict |
| --- | --- |
| Read back a sample of ranges | It would miss most damage. |
| Read back during the upload | A file does not exist until its `PUT` has ended. |
| Several connections for each file | The busy storage hosts still send 61 GB. |
| `Want-Repr-Digest` with SHA-256 | It is the standard, but nginx lacks it too. And models hold no such digest, so only the writer could use it. |
| **The helper of `deploy/storage.sh` hashes the stored file with XXH3** | That is the model's own checksum, so `promote`, `rollback` and a new master gain too. The helper reads the bytes that a `GET` would have sent. |

Only a matching answer counts. With any other answer, or none, the file is read as before. So other web servers and S3 gain nothing.
The helper hashes a cached file of 600 MiB in 0.21 to 0.33 s (three runs).

**A server exports its shards side by side.** Slow machines hand over their lead, so many servers lead two.

**A network is exported while its level is measured.** Exports waited for the level, since `lr` and `fm` add it to a bias on the servers. `deep` keeps it in the report.

None of the three was timed by itself, since loopback shows neither a slow link nor a slow machine.

**What is left** is the upload. A weights file of 0.4 GB is one connection to one host, which the shard's number fixes, and with 100 shards on 64 hosts some take two. Several parts for a shard would spread that, but they exist only for models without embeddings. A slow host's part cannot be repeated elsewhere.
