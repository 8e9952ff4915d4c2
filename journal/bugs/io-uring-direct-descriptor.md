# A killed writer of an io_uring direct descriptor published half a file

- **Case:** clients/02. **Found by** the independent test of the clients.
- **Symptom:** after SIGKILL the file and the object were half new, with no conflict copy. After a close, another host still read the old revision.
- **Cause:** such a descriptor gets no FLUSH, and its RELEASE comes when the process has been reaped.
- **Fix:** the mount keeps a pidfd of each process that rewrites a file, and reads the exit status from it before the last save or unlock. That needs Linux 6.15 for a reaped process.
- **Cost:** one descriptor for each such process.
- **Test:** `TestKilledWriterOfDirectDescriptorLeavesThePreviousRevision`.

## Its close returned before the writes were durable

- **Symptom:** a host that failed within a round trip of the close lost all writes of that descriptor.
- **Cause:** the close sends only RELEASE, for whose reply the kernel does not wait. No request can delay it, nor can a mount type, as a [minimal server](../decisions/minimal-fuse-server.md) showed.
- **Rejected:** a save at each write, which publishes mixes. To recognize the open, which misses a descriptor that is registered with the ring and then closed.
- **Fix:** a write by a worker of io_uring is staged as a draft before its reply, unless its process has a descriptor for each of its writable opens of the file.
  That is checked again after each FLUSH. If the host fails, the draft becomes a conflict copy.
- **Cost:** a commit for each such write. Other threads cost one read of `/proc` a second while they write, and a ring with ordinary descriptors one search of them for each open.
  One run on a loaded machine, with one gateway:

  | Writes | Ordinary descriptor | Direct descriptor | `O_SYNC` |
  |---|---|---|---|
  | 1,000 of 4 KiB | 0.27 s | 1.36 s | 3.47 s |
  | 8,000 of 4 KiB | 1.96 s | 13.9 s | 43.7 s |
  | 256 of 1 MiB | 0.68 s | 2.42 s | 2.32 s |

- **Impossible:** to publish before the close returns, since no request says which write is the last. For one round trip other hosts open the previous revision.
- **Not done:** a create or a resize that no write follows is not staged.
- **Tests:** `TestWritesOfClosedDirectDescriptorsSurviveTheCrashOfTheirHost`, `TestRingWritesBesideADescriptorMakeOneSave`, `TestKnownBugCloseOfDirectDescriptorReturnsBeforeItsSave`.

## The search was slow in a process with many descriptors

- **Symptom:** an independent tester (a model) measured 180 ms for a create, one ring write and a close beside 10,000 descriptors, against 5 ms before that fix.
- **Rejected,** without a measurement: a fixed bound. Each write of a large file would then cost such a process a commit.
- **Fix:** a search inspects 64 descriptors for each write so far, and is repeated when the count of writes has doubled. Until it succeeds, the writes are staged.
  The tester's script took 392 ms for each file before and 9 ms after, in one run each on a loaded machine.
- **Cost:** after each open or FLUSH, a descriptor with n others before it has up to n / 32 writes staged.
- **Test:** `TestSearchOfManyDescriptorsIsBoundedByTheRingWriteCount`.
