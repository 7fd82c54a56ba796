# Transport

The protocol needs small messages fast (a steal is two round trips), 1,000 processes on one host must connect
quickly, and only holders of the token may get in. All figures are from `transport-benchmark` on loopback, in a
32-vCPU KVM guest (AMD EPYC, family 26, Debian 12, OpenSSL 3.0) that ran other builds at the same time (load 10 to
35). Runs of one variant differ by up to 50%, so variants were alternated and all runs are given.

The sections up to "Descriptors" describe the first version, which used OpenSSL's records. The later ones replace parts of it.

## Result

| Measurement | Raw TCP with epoll | Transport |
|---|---|---|
| Round trip of 64 bytes, two cores, µs | 108, 101, 97, 95 | 94, 95, 107, 104 |
| The same on one core, which is pure CPU time, µs | 17.7, 20.5, 18.4 | 23.3, 24.1, 22.5 |
| Request and reply with 1,000 in flight, µs | | 0.3 to 0.55 |
| Connect, handshake and first round trip, CPU of both ends, µs | | 450 to 970 |
| Messages of 1 MiB, two cores, GB/s | 4.1, 2.3 | 1.3, 1.0 |
| One message of 1 GiB, building it included, GB/s | | 0.5, 0.4 |
| Heap per end of an idle connection | | 16.5 kB |

The goal of raw TCP plus 20% holds between two cores, where waking an idle vCPU dominates. It is missed on one core
(+18% to +31%): the transport adds 4 to 5.5 µs per round trip, of which TLS is about 2.8.

## The cost of TLS

| Step | Cost |
|---|---|
| Encrypt and decrypt a record of 64 bytes | 1.3 to 2.4 µs, twice per round trip |
| Encrypt and decrypt 1 MiB | 620 to 1,170 µs. One direction runs at 3 GB/s at best: OpenSSL 3.0 does not use VAES. |
| First `SSL_CTX` of a process | 1.7 to 3.1 ms |
| Handshake | 55% of its time is in OpenSSL, 14% in libc (locks, malloc), 30% in the kernel. X25519 is about 20%. |
| Bytes | 22 per record; 187 from the acceptor per handshake |

The first message leaves with the dialer's Finished and hello, in one segment, two round trips after the SYN.

| Option | Measured | Decision |
|---|---|---|
| No key exchange (`psk_ke`) | Handshake 338, 498, 461 µs against 667, 547, 500 | Rejected. It saves about 70 µs per end, and a leaked token would decrypt recorded traffic. |
| Keep OpenSSL's record buffers | Round trip 22.5, 26.7, 26.1 µs against 27.0, 22.7, 23.4; 49.8 kB per end | Rejected: three times the memory, no visible gain. |
| Shorter cipher and signature lists | Handshake 490, 692, 726 µs | No gain. |
| Skip OpenSSL's legacy algorithm tables | First context 2.1, 2.3, 1.5 ms against 2.5, 2.2, 1.9 | Within the noise. |
| 0-RTT early data | Not built | It saves one round trip, but an observer could replay it. |
| `asio::ssl::stream` | Not built | It holds two 17 kB buffers and a BIO pair per connection. A BIO of 30 lines over shared buffers needs none. |

## System calls

Each message costs `epoll_wait`, `recv`, `send` and one `epoll_ctl`. The last is Asio renewing the read wait, and
runs after the reply has left. `async_read_some` would replace it with a `recv` that fails, and needs a buffer per
connection. Replies are written at the end of the read that caused them, because a posted handler runs only after one
more `epoll_wait`.

Asio keeps `EPOLLOUT` registered for good after one wait for writability, and every dialer has waited once. So each
renewed read wait fired at once. Registering the descriptor again removed 47,000 `epoll_wait` calls from a run with
50,000 round trips; the gain in time was below the noise. My first version did that after every write wait, and bulk
transfer became slower (1,390 to 2,080 µs per MiB against 1,200 to 1,290). It now happens on the next tick.

I expected `MADV_HUGEPAGE` to speed up reassembly of a 1 GiB message. It took 5,600 to 6,000 µs per MiB against 2,500
to 3,500, so it is not used. Senders should keep bulk messages near 1 MiB.

## Order across connections

Simultaneous dials and idle closes have the same problem: a message on a new connection may overtake one on the old.
Sequence numbers with acknowledgements would solve it, but senders would have to keep every message. Instead, each side
sends a close frame and shuts down its direction when it has read the other's, so the end of the stream proves that
everything was read. Messages wait for that, at most 1.5 round trips. A partly sent message starts again on the new
connection. Frames never span TLS records, so the decoder needs no buffer for partial frames.

The seeded schedule tests catch the obvious mistakes: switching to the new connection early fails 6 of their 10 cases,
and not restarting a partial message fails all 10.

## Partitions and pauses

TCP's backoff doubles, so after a partition of 7 s the next retransmission can be 6 s away. `TCP_USER_TIMEOUT` would
also end connections to a paused process with a full window, and a short pause must cost nothing. So a tick reads
`SIOCOUTQ` and `TCP_INFO` for connections with unacknowledged data, and drops one that has made no progress for 1 s.

My first rule counted any unanswered window probe as a stall, and the paused-receiver test failed: Linux answers
out-of-window segments only twice a second, so one probe stays unanswered for a whole backoff period. The rule now needs
two, and ignores retransmissions that the receiver answers.

The kernel repeats a SYN only after 1 s, so further dials start every 250 ms beside a pending one. With nftables
dropping all packets in a network namespace for 0.3 to 7 s (11 lengths, on input and on output) and a message every
250 ms, the first reply came 0.01 to 0.25 s after the heal.

Timeouts count ticks, not clock time, so a process that was stopped does not time out its peers when it continues.

## Floods

Evicting the oldest handshake at a limit would also evict real peers in a join burst. With `TCP_DEFER_ACCEPT` a real peer
arrives with its ClientHello, whose binder proves the token at once. Only connections without that proof are evicted,
and they hold no TLS state. The first record is collected before OpenSSL sees it, because OpenSSL allocates whatever
length a ClientHello announces, up to 128 KiB.

| Load on one listener: 20,000 connections, 8,000 held open | A real peer's first reply | Its round trip, p50 and p99 |
|---|---|---|
| None | 2.2 ms | 92, 258 µs |
| Silent | 2.2 ms | 24, 206 µs |
| One byte each | 1.7 ms | 93, 281 µs |
| HTTP requests | 1.5 ms | 82, 242 µs |

Then 1,000 processes started at once and dialed that listener. All had a reply within 0.29 s and none was refused. Its
peak resident memory over all of this was 14 MiB.

One attack remains: someone who can record the job's traffic can replay a ClientHello. Each replay costs a key exchange
and holds one of 256 slots for 1 s, so a sustained replay delays new connections. It never authenticates.

## Start-up and join bursts

200 one-worker joiners with sleeping tasks on 16 CPUs use about 40 ms of CPU time each in their first 0.7 s. OpenSSL's own code is
30% of that and the kernel 38%. Its first context and handshake take 3.2 to 4.4 ms, and X25519 is 45% of each later handshake.

| Three alternating runs | CPU per joiner, ms | Last first task, ms |
|---|---|---|
| Before | 40.1, 39.9, 41.7 | 514, 517, 541 |
| Build ID instead of a hash of the executable, and no dial-back probe on the contact's host | 38.8, 36.1, 35.5 | 509, 407, 389 |

The two were only timed together. The hash was about 4% of the profile, and the probe two of a joiner's roughly 13 handshakes.
Not built: a provider that offers only the needed algorithms, since the default provider's own look-ups would still build the
tables; and skipping OpenSSL's legacy names, which would change OpenSSL for the user's program too.

## Host names

Asio resolves all names of an `io_context` on one thread, and joins it at the end, so one slow name blocked every other dial and the exit. c-ares would bypass the
system's name service switch, and `getaddrinfo_a` has no completion that fits an event loop. Each name now gets a detached thread, up to 32 at once, and concurrent dials share
a lookup. The choice of the local address also takes the first seed that resolves. There is no cache, since a stale address would look like a crash.

## Descriptors

The limit of 256 connections without the token ignored the descriptor limit. With a hard limit of 256, they left one descriptor for all files, and snapshots failed. Sockets now
leave 128 descriptors, or half of a lower limit, and connections without the token get a quarter of the rest.

## What a small message costs in a job

All figures from here on are from the same host at load averages of 30 to 140, so CPU times are better evidence than wall times, and both are noisy.

T3L with tasks of 1 µs as 16 × 1 used about 120 µs of network-thread time for each data packet, both ends together. Raw TCP needs 10 µs in a loop on one core, and 16 to 35 between two. The profile is flat. I
attribute the difference to cold caches, but have no counters that show it.

| Share | Part |
|---|---|
| 40% | The kernel: `send` 16, of which 8 wake the receiver; `epoll_wait` 7; entry 4; `recv` 3 |
| 25% | The protocol layers, the poll and the transport's own code; no function above 0.5% |
| 14% | The C library, half of it in the allocator |
| 11% | OpenSSL, of which the cipher is 2 |
| 3% | Asio |

Each data packet came with 2.5 calls of `epoll_wait`, one of `epoll_ctl`, and 0.38 bare acknowledgements. With 200 members the profile was as flat: `View::find_member` led with 1.2%.

Three changes follow: records, acknowledgements, and a poll inside the handler that woke an idle loop, which saves one `epoll_wait`. Their CPU time was only measured together, on T3 with tasks of 5 µs as 16 × 1, alternately:

| | Before | After |
|---|---|---|
| µs of the network threads for each data packet | 106, 111, 115 | 107, 96, 103 |
| Packets for each data packet | 1.24, 1.24, 1.26 | 1.15, 1.14, 1.15 |

**The goal of half is missed.** I had expected a quarter. Not built: an own `epoll` loop, which by the profile would save 6% more; and a poll of only the layers that an event affects, which would give up the rule that each poll
derives everything from the state.

## Acknowledgements

On the test machines a packet costs about 250 µs, with or without data. Linux holds an acknowledgement back only while it thinks that replies follow, and stops after one timer expires. I expected `TCP_QUICKACK` to be enough. A trace of the
empty packets showed that half came from `recv`: emptying the socket after a second small segment sends one in any mode. So the network thread now reads with `MSG_PEEK`, replies, and then discards the bytes.

| Bare acknowledgements for each data packet, without handshakes; one run each | Plain read | `MSG_PEEK` |
|---|---|---|
| The kernel's choice | 0.24 | 0.17 |
| `TCP_QUICKACK` off after each send | | 0.12 |
| Off at the two ticks after traffic | | **0.12, chosen**: no system call for each send |
| Both | 0.18 | 0.11 |

A tight loop of round trips has no such packets, and pays for the additional system call. The dialer also holds back the last packet of the TCP handshake for its ClientHello.

## Own records

| | `SSL_read` and `SSL_write` | AES-GCM through EVP |
|---|---|---|
| Encrypt and decrypt 64 bytes, µs | 1.4, 2.2, 2.6, 2.4 | 0.6, 0.7, 0.8, 0.8 |
| The same for 1 MiB, µs of CPU time | 630 to 1,220 | 890 to 1,070 |
| Heap of an idle connection | 16.5 kB | 5.4 kB |
| Reads and writes on two threads | No: one `SSL` object serves both directions | Yes |

The gain is in small records and memory; bulk data is bound by the cipher. With `SSL` objects on bulk threads, a connection could run only one operation at a time, so a ping would wait for a read of 1 MiB before it is even encrypted.
That was not built. Kernel TLS could not be tried, since this kernel lacks the module, and it would need OpenSSL's records as a fallback. It also encrypts inside `send`, so on the calling thread.

The handshake stays OpenSSL's, and the keys come from its exporter. Sizes are authenticated by GCM's tag. Both ends replace the key after 2^20 records; OpenSSL's records had kept one key for the whole connection.

## Bulk threads

A thread that owns sockets would add a handover to every small message. So the network thread keeps them, and lends one direction of a connection to a bulk thread for up to 1 MiB. The send queue has a lock, so a control message still overtakes after
at most 64 KiB. The thread gets a duplicate of the descriptor, and a connection can close at any time. A write may consume the error of a reset, so the end of the stream is judged only after a running write has returned (R30).

| µs for each MiB, six runs at a load of 90 to 125 | Wall | CPU of both ends | CPU of the sender's network thread |
|---|---|---|---|
| Messages of 32 KiB to 8 peers, no bulk threads | 1,450 to 2,150 | 1,420 to 2,090 | 690 to 1,040 |
| The same with four | 990 to 2,130 | 1,450 to 2,060 | 106 to 170 |
| One stream of 1 MiB messages, no bulk threads | 1,410 to 2,140 | 1,380 to 1,990 | 760 to 1,080 |
| The same with four | 2,170 to 2,670 | 1,830 to 3,040 | 180 to 260 |

At a load of 30 the eight peers took 380 and 450 µs, so 2.3 and 2.7 GB/s, and the single stream was 26% and 37% slower than before. It gains no parallelism, and wake-ups were 18% of the profile. Letting the bulk thread wait 0.5 ms for its socket
saved about a tenth of the CPU time and no wall time, and was dropped. A single stream now stays on the network thread, and remains limited by one core's cipher: OpenSSL 3.0 reached 2.2 GB/s here.

A pipelined request of 64 bytes first rose from 0.35 to 0.47 µs of CPU time to 0.55 to 0.65, and a single stream stayed slower. Small messages now do not count toward the rate, and bulk data is not read with `MSG_PEEK`. In three
alternating runs both were then level with the old version: 0.33 to 0.56 µs against 0.45 to 0.51, and 1,320 to 1,710 µs for each MiB against 1,730 to 1,920.

## Join bursts again

A joiner in a burst of 50 among 100 members causes 12 dials and 320 packets. Pings cause 7.4 of the dials, further contacts 1.6, and sentinels 1.5. A joiner now asks no further contact for 200 ms after a member has answered; that gain was not measured.
With 250 µs for each message and a round trip of 1.4 ms, 500 joiners among 500 members are busy after at most 109 ms (**simulated**, without process start and contact probes), of which 48 ms precede the admission. The rest is mostly handshakes.
Not built: the dial-back probe on the existing connection, which would save one handshake before the admission.
