# Two runs of the format test took each other's addresses

- **Found by** one failure of `TestEarlierDataDirectoriesOpen` beside other work. Its output was not kept, so it is not proven that it had this cause.
- **Cause:** an archived cluster forms its quorum only on the addresses in its archive. A lock file in `os.TempDir()` kept two runs apart, but runs with different `TMPDIR` or users had different files.
  The second one then waited 15 s for an address, and failed with `address already in use`.
- **Shown by** starting the test twice at once with two values of `TMPDIR`: 4 of the 8 replicated archives failed, and each passed in the other run.
- **Fix:** the lock is an abstract socket name, which has the same scope as the addresses.
