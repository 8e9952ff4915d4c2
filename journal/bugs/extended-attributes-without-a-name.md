# An open file lost its extended attributes with its name

`cp -a` of a file that another host replaced meanwhile silently omitted them, because the gateways keep nothing of a file without a name.

| Option | Result |
|---|---|
| Fail the call | `cp -a` ignores that error. Not built |
| Keep them in the forwarding record | Up to 64 KiB for each removal, and only for minutes. Not built |
| **Fetch them at the open, and keep the last known list with the host's inode** | Chosen |

The open of a file that has extended attributes costs one more round trip. Other files pay nothing. The time was not measured.
