# A fault test failed before its first fault

- **Found by** one run of CI beside other heavy work: `TestPromisesHoldWhenFaultsOutlastMountTimeout` got `EIO` from its first `mkdir`, 91 s after its start. Its logs were not kept.
- **Probable cause:** the test's mounts have a timeout of 3 s, which also applies to its setup. With the cluster at the lowest priority on one core beside a busy loop, 2 of 2 starts took over a minute and failed with `EIO`
  in the setup, though in a `close` and not in the `mkdir`. The gateways had meanwhile lost contact with the bucket for 4 s without any fault. With a higher priority, 2 of 2 starts passed.
- **Not changed:** the mount fails a call at its timeout, as documented. A repeated setup would hide a real stall of a new cluster.
