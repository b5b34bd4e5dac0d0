# Encryption, job keys and AWS credentials

692b20d proved the secret with a handshake of its own and then sent everything in the clear. Its custom workers held the
cluster's secret, and its S3 keys had to outlast the job. The final figures are [at the end](#the-cost-as-built). The others are CPU time
for both ends, from `net_bench` on an EPYC with a load average of 50 to 95, so they are high and they scatter.

## Cipher and key exchange

Each variant was a one-line edit of `net/tls.cc` as of 7a22bcd, run three times.

| Cipher | Echo of 100 KB, 16 connections | `openssl speed`, AVX-512 masked |
| --- | --: | --: |
| None | 50-54 µs | |
| **AES-128-GCM** | 258-281 µs | 4.2 GB/s |
| AES-256-GCM | 272-299 µs | |
| ChaCha20-Poly1305 | 231-255 µs | 1.8 GB/s |
| AES-128-GCM from OpenSSL 3.6 | 118-136 µs | |

I expected AES to win everywhere. ChaCha20 is a tenth ahead with AVX-512, as 3.0 does not use VAES, but less than half as fast
without it, and a newer OpenSSL leaves it far behind. We do not bundle that OpenSSL for connections: it would miss the system's security updates.

| Key exchange | One of 800 connections at once |
| --- | --: |
| **X25519** | 496-717 µs |
| P-256 | 779-896 µs |
| None: the key alone | 455-481 µs |

Dropping the exchange saves about a quarter, and would let whoever later learns the secret read every old capture. The 51,200
connections of 800 workers and 64 servers come to some 30 CPU-seconds, and a server's 800 to a quarter of a second.

In a click job of 12 million rows on 4 workers and 4 servers, with every connection encrypted, `perf` found 7.1% of samples in OpenSSL,
4.0% in the cipher itself. With packed keys it found 6.2%. That is over the aim of 5%, though loopback leaves out a network card's share.
In a local job of 160 workers and 32 servers that lasted only 6 s, handshakes and starting OpenSSL were 13% of samples. One run each.

## Buffers, not sockets

On a socket, OpenSSL makes a system call for each 16 KB record that it writes and two for each that it reads. Here it works on two buffers
that all connections of a loop share, so one call moves up to 128 KB out or 256 KB in. That costs one more copy each way, while the
record is in the cache. Kernel TLS was not tried: the test machine's kernel lacks it. A record layer of our own would save the copies and
the 15 KB a connection, but is the kind of code that this change removes.

## No encryption within a machine

Only someone who may capture packets can read loopback traffic, and root can read the secret anyway. A local cluster would
otherwise spend several times as much on each large frame. But a loopback address proves nothing: an SSH tunnel or a sidecar listens on one.
So the dialer offers, as an ALPN protocol, the kernel's boot id, its network namespace, and both addresses and ports. The listener
accepts that only if it sees the same, which it cannot through a proxy. The handshake's transcript covers the offer and the choice.

## Job keys

A job's key is an HMAC of its id, so an agent derives it and nothing is stored. Only the master accepts two keys, and it takes a short list of
messages from the lesser one. My first version called the store's `JobKey`, which builds a path, and so sent workers the secret inside a
path. Jobs ran perfectly. The test that reads a worker's assignment found it.

## AWS's library in a program of its own

| Option | Verdict |
| --- | --- |
| Link aws-c-auth 1.0 | Its s2n needs a symbol of OpenSSL 3.4, and Debian 12 has 3.0. |
| Link 0.8.0, which needs only 3.0 | Old for good, with no way to name STS's host, and so no test. |
| **A small program with its own libraries** | Chosen, and the only one built. Workers load none of it, and its threads end with it. |

The library finds credentials and libcurl still signs. The instance's role is the library's last source and is not tested: tests switch it off.

## Assumptions

OpenSSL, against its 3.0.22 manual:

| Assumption | Page |
| --- | --- |
| A pre-shared key is a session with a key, a cipher and a version. Only the cipher's hash counts, and OpenSSL frees the session. | `SSL_CTX_set_psk_client_callback` |
| A listener that finds no key goes on without one. A handshake with a key counts as resumed. | `SSL_CTX_use_psk_identity_hint` |
| With `SSL_VERIFY_PEER`, a dialer refuses a certificate that does not verify. | `SSL_CTX_set_verify` |
| Without read-ahead, OpenSSL takes only the bytes that it needs, so plain frames may follow a handshake. | `SSL_CTX_set_read_ahead` |
| With no tickets, a listener sends nothing after the handshake. | `SSL_CTX_set_num_tickets` |
| A key exchange is required unless `SSL_OP_ALLOW_NO_DHE_KEX` is set. Middlebox compatibility only adds dummy messages. | `SSL_CTX_set_options` |
| A record is processed only when whole, and `SSL_pending` counts what is left of it. | `SSL_read`, `SSL_pending` |
| An idle connection gives back its buffers. | `SSL_CTX_set_mode` |
| A key update goes out with the next write, and needs no answer. | `SSL_key_update` |
| ALPN picks the listener's first match, and its output means nothing without one. | `SSL_CTX_set_alpn_select_cb` |
| `OPENSSL_INIT_NO_ATEXIT` leaves the library usable while the process exits. | `OPENSSL_init_crypto` |
| **Wrong:** `SSL_want_read` tells waiting from failure. It ignores errors, so we call `SSL_get_error`. | `SSL_want` |

No page says that a listener with neither key nor certificate sends `handshake_failure`; `BothEndsNameAWrongSecret` checks it. Nor does one
say that `SSL_VERIFY_PEER` makes a listener refuse a pre-shared key without a session id context, so only dialers set it.

aws-c-auth, against the comments of 1.0.0's `aws/auth/credentials.h`, and its source at 495329c where those are silent:

| Assumption | Where |
| --- | --- |
| The order of sources. SSO is not among them. | `aws_credentials_provider_new_chain_default` |
| The callback runs if and only if the call succeeded. | `aws_credentials_provider_get_credentials` |
| The chain uses the TLS context that it is given. | `aws_credentials_provider_chain_default_options` |
| A source that fails passes the question on, so a broken profile may end in the instance's role. | `aws_credentials_provider_chain_options` |
| `AWS_EC2_METADATA_DISABLED=true` leaves the instance's role out. | `credentials_provider_default_chain.c` |
| Keys that never expire give the largest `uint64_t`. | `credentials_provider_cached.c` |
| STS's endpoint is taken as a host's name, always on port 443, and `AWS_ENDPOINT_URL` also sets it. | `credentials_utils.c`, `credentials_provider_sts_web_identity.c` |

## The cost as built

CPU time of both ends together, with OpenSSL 3.0 on a busy AMD EPYC, over 800 loopback connections:

| | Within a machine | Encrypted |
| --- | --: | --: |
| A frame of 100 bytes and its echo | 31 µs | 50 µs |
| The same with 10 KB | 34 µs | 70 µs |
| The same with 100 KB | 93 µs | 327 µs |
| Opening, using once and closing a connection | 0.6 ms | 0.6 ms |
| Heap for one end of an idle connection | 1.4 KB | 16 KB |

So each end pays about 5 µs a frame and 0.5 ns a byte. OpenSSL 3.6 takes about 40% of that for a byte, on a processor with VAES.

```sh
build/bench/net/net_bench --benchmark_filter='connections:800|Reconnect' --benchmark_repetitions=7
```
