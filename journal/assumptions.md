# What the code assumes of other systems

Read against each system's own documentation, by someone who had not written the code. Sources:

- Linux: fsync(2), open(2), rename(2) and flock(2), from Debian 12's `manpages-dev`.
- SQLite: `psow.html`, `wal.html`, `pragma.html`, `autoinc.html` and `bind_blob.html`, from `sqlite3-doc`.
- etcd 3.5: "etcd3 API", "System limits", and the openings of "API guarantees" and "Maintenance".
- S3: the API's operation texts as shipped in `python3-botocore`, and the opening of the user guide's
  "How to prevent object overwrites with conditional writes". Its sentence on 404 was seen only as
  quoted elsewhere. Nothing here ran against Amazon's service.
- HTTP: MDN's "If-Match", and libcurl's pages on `CURLOPT_FOLLOWLOCATION` and `CURLOPT_POSTFIELDS`.
- Publishing to a web server, read later by someone else: nginx's page on its dav module, and that module's
  source. RFC 4918 (9.7.1, 9.9.3, 10.3) and RFC 9110 (9.3.5, 15.4.4) were seen only as quoted elsewhere.

## Mismatches, all fixed

| Assumed | Documented | Fix | Test |
| --- | --- | --- | --- |
| Writing a log block again cannot harm the acknowledged entries in it. | Linux promises nothing about a write that was cut short. | See below. | `TornAppendSparesTheEntriesBeforeIt` |
| A snapshot that recovery can see will stay. | A name lasts only once its folder is synced. After a kill just before that sync, recovery removed the segments that the snapshot replaces. | Sync the names first. | `RecoveryDropsNoSegmentForASnapshotThatMayYetVanish` |
| A committed SQLite write lasts. | Only if the new folders above the file do. Neither they nor the secret's name were synced. | `SyncPathTo` | `MakesItsNewFoldersDurable` (the store only) |
| SQLite always grants `journal_mode = WAL`. | It may keep the old mode, in which `FULL` does not sync the commit's unlink. | `synchronous = EXTRA` | None |
| Any ETag can go in `If-Match`. | A weak one never matches, so a second model could never be published to such a server. | Only compare beforehand. | `ReplacesAFileWhoseTagIsWeak` |
| A lost conditional write gives 412 or 409. | S3 gives 404 if the object was removed meanwhile. | Treat it as a conflict. | `RemovalBeforeAConditionalWriteIsAConflict` |
| A missing object gives 404. | Without `s3:ListBucket` it gives 403, so the first job is refused. | The message and the manual name the cause. Taking 403 for "absent" could skip the quality gate. | None |
| A `MOVE` follows redirects as a whole. | Its `Destination` is only a header. With the folder redirected to another path, the job put `report.json` where no reader looks; to another host, nginx gave 400. | Resolve both names first, and send a path. | `test_a_model_is_published_where_its_folder_redirects` |
| A folder's index shows what was put in it. | Not what was redirected. The parts of killed servers and failed jobs stayed on the other hosts for ever. | List the folders to which parts redirect. | `test_parts_that_are_redirected_to_other_hosts_are_cleaned_there` |
| One probe speaks for the whole folder. | Each shard may have another host, whose refusal came after training. | Probe for each shard. | `test_a_host_that_refuses_its_parts_is_found_before_training` |
| Only a write with a body must refuse a 303. | A 303 names another resource, and libcurl keeps a custom method, so it would have deleted that one. | No write follows it. | `NeverDeletesThePageThatADeleteSaysToSee` |
| Every 2xx means done. | 202 means not yet, and 207 lists failures. A draft that outlives its `DELETE` breaks the swap. | Both are errors. | `AWriteThatIsOnlyAcceptedOrPartlyDoneHasFailed` |

## The log's last block

Each append wrote the last partial 4 KiB block again, with the same leading bytes. That is safe if a
power loss leaves each sector old or new. SQLite assumes as much by default and calls it reasonable
for modern disks, but its definition lets every byte in a write's range turn to noise, and it
describes sectors that read back as all zeros. Buffered writes would have been no better. One torn
copy is within the promise. All copies append at the same moment, though, and a local cluster keeps
them on one disk.

Each synced write now ends with a filler entry at the end of a block. It averages 2 KiB, which the
device was already sent as zeros. The other option, skipping zeros to the next block, needs no
filler, but ties the format to a block size and makes a zeroed sector look like padding.

One case is left. Cutting the log inside a batch, after a change of primary or a torn write,
rewrites that one block once. A second power loss just then can shorten that copy's log, which the
master treats as an old disk.

## Assumptions that hold

| System | Checked |
| --- | --- |
| Files | `fdatasync` covers a changed size, also by `ftruncate`, and flushes the device's cache. `O_DIRECT` is never taken for a sync. 4 KiB alignment suits 512-byte and 4 KiB sectors. Servers do not `fork` during direct writes. A failed sync is never retried. Model files are synced, renamed, and their folder synced, before the manifest names them. |
| NFS | `rename` may report a failure after it worked: the manifest's swap then reads again and finds its own job. |
| SQLite | WAL mode persists, and `synchronous` is set on every connection. WAL syncs at each commit. `AUTOINCREMENT` never reuses a number and only rises. Empty values are bound from non-null pointers, so they are not NULL. |
| etcd | Ranges are linearizable by default and unlimited, and completed writes are durable. A write that timed out may have landed. A comparison defaults to equality. A transaction has one revision. `mod_revision` is used, not `version`, which a deletion resets. 1.4 MB is under the 1.5 MiB request limit. Compaction drops only superseded values, and their space is used again. |
| S3 | Parts of 16 MiB exceed the 5 MB minimum. A completion can fail inside a 200, and its repeat can find no upload. A listing has up to 1,000 keys and may be invalid XML. ETags are compared, never taken for MD5. |
| HTTP | A redirect never turns a write into a read. Every range's version, start and total size are checked. |
| nginx | `PUT` and `MOVE` of a file are each one rename, with the upload folder on the same file system. A draft that is gone gives 404, or 500 if it goes just before the rename, and then 404 on the repeat. So a late or repeated `MOVE` changes nothing, and a lost reply ends in reading the manifest again. nginx sends `100 Continue` before a 307; libcurl then stops, and sends the body again from its start. A mock that waited 50 ms between the two had received 3 of 50 MB. |
| Later changes | Up to "Let a lone disk lead only with proof that it is whole", the etcd, S3 and SQLite calls are as they were. The note of a lost entry is named durably before the entries that prove it go, and a kill in between writes it again. It is empty and only its folder is synced, which relies on the file system's journal. |

## Limits

- WAL does not work on a network file system, so `--state` must be local. Nothing detects it.
- nginx's dav module never syncs, and HTTP has no way to ask. A storage host that loses power just after
  publishing can damage the new model when the old one is gone. Checksums find it, and the manual says so.
- WebDAV has a `PUT` into a missing folder fail, and lets `MOVE` delete its target first. We need nginx's
  way in both. The probe refuses a server that does the first, and cannot see the second.
- An S3 server that ignores `If-Match`, or sends weak tags, would leave a short race between two masters, so the probe refuses it.
- The manifest's swap on a path needs a rename that fails on a folder that is not empty. It was not run on real NFS.
- etcd's delete does nothing if the key changes between its read and its write, and still succeeds.
- etcd's space alarm must be cleared by hand. Until then writes are retried.

## Since 0.1.0

Read again by someone who had written none of it. Sources:

- etcd: its source at 3.4.45, 3.5.33, 3.6.14 and 3.7.1. **Nothing newer than 3.4.23 was run**: Debian 12 has that, and
  conda-forge stops at 3.4.16.
- Parquet: `parquet.thrift` and `LogicalTypes.md`; Arrow's `file_reader.cc`, `column_reader.cc` and `metadata.cc`; and the
  sample files of `apache/parquet-testing`, each read in two pieces and compared with pyarrow, value by value.
- OpenSSL 3.0's pages on pre-shared keys, `SSL_key_update` and `SSL_pending`. aws-c-auth 0.10.4's source.
- S3's texts on ETags and `ListMultipartUploads`, and Kubernetes' on pod failure policies, only as excerpts. Kubernetes'
  pull request 126096.

| Assumed | Found | Fix | Test |
| --- | --- | --- | --- |
| Any user may list etcd's leases. | From 3.4.42, 3.5.28 and 3.6.9, not if a lease holds another user's key. No job could then start on a shared etcd. The list is also one member's, and may lag. | Ask the leader about each lease that is not listed. | `test_live_agents_are_known_without_the_list_of_leases`, through a stand-in |
| Any user may compact. | In those releases only root may, and before 3.6.9, 3.6 tells only root its size. The refusal was ignored, so etcd would fill up. | Nightjar cannot. A refused compaction warns, and the manual names etcd's own option. | None |
| Arrow's page reader needs only the codec. | Its file reader also knows that Arrow before 3.0 mislabelled compressed pages of version 2, and that parquet-mr before 1.2.9 gave too small a size. We called such files corrupt. | The same two allowances. | `test_pages_that_arrow_2_mislabelled_are_read`; `nation.dict-malformed.parquet`, by hand |
| Arrow refuses a chunk that starts inside a list. | Only its record reader does. We took the fragment for a row. | Refuse it. | `ARROW-GH-45185.parquet`, by hand |
| A pod's address is IPv4. | With an IPv6 `--host` an agent listened only on IPv4. | Listen in the same family. | `ListensInTheFamilyOfTheHostThatOthersDial` |
| A protocol buffer's string may hold any name. | It must be UTF-8. A header in Latin-1 made the job's record unreadable, in 0.1.0 too. | Convert names, and refuse such paths. | `AHeaderInLatin1NamesTheSameColumns` |

| System | Holds |
| --- | --- |
| etcd | A watch goes on after its request's body ends. `hasleader` ends it on a member without a leader. A refused watch says `canceled`, and we read again. 3.7's gateway keeps the paths, the field names, the omitted zeros and the error texts that we match. |
| Parquet | 60 sample files agree with pyarrow. Pages with wrong checksums are refused. A missing null count is not taken for 0. The page filter counts values, which are rows outside lists. |
| OpenSSL | It owns the sessions that the callbacks return. Both ciphers use SHA-256, so a second call for the key needs no other. A key counts as a resumed session. Without read-ahead, `SSL_pending` sees all that is buffered. A key update takes effect with the next write, and none is ever half done. |
| S3 | Uploads are listed 1,000 at a time. Under KMS or in parts, an ETag is no MD5, so a copy is known only by its rows. |
| Kubernetes | Failure rules apply in order, so an evicted pod's code 130 is ignored. As process 1 of its own namespace, an agent passes its probe, drains on SIGTERM and leaves exact counts. Services' variables collide with none of ours. |

Limits:

- A footer whose row count differs from its row groups' is refused, though Arrow reads it (`repeated_no_annotation.parquet`).
- An S3 look-alike that gives one ETag to different objects of one size would have them taken for copies.
- S3's region and endpoint are not taken from a profile. AWS's library also applies `AWS_ENDPOINT_URL` to STS, as a host's
  name, so with a role give `AWS_ENDPOINT_URL_S3` instead. Its chain goes on to the machine's role if a profile fails.
- A scheduled Job takes its day from the minutes that end its name. One made by hand works out yesterday when its pod starts,
  so a pod replaced after midnight UTC submits the next day.

### Fuzzing

Each target ran for at least four minutes under libFuzzer, ASan and UBSan. That found the header above, and a `memcpy` from
null when a relay sums steps that only tick. The frames' target runs only four jobs a second that way, and its jobs never left
out zeros, hence `sections_fuzzer`. Without guidance or sanitizers, 40,000 edited jobs and 20,000 archives also passed, and so
did 15,000 edited tables against a sanitized Parquet reader. Arrow itself is not instrumented.

### 0.1.0's commands

Its README's and manual's `train`, `run`, `eval`, `predict`, `dump`, `status` and `cancel`, its job files, and its Python and
C++ workers ran against this build. No option or field of the report is gone. Its model gave the same `predict` and `dump`, byte
for byte, and a warm start. Its jobs resumed to exact counts: killed on a local cluster, and killed or cancelled on agents with
etcd. Only `cold-start` lacked an upgrade step. The benchmarks, the Slurm script and the packaging were not run.
