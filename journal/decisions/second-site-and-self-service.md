# A second site, and what users and a help desk can ask

## A second site

**Problem.** A new cluster on the same bucket had a new certificate authority, so 400 hosts had to join again during a disaster.

`certificate export-ca` and `init --authority` continue the authority. That alone is unsafe in three ways:

| Hazard | Answer | Rejected |
|---|---|---|
| A running mount reaches the new cluster, by a reused address or DNS name, and its inode numbers mean other files there | The node ids of site N start at 1000 N + 1, which a router already checks, and a router ignores the topology of another site. A takeover compares the site too | A cluster id in each hello: the same effect, but a change of every connection |
| The earlier gateways' certificates are valid | A node refuses ids below its site's | Revoking each needs the lost inventory |
| Revoked certificates are valid again | `ownership transfer` first repeats the revocations that the bucket has | A list in the export would be as old as the export |

Between `init` and the transfer, a revoked administrator can still connect. The new site learns of a holder only at its next renewal check, so `certificate list`
is incomplete until each host has mounted. The test moves a cluster on the same bucket while a host saves. A second test kills the first site under saves and PUTs, and continues on another store, to which the test copies versions late and with new ids.

## Self-service

A user cannot read the host's key, so the tools cannot connect for that user. They read an unlisted attribute below `.duplexfs-versions` instead, and the mount adds
the caller's user id. A second socket of the mount would have needed its own checks of paths and permissions. The price is the 64 KiB of an attribute.

The sync state comes from the entry, without a request to the bucket. It is in the `user.` namespace so that the kernel checks the permission to read.

A viewer is a role and not an administrator with `read_only`: each method names its roles, so a new method is closed to viewers by default. Queries of the state are
listed one by one, because some return a small file's bytes.

## The directory of a move

Walks name subdirectories, and end long before the copies. Removing the common suffix of an old and a new key would name
`archive/` for `mv claims/2026 archive/`. So `status` samples queued keys, and follows each path to the last directory
whose record has another move than its parent's. That needs no stored state.

## Replicas that are behind

On 10 gateways at 1x, `status` said `degraded` without any fault, because a follower had to be within one tick of 100 ms
and to apply within 0.5 s. The limits are now 2 to 4 s and 1.5 s. `node wait` still requires that each replica has
applied what its leader had when the check began.

## Not done

The retention of retained copies is a lifecycle rule or `resolve-all --older-than`,
because the gateways have no permission to change the bucket's lifecycle. The dashboard was checked for valid JSON and existing metrics, and not opened in Grafana.
