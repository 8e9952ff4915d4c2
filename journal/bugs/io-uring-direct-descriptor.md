# A killed writer of an io_uring direct descriptor published half a file

- **Case:** clients/02. **Found by** the independent test of the clients.
- **Symptom:** after SIGKILL the file and the object were half new, with no conflict copy. After a close, another host still read the old revision.
- **Cause:** such a descriptor gets no FLUSH, and its RELEASE comes when the process has been reaped.
- **Fix:** the mount keeps a pidfd of each process that rewrites a file, and reads the exit status from it before the last save or unlock. That needs Linux 6.15 for a reaped process.
- **Open:** the close sends only RELEASE, for whose reply the kernel does not wait. No request can delay it, nor can a mount type, as a [minimal server](../decisions/minimal-fuse-server.md) showed, and a save at each write would publish mixes. Such a program needs `fsync`.
- **Cost:** one descriptor for each such process.
- **Tests:** `TestKilledWriterOfDirectDescriptorLeavesThePreviousRevision`, `TestKnownBugCloseOfDirectDescriptorReturnsBeforeItsSave`.
