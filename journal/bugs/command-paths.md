# Commands acted on another path than their argument named

- **Cases:** procedures/04, procedures/09, procedures/11. **Found by** the independent test of the operator's procedures.
- **Symptoms:** `restore` with a path in a mount of one cluster reverted another cluster. `sync` reported agreement and exported nothing for `link/`, for `link/../name`, and in a working directory that another host had moved.
- **Cause:** the command computed the path from strings: the cleaned argument, `getcwd` and the mount table.
- **Fix:** the kernel resolves the argument. The mount returns the cluster and the directory's id in the unlisted attribute `system.duplexfs_address`, and a gateway gives that directory's current path. This also covers bind mounts.
- **Cost:** one request for each argument. A path in a mount whose process has died is an error.
- **Tests:** `TestCommandsResolveDotsAndSlashesAfterASymlink`, `TestCommandsFollowTheRenameOfTheWorkingDirectory`, `TestCommandsRefuseAPathInAnotherCluster`.
