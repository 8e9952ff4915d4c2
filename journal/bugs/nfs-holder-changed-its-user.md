# An NFS holder that had changed its user was not fenced

- **Found by** an independent tester (a model).
- **Symptom:** a process locked as root, called `setuid`, lost the lock, and overwrote the next holder's data.
- **Cause:** no request names a process, so only the user of the lock was fenced. The requests equal those of another user's program.
- **Fix:** only root can become any user, so a lost lock of root fences every user of the host until its descriptors are closed. On an export that squashes root, that holds for user 65534. An `O_EXCL` name still fences only its creator, since any temporary file has one.
- **Cost:** an idle daemon of root that has lost a lock stops all changes of its host until it is restarted. This was the reason for rejecting the rule earlier. It needs a silence of twice the lease, after which that daemon cannot work either, and the alternative is a silent overwrite.
- **Open:** an unprivileged holder whose child gains another user, as through `sudo`. Only fencing the whole host after every lost lock would cover it. `TestSilentHostsLoseTheirLeases` shows the cost: its unrelated user could not write.
- **Tests:** `TestLostLockOfRootFencesEveryUser` failed before. `TestHolderThatHasGainedPrivilegesIsFenced` expects the open case.
