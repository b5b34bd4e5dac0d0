# Replies of storage, proxies and the kernel that failed a job

The rule: retry and parse as the service's own clients do, and let no reply abort a process.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A folder `Home & Garden` gave 404. | Links were cut out after `href="`, undecoded. By reading, a name with `&#39;` was dropped silently, as a fragment. | `html_links.cc` reads tags, all three kinds of quoting, and character references. Only anchors count, outside comments and scripts. |
| One flipped bit failed an export. | S3's `BadDigest` is a 400. | A list of S3's passing codes, whatever their status. |
| A listing that took 12 s was never read. | Each try was cut off at 10 s. | Tries get 15, 20 and 55 s. |
| A new file on Apache "changed". | Its ETag is weak for a second. | Tags are compared without `W/`. |
| A proxy's 503 aborted an agent. | The JSON library throws on a field of another type. | A reply's shape is checked once. A code that comes with a 429 or 5xx never counts as a lasting refusal. |
| No export without `sync_file_range`. | It only paces `fsync`, yet its absence was an error. | Absence is passed over. `EIO` is not, as `fsync` would not report it again. The upload's spool no longer needs `O_TMPFILE`. |
| By reading: `ENOMEM` could make recovery give up sound blocks. | Each failed `pread` was lost data. | Only errors that say the bytes are bad are. |

**Why not 60 s at once, as AWS's clients wait?** One lost connection would then cost a minute, and leave no second try. The price is that a mute server fails a read after 90 s, not 60. At first each request to a server that needs 12 s also took 22 s, and a job whose every GET was that slow had not ended after 330 s. So a host that has lately answered slowly gets its minute at once. That was not the whole cause: the master replaces a worker after 15 s without input, so a first try of 10 s left no time for a second. The first try is now as long as that, and the job advances, though slowly: 49% of its 20,000 rows after 270 s, when the run was cut off. Storage that is slower still for every GET cannot be trained from, since a longer wait would break the promise of progress within 30 s.

**Why keep `W/` in the version?** Nights and interrupted jobs of earlier releases hold digests of it. Dropping it would have made their files unknown on a server whose tags are always weak.

**Tests.** `http_test.cc`, `open_file_test.cc`, `etcd_transfer_test.cc` and `PosixDisk.OnlyBadBytesAreLostData`.
