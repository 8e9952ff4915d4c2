# Polling the FUSE device during a loop

**Problem.** 480,000 small reads and writes on an open file had taken 86 s, against 0.24 s on a local disk. Each is one FUSE request, because a writable handle
uses direct I/O: the mount must know which thread writes or reads, and under which lock. So is each `stat` of a scan ([scans.md](scans.md)). On this VM a request
to a server without logic takes about 100 µs, nearly all of it in waking two halted processors.

**Method.** 20,000 calls of 100 bytes from Python, on 4 cores of a VM with a load average of 50 to 65, in µs for each call. The first two rows alternated.

| Variant | `write` | `pread` | `pwrite` |
|---|---|---|---|
| Before | 93, 105 | 75, 96 | 90, 101 |
| Polling | 41, 34 | 41, 34 | 44, 41 |
| Before, with the mount and the program pinned to one core | 27 | 24 | 31 |
| A read-only handle, from the page cache | | 4 to 5 | |

A local disk stays about 70 times faster. What remains is the wake-up of the caller.

## Rules

- A loop is 32 requests of one thread, of at most 16 KiB, within 1 ms of each other. The mount then reads the device for up to 150 µs after each reply.
- **The governor ignores a loop's CPU time.** At first polling made it add processors, and each request then woke a second thread: `ls -l` of 30,000 files took 2.7 and 3.2 s,
  against 2.0 and 2.7 s on one processor, and 3.5 to 5.4 s without polling.
- The loop sleeps every 2 ms, because the runtime reads the network and the device's deadline only then.
- Polling stops if polls fail or requests wait for a gateway, for a pause that doubles up to 1 s. A mount with one allowed core never polls. The first version lacked
  these rules, so a claims host with a backlog could have polled on the core that its caller needed. That was not reproduced.

## Not built

| Option | Why not |
|---|---|
| The kernel's write-back cache, or cached reads through a writable handle | The mount would not learn which thread wrote or read. Saves at an unlock, killed writers and advances all depend on that. |
| `sched_yield` between polls | On a busy machine it would give the core away for a whole time slice. Not measured. |
| Moving the mount to the caller's core | The third row bounds the gain at a third, and the scheduler would move the caller away. |

A wrong guess: `READDIR` asks for 128 KiB, so it first counted as a large transfer and ended the loop in every directory.
