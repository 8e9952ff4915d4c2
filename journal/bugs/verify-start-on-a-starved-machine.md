# A fault test failed before its first fault

- **Found by** one run of CI beside other heavy work: `TestPromisesHoldWhenFaultsOutlastMountTimeout` got `EIO` from its first `mkdir`, 91 s after its start. Its logs were not kept.
- **Probable cause:** the test's mounts have a timeout of 3 s, which also applies to its setup. With the cluster at the lowest priority on one core beside a busy loop, 2 of 2 starts took over a minute and failed with `EIO`
  in the setup, though in a `close` and not in the `mkdir`. The gateways had meanwhile lost contact with the bucket for 4 s without any fault. With a higher priority, 2 of 2 starts passed.
- **Not changed:** the mount fails a call at its timeout, as documented. A setup that is repeated after any error would hide a real stall of a new cluster.
- **Later,** the checker [measured starvation](checker-exemptions.md), and repeated a setup if any period of it was starved for one timeout. A review found that weaker than before: it also hid an early error or a wrong errno.
- **Now** a setup gets another of its 3 attempts only if a system call has itself timed out under starvation, and the rules of the load excuse every other error. A stall without starvation still fails the run.
  It cannot be stricter without a false alarm: the setup runs under the mount's timeout, and the run needs its files.
- **Test:** `TestSetupIsRepeatedOnlyAfterTimeoutsThatStarvationExplains`.
