# The local directory below a mount point

After a crash the systemd unit unmounted, and restarted 2 s later. In one run, 20 of 79 acknowledged saves went to the local disk, where the new
mount hid them, and `stat` of existing files gave `ENOENT`. The directory was also uncovered at boot, while a mount connected, and between its
detaching of a dead predecessor and its own `mount` call.

| Option | Verdict |
|---|---|
| `chattr +i` on the directory | Stops the saves, but not the false `ENOENT`. It needs support from the local file system, and outlasts the product |
| `MOVE_MOUNT_BENEATH`, to replace the dead mount atomically | Needs Linux 6.5, so it would be a second path |
| A guard below every mount | `umount` would reveal it until the process had removed it, and `umount; rmdir` would race |
| **Mount before connecting, mount on top of a dead predecessor, and a guard only from the unit** | Chosen |

A guard is a FUSE mount whose device is closed, so it needs no process. A restart detaches all dead mounts but the lowest, so they do not pile up.

The unit files were checked with `systemd-analyze verify`, and their commands by `test/fuse/mount_point_test.go`. No boot was run.
A mount by another user than root still detaches its predecessor first, because `fusermount3` refuses a dead mount point. That gap is one process start.
