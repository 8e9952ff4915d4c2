# A crashed host kept its exported saves on the gateways' disks for 72 hours

Found by an independent tester (a model). A host saved and closed 416 MiB and was killed. The gateways kept all of it, and another host's save failed with `ENOSPC`.

A host holds each chunk that it writes until it releases it, which it did every 20 s.

| Option | Result |
|---|---|
| The save ends the hold | Not built. An open handle needs the chunks of its base after a later save, also if its host is then cut off. |
| The end of the lease ends the hold | Not built. A host that held no lock loses no write. |
| A release after each close | Not built. It adds a commit to each save of over 128 KiB. |
| A release within 1 s once 32 MiB are unused | Chosen. |

A crash now leaves at most 32 MiB and one second of closed files, besides the open ones. Those still stay for 72 hours, and the gateway still counts them as space that it will reclaim.

Test: `TestManySavedChunksAreReleasedBeforeTheNextPin`.
