# RPC: a frame protocol against gRPC

## Problem

400 mounts make about 150 file operations/s each. At that rate every call finds its process idle, so
the cost is thread wake-ups, not encoding or copying. Gateways also need a call in the other direction
(to recall a directory lease), and must leave a paused leader within about a second.

## Options

All three use mutual TLS 1.3 and the same MessagePack codec.

- **gRPC unary**, with static flow-control windows so that no bandwidth probe is sent.
- **gRPC stream**: one bidirectional stream per connection, with call ids on top.
- **Frames** (`internal/platform/rpc`): a 12-byte header. The caller encrypts and writes from its own goroutine.
  Frames that arrive during a write share the next one. A write that would block moves to a goroutine.

The benchmark is `bench/rpccompare` in commit `b32b0bb`: an echo between real processes, every response
checked, `GOMAXPROCS=4`, variants run alternately three times. The machine was a 32-core KVM guest
(AMD EPYC) with a load average of about 20 from other work, so compare rows, not absolute values.
Cells are CPU per call in µs, client / server. The idle case includes the client's own timer wake-up.

| | 60 processes at 150 calls/s, 100 B | 256 calls in flight, 100 B | 8 in flight, 1 MiB each way |
|---|---|---|---|
| gRPC unary | 567-851 / 145-174 | 64-66 / 47-51 | 5,627-6,164 / 6,287-6,541 |
| gRPC stream | 574-669 / 124-145 | 17 / 16-17 | 5,866-6,275 / 6,296-7,158 |
| **Frames** | 273-323 / 84-99 | 11-13 / 12-13 | 2,838-3,924 / 3,076-3,862 |
| Frames, with ordinary system calls | 447-714 / 99-127 | 11-13 / 11-13 | 2,893-3,159 / 3,253-3,501 |
| Frames, reading until `EAGAIN` | 286-328 / 87-99 | 10-13 / 11-13 | 2,990-3,313 / 3,167-3,643 |
| Frames, a new goroutine per handler | 286-342 / 91-102 | 9-14 / 9-14 | 2,974-3,695 / 3,198-3,938 |

## Decision

Frames: about half of gRPC's CPU when idle and for bulk data, and 30% less than a gRPC stream when busy.
The price is our own flow control, which is coarser than HTTP/2's. A large message delays the ones
behind it, so bulk calls and Raft each have their own connections.

## What each change gains alone

- **Raw system calls are nearly the whole gain in the idle case.** The Go runtime wakes its monitor thread
  at the first ordinary system call of an idle process, and that thread then polls every 20 µs.
  Sockets are non-blocking, so `read` and `write` need not tell the scheduler.
- **Skipping the read that returns `EAGAIN`** is within the noise. It stays because the same loop lets idle
  connections hold no read buffer.
- **Reusing handler goroutines** is within the noise for an echo, whose stack never grows.
- **`GOMAXPROCS=1`** in client and server: 261 / 75 µs, against 410 / 114 with 2 and 408 / 134 with 4
  (20 processes, one run each). With a second processor, each hand-off also wakes a spinning thread.

## Failure detection

A deadline per call costs a timer, and cannot tell a slow handler (a lock wait) from a dead peer. Instead a
connection with outstanding calls counts 200 ms ticks without input, pings from the second, and fails its
calls at the sixth. Ticks are counted, not timed, so a process that was itself paused does not blame its peer.

## Tried on gateways, and not kept

In a profile of `bench claims --load 0.1`, socket writes were 9% of gateway CPU and the Go scheduler 19%. Routing and the mailbox were below 3%.
With the machine saturated, the scheduler fell to 1.5%: wake-ups cost CPU only while CPU is spare. Socket calls were then 11%, and
the rest of `rpc` with TLS about 6%, so one `write` per response is what remains to be saved.

- **Running the handler on the read loop** saves the wake-up of a second thread: 68-73 µs per echo on the server, against 89-94 µs (three
  runs side by side). That is 3 to 4% of a gateway's CPU per file operation. A lookup can wait for the disk, and would then hold up
  that host's pings and lease renewals.
- **Fewer processors.** Three clusters side by side at `--load 0.02`, on an overloaded machine, three runs each. It trades the latency limits for CPU:

  | `GOMAXPROCS` | Gateway CPU per operation | `stat` p99 |
  |---|---|---|
  | 32 | 744-756 µs | 28-73 ms |
  | 2 | 557-581 µs | 40-254 ms |
  | 1 | 463-631 µs | 93-410 ms |

- **`GOGC=400`** made no difference that could be told from the noise; background collection was 4% of the profile.
- **Huge pages for the heap** (`MADV_COLLAPSE`) showed no clear gain, and one round of the calls took about 10 s.
