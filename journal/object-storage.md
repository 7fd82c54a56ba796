# Storing and moving objects

A shard must hold 10^6 objects and 1 GiB, be captured on the network thread at any moment, and be dropped there. All
timings are from a shared machine with a load average of 20 to 100 on 32 cores.

| Question | Options | Choice |
|---|---|---|
| Identity | Names as keys; a 64-bit hash; ids assigned by the home; a 96-bit hash | 96 bits. A reference is then a pure function of its name, fits 16 bytes, and a task needs no round trip to make one. At 10^9 keys the chance of a collision is 6e-12; 64 bits would make it 3%. The price: a table cannot be enumerated. |
| State | Live C++ objects; encoded bytes | Bytes. A capture needs no user code, and a snapshot loads without knowing the types. The price: a typed operation decodes and encodes the whole object. |
| Table | `unordered_map` with a full copy; a persistent trie; extendible hashing over copy-on-write pages | Pages of 256 slots. Growth splits one page, and a capture of 10^6 objects copies about 8,000 pointers. The others were not built. |
| Freeing | A few pages per poll; a thread | A thread of the runtime, behind a callback, so the protocol stays single-threaded. |

## The stall at the start of a move

With 10^6 objects on a chosen home, the longest wait during a leave was 116 to 202 ms, against 28 to 41 ms for the same
GiB in 16,384 objects.

- Wrong guess: the disposal thread holds malloc's lock while it trims the heap. With trimming disabled the wait was 186 ms.
- The histories showed that all long waits began within 3 ms of the notice. The 10^6 name records are in the 64 pool shards,
  and the leave starts about 48 copies at once, each with a window of 16 pieces. A piece held 7,700 of these tiny records,
  and log entries queue behind the pieces in the same lane.
- Two changes, measured only together: a piece ends at 1,024 objects, and a primary's copies share one window. The wait became
  102 and 117 ms, although the load average had risen from 25 to 94. Throughput in those runs was 220 to 280 MB/s, against
  170 to 450 before; the load hides any effect of the change.

On a link of 2 Gbit/s the move reaches 97% of the link. On plain loopback it reaches 370 to 580 MB/s, where raw TCP
reached 1,350 to 1,730 and the transport alone 470 to 1,230. The profile is AES-GCM, the socket calls, copies and the
learner's page faults, on the threads that also serve. Not tried: a second connection and thread for copies, and huge pages.

## Packed records

A slot had 64 bytes, and pages were 3/8 to 3/4 full. Three layouts were considered for an entry of 12 bytes of id and 8 of value:

| Layout | Bytes, calculated | Problem |
|---|---|---|
| Slots of one size for each page | 33 | A page with mixed sizes or types needs a second layout. |
| Packed records, 16-bit offsets | 29 | A page that cannot be split, because a client chose the ids, outgrows them. |
| Packed records, 24-bit offsets with 8 bits of the id. Chosen. | 31 | A hit costs one more cache miss. |

One thread that fills 64 stores with 1 to 11 million entries has 36 to 42 resident bytes for each, against 102 to 146. The 5 to 12 above the calculation are blocks that the pages have outgrown, and the
estimate for placement includes them. Without prefetching an insertion takes 0.6 to 1.4 µs, against 0.6 to 1.0 µs, on a loaded machine. The goal of 12 bytes is out of reach for a table: the id alone takes that.

A page's `use_count()` is no longer enough to decide on a copy, since another thread reads the captures, and that call orders nothing. Each page has a generation, and the first write after a capture synchronizes through the count.
