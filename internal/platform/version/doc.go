// Package version identifies this build, and the cluster version in which it acts.
//
// # Changing a format
//
// The cluster version covers the wire protocols, the stored formats and the effects of commands. A release that changes
// any of them increments Cluster. The topology has the version in which the cluster acts, and only duplexfs node
// finalize raises that. So each build can act in its own version and in the previous one.
//
//   - Two gateways work together if both have the version in which the cluster acts.
//   - A gateway and a mount or tool work together if their versions differ by at most one, and are at least 4.
//   - A gateway opens a data directory whose cluster acts in its version or the previous one. Versions 1 to 3 count
//     as 4.
//
// A change must follow these rules:
//
//   - A record, command or message only gains fields at its end. Existing fields, operation ids, error codes and the
//     mapping of names to shards never change. An older build skips the new fields, and drops them when it rewrites the
//     record. Replicas can thus hold different bytes for one record, so no effect of a command may depend on a hash or
//     the length of an encoding.
//   - A new effect of a command, or a value in a new field of a record, depends on Txn.ClusterVersion, which is the
//     same on each replica. The old effect stays exactly as it was. For a few seconds after a finalization, commands of
//     both versions alternate.
//   - The same holds for the keys of evictable tables that a command reads, scans or writes, because they decide
//     whether a replica rolls the command back for a load.
//   - New operations, methods between gateways, files and objects below .duplexfs/ wait for GetActive.
//   - A mount's new requests wait for Topology.GetClusterVersion, unless an older gateway can ignore the change. A
//     gateway serves the previous mount even after a finalization.
//   - A mount's objects follow the rules in internal/mount/fuseserver/takeover_fields.txt.
//
// Versions 1 to 3 had no rolling upgrade. Each replica replays the end of such a log with the new code, and replicas
// can then differ, so a follower takes a snapshot from its leader before it acknowledges a command. Such a command must
// still have its acknowledged effect, allocate the same ids and send as many messages to each other shard, because
// later entries refer to both by number.
//
// Before a release, check an upgrade from the previous one, and archive a data directory beside the older ones:
//
//	duplexfs verify --binary PREVIOUS --upgrade-binary NEW
//	go test ./test/formats -write NAME
//
// # Stored formats
//
// A gateway and a node of the simulated store have the same data directory:
//
//   - topology has the node's id and its last view of the cluster, in format 1 with an XXH64. Peers replace a damaged
//     one.
//   - raft/log has batches of Raft entries and votes, each with the cluster version and a CRC-32C. A command consists
//     of the cluster version, the operation id, the shard count, the wall and boot clocks, and the request.
//   - raft/state is a Pebble database in format 24. The metadata of each shard has the cluster version.
//   - chunks-v1/SHARD/ID-SIZE has the bytes of a large save, then a CRC-32C for each 16 KiB, then up to 4 KiB of
//     padding.
//   - ballast has 4 MiB of zeros, whose space permits about 15 starts on a full disk.
//   - capabilities.json has the result of the last probe of the bucket. An invalid one is ignored.
//   - lineage has a boot id, the directory's device and inode, and a token of the ownership record. It is ignored in
//     another directory and after a reboot.
//
// Requests and rows are MessagePack tuples. The first byte of a row's key selects the package that owns it:
//
//	0x01-0x0f             statemachine
//	0x10-0x1f             membership, enrollment
//	0x20-0x2f             chunkref
//	0x30-0x3f, 0x50-0x6f  namespace, locks, bucketsync
//	0x40-0x4f             keytable
//	0x7c-0x7d             namespace, for NFS hosts
//	0x80-0x9f             s3sim
//
// These formats are outside the data directory:
//
//   - The TLS directory has the PEM files ca.crt, tls.crt and tls.key, and on a gateway a copy of topology. A duplexfs:
//     URI in the certificate has the role, limits and validity.
//   - Package bucket lists the objects below .duplexfs/. The ownership record is JSON in format 1, with the prefix, id
//     and lease of each owner and the ids of the last 256 former owners.
//   - An NFS file handle in format 1 has the kind, the inode and a checksum with the cluster's id. Except for a
//     directory, it also has the directory, revision, lease, view number and start of the name.
//   - A takeover uses format 1: JSON messages on an abstract Unix socket, and the mount's objects as MessagePack with
//     fields by name.
//   - Until a reboot, /run/duplexfs-locks/HASH-ID has the lock deadline and the lock holders of each mount. Users other
//     than root have it in $XDG_RUNTIME_DIR/duplexfs-locks, or else in /tmp/duplexfs-locks-UID. All users read those of
//     root, and the copies that the others keep in /dev/shm/duplexfs-locks-UID.
//   - state.json of duplexfs dev is JSON in version 1, with a CRC-32.
package version
