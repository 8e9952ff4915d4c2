# Journal

`decisions/` has one entry for each key design decision: the problem, the options with their numbers, and what failed.
`bugs/` has one for each bug: its cause, its fix, and what was tried. An entry describes the code of its time, and the
[manual](../README.md#documentation) describes the product as it is.

Start with [the races](decisions/races.md), [retained copies](decisions/retained-copies.md),
[the client core](decisions/client-core.md), [imports from events](decisions/imports-from-events.md),
[the standard runs](decisions/standard-runs.md) and [where the time goes](decisions/where-the-time-goes.md).

## Decisions

- [A new file's attributes travel with its save](decisions/attributes-with-the-save.md)
- [Attributes belong to the name](decisions/attributes.md)
- [Audit of the known bugs of the first release](decisions/audit-of-known-bugs.md)
- [Baseline](decisions/baseline.md)
- [`locks break` fenced the wrong host, and too early](decisions/breaking-locks.md)
- [The bucket client](decisions/bucket-client.md)
- [The price of bucket requests](decisions/bucket-cost.md)
- [One limit for all bucket reads](decisions/bucket-read-limit.md)
- [One busy directory](decisions/busy-directory.md)
- [The kernel caches a directory's entry for the rest of its lease](decisions/cached-directory-entries.md)
- [Chunks and large files](decisions/chunks.md)
- [Turning the claims workload into a program](decisions/claims-benchmark.md)
- [The client core: `handle` and `session`](decisions/client-core.md)
- [Cold reads](decisions/cold-reads.md)
- [The cost of a mutation and its export](decisions/cost-of-a-mutation.md)
- [What the fixes of cluster version 5 cost](decisions/cost-of-cluster-version-5.md)
- [What the fixes of each cluster version cost](decisions/cost-of-cluster-versions.md)
- [Comparing the mount with a local file system](decisions/differential-test.md)
- [Node gave different directories one inode number](decisions/directory-inode-numbers.md)
- [Directory leases: one per shard, not one per entry](decisions/directory-leases.md)
- [The speed of a directory move](decisions/directory-move.md)
- [Content cache on the gateways' disks](decisions/disk-cache.md)
- [The log's syncs behind bulk writes](decisions/disk-queue.md)
- [Figures of earlier commits](decisions/earlier-figures.md)
- [Restoring the round trips of each action](decisions/early-checks.md)
- [Stalls of the standard run: collections, checkpoints and the scheduler](decisions/early-collections.md)
- [Join tokens and the authority's key](decisions/enrollment.md)
- [Eviction](decisions/eviction.md)
- [The export delay](decisions/export-delay.md)
- [Scheduling exports](decisions/export-scheduling.md)
- [Failed and slow gateways](decisions/failover.md)
- [Review of the checks that changed after c9be2c3](decisions/fifth-review-of-changed-checks.md)
- [Everyday commands, SeaweedFS and their floors](decisions/floors-of-everyday-commands.md)
- [Review of the checks that changed after b4d552a](decisions/fourth-review-of-changed-checks.md)
- [Comparing both sides on a live cluster](decisions/fsck.md)
- [The FUSE adapter of the new client core](decisions/fuse-adapter.md)
- [Halving the CPU of a gateway](decisions/gateway-cpu.md)
- [The gateways on the way to the peak](decisions/gateway-peak.md)
- [A cheaper load generator, and one that bypasses FUSE](decisions/generator-cpu.md)
- [The handle as a state machine](decisions/handle-states.md)
- [Hard links within one directory](decisions/hard-links.md)
- [A HEAD for every event, or trusting the event](decisions/head-or-trust-events.md)
- [One host must not starve the others](decisions/host-fairness.md)
- [Inode numbers of one host](decisions/host-inode-numbers.md)
- [One poller for the connections of hosts](decisions/host-poller.md)
- [One faulty gateway or link failed calls that the majority could serve](decisions/impaired-gateways.md)
- [Imports from events](decisions/imports-from-events.md)
- [Independent check of takeovers and eviction](decisions/independent-check-of-takeovers-and-eviction.md)
- [One flat intake directory](decisions/intake-directory.md)
- [Two bugs that the kernel's interface keeps open](decisions/kernel-limits-of-names-and-locks.md)
- [The key table and its simulation](decisions/key-table.md)
- [A lag for each shard](decisions/lag-for-each-shard.md)
- [Large directories that are not imported](decisions/large-directories.md)
- [Leaders by capacity, and cheaper leader changes](decisions/leaders-by-capacity.md)
- [What the expiry of a lease ends](decisions/lease-expiry.md)
- [Handover of a contended lock](decisions/lock-handover.md)
- [One lock call at a time for each owner and file](decisions/lock-turns.md)
- [Knowing what a lookup is for](decisions/lookup-intents.md)
- [A losing edit fails, and fsync covers the file](decisions/losing-edits-and-fsync.md)
- [Empty, old, corrupted and full disks](decisions/lost-disks.md)
- [Checks of used names](decisions/lost-event-checks.md)
- [Gateways that `recover` took for lost kept serving](decisions/lost-gateways.md)
- [Recovery from a lost majority](decisions/lost-majority.md)
- [MinIO and SeaweedFS lost the permissions of directories](decisions/marker-records.md)
- [What the kernel lets a FUSE server do](decisions/minimal-fuse-server.md)
- [Targets missed on one machine](decisions/missed-targets.md)
- [The mount's CPU is cache misses and wake-ups](decisions/mount-cache-misses.md)
- [The CPU of a lightly loaded mount](decisions/mount-cpu.md)
- [Snapshots behind the kernel's caches](decisions/mount-snapshots.md)
- [Replacing the process of a running mount](decisions/mount-takeover.md)
- [How bytes travel between a mount and the gateways](decisions/mount-transfers.md)
- [The pace and the cost of a large move](decisions/move-pacing.md)
- [Namespace: operations across shards, retries and fencing](decisions/namespace.md)
- [Saves and advances that no program asked for](decisions/narrow-implicit-saves.md)
- [NFS: repeated requests, late takeovers, snapshots and share reservations](decisions/nfs-gaps.md)
- [NFS: which known issues were defects, and which are limits](decisions/nfs-known-issues.md)
- [NFS: hidden names, pruned directories, the checker and speed](decisions/nfs-names-and-speed.md)
- [The NFSv4.1 server](decisions/nfs-server.md)
- [Takeover of an NFS host](decisions/nfs-takeover.md)
- [The Go runtime of gateways and store nodes](decisions/node-runtime.md)
- [Carrying legal hold and retention](decisions/object-lock.md)
- [The calls of one action](decisions/one-lookup-for-an-action.md)
- [Authors, the audit log and the status page](decisions/operator-tools.md)
- [Overload control](decisions/overload-control.md)
- [Three times the sustainable load](decisions/overload.md)
- [One ownership record for the whole bucket](decisions/ownership-record.md)
- [Pacing exports and saves under SlowDown](decisions/pacing-under-slowdown.md)
- [Resolving a path in one round trip](decisions/path-resolution.md)
- [The peak on separate machines, with cluster version 4](decisions/peak-on-separate-machines.md)
- [Permissions that no object states are stored in records, ahead of their use](decisions/permission-records.md)
- [The benchmark pins hosts by default](decisions/pinned-hosts.md)
- [Placement, routing and leader hand-off](decisions/placement.md)
- [Polling the FUSE device during a loop](decisions/polling-for-loops.md)
- [Private files and directories that became public](decisions/private-directories.md)
- [Ordering file writes against object writes](decisions/races.md)
- [Reads, idle groups and failure detection](decisions/raft-leases.md)
- [Validating each open and stat, against read leases on files](decisions/read-leases.md)
- [Documents of real sizes](decisions/real-sizes.md)
- [A rename always moves the inode](decisions/rename-moves-the-inode.md)
- [Comparing replicas](decisions/replica-comparison.md)
- [CPU and latency of replication](decisions/replication-cpu.md)
- [The independent reproduction scripts on the new mount](decisions/reproductions-on-the-client-core.md)
- [The mount's CPU for each call: fewer requests, and no single thread](decisions/request-loop.md)
- [Lock bugs that no request can identify](decisions/requests-that-are-equal.md)
- [When a restarted replica may vote](decisions/restart-verification.md)
- [`restore` selected a wrong version, or none, and reported success](decisions/restore-selection.md)
- [Hosts with `--prefix` or `--root-squash`](decisions/restricted-hosts.md)
- [Retained copies, and one function that judges a replacement](decisions/retained-copies.md)
- [Review of the checks that were changed after a failure](decisions/review-of-changed-checks.md)
- [Review of the checks that changed for cluster version 4](decisions/review-of-checks-for-cluster-version-4.md)
- [Review of the version gates and the changed checks of cluster version 5](decisions/review-of-checks-for-cluster-version-5.md)
- [Review of the checks that changed with scale and upgrades](decisions/review-of-checks-for-scale-and-upgrades.md)
- [Review of the checks that changed with the client core and cheap imports](decisions/review-of-checks-for-the-client-core.md)
- [Review of the checks that changed with the last fixes](decisions/review-of-checks-for-the-last-fixes.md)
- [A late export shows an older write](decisions/revocable-exports.md)
- [Rolling upgrades](decisions/rolling-upgrades.md)
- [The gateway did not enforce root squashing](decisions/root-squash-on-the-gateway.md)
- [RPC: a frame protocol against gRPC](decisions/rpc.md)
- [What grows with the number of gateways](decisions/scale-out.md)
- [Scans and sequences of small changes](decisions/scans.md)
- [Review of the checks that changed after 98dbee5](decisions/second-review-of-changed-checks.md)
- [A second site, and what users and a help desk can ask](decisions/second-site-and-self-service.md)
- [Runs on separate machines](decisions/separate-machines.md)
- [Seven replicas for seven gateways](decisions/seven-replicas.md)
- [Shared opens](decisions/shared-opens.md)
- [Small files against SeaweedFS: twice as fast is missed](decisions/small-files.md)
- [Working with a late or failing feed](decisions/stale-feed.md)
- [Standard runs on the way to the peak](decisions/standard-runs.md)
- [Dividing the namespace package](decisions/state-packages.md)
- [CPU and disk cost of the simulated store](decisions/store-cpu.md)
- [A cheaper simulated store: the front end, not the log](decisions/store-front-end.md)
- [Sharding the simulated store](decisions/store-sharding.md)
- [A strict mount and the bucket disagreed about directories](decisions/strict-directories.md)
- [The CPU of synchronization](decisions/sync-batching.md)
- [One table of reads replaces the mount's guesses](decisions/table-of-reads.md)
- [Packages of the end-to-end tests](decisions/test-packages.md)
- [Review of the checks that changed after f656427](decisions/third-review-of-changed-checks.md)
- [Changes with an unknown outcome, and the locks of a dead host](decisions/unknown-outcomes.md)
- [The claims workload with unshrunk sizes](decisions/unshrunk-sizes.md)
- [Upgrades, and commands that panic](decisions/upgrades.md)
- [One byte budget for the uploads of all hosts](decisions/upload-budget.md)
- [The directory of versions](decisions/versions-directory.md)
- [Pacing the exports of logs](decisions/versions-of-logs.md)
- [Where a large move spends its time](decisions/where-a-move-spends-its-time.md)
- [Where the time goes at full size](decisions/where-the-time-goes.md)
- [A minority of zones held most replicas of a shard](decisions/zone-minority.md)

## Bugs

- [An absent host's chunks were deleted early](bugs/absent-host-chunks.md)
- [A handle reached a PUT that its opener could not read](bugs/access-across-an-import.md)
- [A copied ACL mask opens the file](bugs/acl-mask-in-a-migration.md)
- [An address change stopped a cluster with two replicas](bugs/address-change-without-quorum.md)
- [A second thread kept an old page or size after an advance in GETATTR](bugs/advance-in-getattr.md)
- [`rm -r` failed on an object beside a directory of its name](bugs/alias-removal.md)
- [A slow disk made leaders alternate, so long exports never ended](bugs/alternating-leaders.md)
- [An EventBridge key with a plus sign created a second name](bugs/ambiguous-event-key.md)
- [An append was split if its buffer took 2 s to page in](bugs/append-from-a-slow-buffer.md)
- [An appender's reads mixed two revisions](bugs/append-reader.md)
- [The O_APPEND timer published half of a rewrite](bugs/append-timer-rewrite.md)
- [A reader missed the last appends of a removed file](bugs/appends-before-removal.md)
- [An unread archived PUT was replaced without a copy](bugs/archived-put-was-not-retained.md)
- [An assumption about a PUT's bytes or writer ended its protection](bugs/assumed-bytes-or-writer-ended-the-race-window.md)
- [An object with full metadata lost its permissions](bugs/attributes-beside-full-metadata.md)
- [chmod and getxattr gave ENOENT for a name that always existed](bugs/attributes-during-replace.md)
- [An fchmod through a losing handle changed the winner](bugs/attributes-of-losing-handle.md)
- [The audit log had former paths and omitted changes](bugs/audit-log-paths.md)
- [A backlog, a timeout or a new leader made imports costlier](bugs/backlog-made-imports-costlier.md)
- [A conflict copy mistook or missed the version that it was made from](bugs/base-of-conflict-copy.md)
- [The mock of a refused batch delete sent no S3 document](bugs/batch-delete-mock.md)
- [The benchmark's checker had two exemptions](bugs/benchmark-checker-exemptions.md)
- [A blocked audit log failed the saves of its gateway](bugs/blocked-audit-log.md)
- [The memory of races had three bounds](bugs/bounded-memory-of-races.md)
- [The kernel served a directory's old path](bugs/cached-directory-entry.md)
- [A read from the page cache left no record of the writes that it missed](bugs/cached-incomplete-read.md)
- [A clock jump gave every machine a certificate that was not yet valid](bugs/certificates-of-a-clock-jump.md)
- [A second site could not revoke the certificates of the first](bugs/certificates-of-an-earlier-site.md)
- [A mount kept the duration of its first lease](bugs/changed-lease-duration.md)
- [Strict and stale listings showed deleted keys](bugs/checked-listing-showed-deleted-keys.md)
- [The checker excused what the contract does not](bugs/checker-exemptions.md)
- [What the checker found](bugs/checker-findings.md)
- [The checker refused the early error of a call that follows a timeout](bugs/checker-refused-queued-calls.md)
- [After a short fault, checks of the bucket starved the imports](bugs/checks-starved-the-imports.md)
- [Some checks used outdated permissions, or counted group 0](bugs/checks-with-outdated-permissions.md)
- [A `chmod` that waited through a recovery succeeded without effect](bugs/chmod-during-a-recovery.md)
- [On SeaweedFS, a `chmod` of a directory with a client's marker never reached the bucket](bugs/chmod-of-a-clients-marker-on-seaweedfs.md)
- [A chown of a new file changed the owner of another user's object](bugs/chown-of-a-later-file.md)
- [The last close succeeded although the bytes were discarded](bugs/close-after-failed-close.md)
- [Commands acted on another path than their argument named](bugs/command-paths.md)
- [`recover` ignored compressed audit logs](bugs/compressed-audit-logs.md)
- [Concurrent calls of one owner leave a lock behind (open)](bugs/concurrent-calls-of-one-lock-owner.md)
- [Conditional writes failed on the stores' own directories](bugs/conditions-on-store-directories.md)
- [A conflict copy had the mode from before `chmod`](bugs/conflict-copy-mode.md)
- [A conflict copy loses its tags if its base was not exported](bugs/conflict-copy-of-an-unexported-base.md)
- [The conflict copy of a removed file ignored another host's chmod](bugs/conflict-copy-of-removed-file.md)
- [`conflicts list FILE` omitted the file's conflict copies](bugs/conflicts-of-one-file.md)
- [One refused object ended `fsck --content`](bugs/content-check-refusal.md)
- [A large file with a control character in its name was never exported](bugs/control-characters-in-xml.md)
- [Copies of a cluster's disks served beside the originals](bugs/copied-disks-served-beside-the-originals.md)
- [A client's copy of the export id passed for the gateway's write](bugs/copied-export-id.md)
- [Four suspicions about retained copies and restricted hosts](bugs/copies-and-postponed-changes-that-stay-open.md)
- [Copies and winners of races had the wrong permissions](bugs/copies-and-winners-with-wrong-permissions.md)
- [A copy of a disk displaces an original that does not reach the bucket (open)](bugs/copy-displaces-an-isolated-original.md)
- [A renamed directory received another user's private object](bugs/copy-from-former-directory.md)
- [`conflicts resolve --keep copy` replaced an unrelated file in the root](bugs/copy-from-lost-directory.md)
- [A copy from the version null mixed two writes](bugs/copy-from-null-version.md)
- [A copy in place sent an open writer to a conflict copy](bugs/copy-in-place-diverted-writer.md)
- [A copy in place ended race detection](bugs/copy-in-place-ended-races.md)
- [A conflict copy kept the former owner after a `chown` and a PUT](bugs/copy-kept-the-former-owner.md)
- [A copy in place of a large save made a conflict copy](bugs/copy-of-multipart-export.md)
- [ETags did not show whether a version was a copy](bugs/copy-with-new-etag.md)
- [The correction for a late marker opened the keys of a private directory](bugs/correction-of-a-private-directory.md)
- [SeaweedFS corrupted renamed gzip files](bugs/corrupt-gzip-copy.md)
- [SeaweedFS corrupted large encrypted files](bugs/corrupt-part-copy.md)
- [A crashed host kept its exported saves on the gateways' disks for 72 hours](bugs/crashed-host-held-exported-chunks.md)
- [A create or a rename lost to a change that had returned before it](bugs/create-ignored-earlier-put.md)
- [A cut link was ignored while all gateways were impaired](bugs/cut-link-among-impaired-gateways.md)
- [A write forgot the damage that a read had just found](bugs/damage-found-during-a-write.md)
- [A truncated blob file made a gateway panic at every start](bugs/damaged-blob-file.md)
- [The Date of a slow response skewed the signing clock](bugs/date-of-a-slow-response.md)
- [A join or a move to a second site dropped the default permissions](bugs/default-permissions-lost-by-a-join-or-move.md)
- [A chmod of a never-saved file was lost, or undid a later one](bugs/deferred-chmod.md)
- [An upload that both sides had deleted returned](bugs/delete-by-both-sides.md)
- [An edit loses the bytes of a permanently deleted version](bugs/deleted-base.md)
- [A directory lost its permissions if its marker was deleted just before the cluster's state](bugs/deleted-marker-opened-its-directory.md)
- [MinIO did not list a directory that replaced a file](bugs/directory-below-object.md)
- [The rename of one directory succeeded on two hosts](bugs/directory-renamed-twice.md)
- [A lost update overwrote the conflict copy of another host's save](bugs/disowned-save.md)
- [`drain` succeeded before races were settled](bugs/drain-before-races-settled.md)
- [A drain just after a gateway's failure stopped large saves](bugs/drain-just-after-a-failure.md)
- [A drain made an archived object a stuck key](bugs/drain-of-archived-object.md)
- [`drain` failed because of a stuck import](bugs/drain-stuck-keys.md)
- [Two kinds of check for a lost event were dropped](bugs/dropped-checks-of-used-names.md)
- [A mount of version 4 that connected during a waiting `chown` admitted the former owner](bugs/earlier-mount-during-a-waiting-chown.md)
- [An early backup led every shard once no peer remembered its disk](bugs/early-backup-without-witness.md)
- [Older releases of SeaweedFS check a condition before the body](bugs/early-conditions-on-seaweedfs.md)
- [A rename kept an emptied subdirectory](bugs/emptied-subdirectory-in-rename.md)
- [The removal of an empty name read a forwarding record as a former file](bugs/empty-name-read-a-forwarding-record.md)
- [On MinIO with encryption no rmdir was exported](bugs/encrypted-marker.md)
- [Higher seeds of the engine's simulation](bugs/engine-oracle-gaps.md)
- [The documented erasure missed a retained copy of a very long name](bugs/erasure-missed-a-shortened-retained-copy.md)
- [An upload that spanned 33 deletes of its key was dropped](bugs/evicted-deletions.md)
- [A prefix that MinIO excludes from versioning was served](bugs/excluded-versioning.md)
- [An exclusive create failed for a deleted key](bugs/exclusive-create-of-a-deleted-key.md)
- [A creator with O_EXCL and O_TRUNC wrote into a save that it had not read](bugs/exclusive-truncating-open.md)
- [SIGTERM to a Java program published its half-written file](bugs/exit-from-signal-handler.md)
- [A mount without CAP_SYS_PTRACE published the half of a terminated Node or Java program](bugs/exit-status-without-tracing.md)
- [`status` advised to start a gateway whose certificate had expired](bugs/expired-gateway-certificate.md)
- [An explicit 0 was replaced by the default](bugs/explicit-zero-settings.md)
- [Exported chunks filled the disks](bugs/exported-chunks-filled-disks.md)
- [A record-lock holder read stale records of a small file](bugs/exported-hole-stopped-an-advance.md)
- [Random `SlowDown` held exports at 6 a second, and one host blocked the saves of all](bugs/exports-under-random-slowdown.md)
- [Many extended attributes broke listxattr](bugs/extended-attribute-list-limit.md)
- [Extended attributes went to the winner of a race](bugs/extended-attributes-in-races.md)
- [An open file lost its extended attributes with its name](bugs/extended-attributes-without-a-name.md)
- [After a failed export, a PUT and a delete had no effect](bugs/failed-export-hid-a-delete.md)
- [A failed rename kept a shard from expiring a lock](bugs/failed-rename-of-linked-file.md)
- [One failing key made its directory unlistable](bugs/failing-key-in-listing.md)
- [The mount failed open without tracing, and on some kernels](bugs/failing-open-without-tracing.md)
- [One popular key that could not be read stopped its shard](bugs/failing-popular-key-stalled-its-shard.md)
- [A false 404 destroyed saved files](bugs/false-not-found.md)
- [An unlock of a removed file caused a warning every 20 s](bugs/false-pin-warning.md)
- [SIGBUS at the first use of a writable mapping under a lock on another file](bugs/fault-beyond-the-old-end.md)
- [A gateway whose clock was ahead took a punctual feed for stale](bugs/feed-lag-on-two-clocks.md)
- [An expired holder wrote through another mount of its host](bugs/fencing-across-mounts.md)
- [An expired holder wrote through another user's mount of its host](bugs/fencing-across-users.md)
- [With shared opens, the rename of one file succeeded on two hosts](bugs/file-renamed-twice-with-shared-opens.md)
- [A flock upgrade that times out in the queue keeps a stale snapshot (open)](bugs/flock-upgrade-that-times-out.md)
- [On MinIO a large object of the type multipart/form-data was never exported](bugs/form-content-type.md)
- [Two runs of the format test took each other's addresses](bugs/format-test-and-its-addresses.md)
- [A former owner listed an NFS file as unpublished for good](bugs/former-owner-listed-a-copied-draft.md)
- [The former owner of a file could call fchmod](bugs/former-owner.md)
- [A leader whose clock omitted a pause answered stale reads](bugs/frozen-clock.md)
- [`fsck` passed a stuck file that kept changing](bugs/fsck-of-a-changing-file.md)
- [fstat missed the save at the close of a lock file](bugs/fstat-after-lock-close.md)
- [An fsync succeeded although the save of a closed handle had not](bugs/fsync-after-last-close.md)
- [`fsync` succeeded although another handle's writes to the file were lost](bugs/fsync-after-lost-writes.md)
- [fsync returned EINVAL if another handle closed during its save](bugs/fsync-beside-a-close.md)
- [`fsync` through a second descriptor saved nothing](bugs/fsync-through-second-descriptor.md)
- [A lock that was taken while /run was full did not fence after a crash](bugs/full-run-directory-hid-a-holder.md)
- [rsync skipped the edit of a file whose mtime was in the future](bugs/future-mtime.md)
- [Nothing in an audit log showed that records were lost](bugs/gap-in-the-audit-log.md)
- [A gateway's memory grew with the number of writing hosts](bugs/gateway-memory-grew-with-writers.md)
- [A gateway with an early or empty disk ran alone](bugs/gateway-with-early-disk.md)
- [An unlock did not save its guarded file](bugs/grant-after-sibling-close.md)
- [A waiter got the lock of a file that had left its prefix](bugs/grant-outside-prefix.md)
- [An edit lost its guard if the unlock preceded its save](bugs/guard-released-before-the-save.md)
- [The writes of `recover` bypassed the guards of an export](bugs/guards-of-recovery-writes.md)
- [Exports that hang in one directory block large saves in others (open)](bugs/hanging-exports-fill-the-backlog.md)
- [A HEAD response without a length emptied a file](bugs/head-without-length.md)
- [A health check could dereference nil while a gateway stopped](bugs/health-check-during-shutdown.md)
- [`status` said "healthy" beside an impaired gateway](bugs/healthy-beside-impaired-gateway.md)
- ["Healthy, 3 replicas each" with 2 replicas](bugs/healthy-with-missing-replica.md)
- [A leader change of the root's shard never ended at four times the load](bugs/herd-on-the-root-shard.md)
- [gzip dropped the stores of a shared mapping](bugs/hidden-stores.md)
- [An archiver on another host dropped the writes that it could not see](bugs/hidden-writes-on-another-host.md)
- [A program that read and removed a file dropped the writes that it could not see](bugs/hidden-writes.md)
- [A holder whose first thread had exited was not fenced](bugs/holder-without-first-thread.md)
- [A mirror with `--delete` destroyed evicted state when its versions expired](bugs/housekeeping-of-evicted-state.md)
- [Four huge sparse files blocked every save above 64 MiB](bugs/huge-files-blocked-saves.md)
- [The calls of i386 programs and of io_uring were not recognized](bugs/i386-calls.md)
- [With shared opens, an idle logger kept a truncation from other hosts](bugs/idle-logger-delayed-a-truncation.md)
- [An idle mount did not learn of new gateways](bugs/idle-mount-topology.md)
- [An impaired gateway kept the shards whose planned leader had a slow disk](bugs/impaired-beside-slow-disk.md)
- [An import during a directory rename restored a deleted object](bugs/import-during-directory-rename.md)
- [After `recover`, a stale reader dropped a PUT in the root directory](bugs/import-index-after-recovery.md)
- [An import waited for the directory record of a file](bugs/import-waited-for-the-directory-record-of-a-file.md)
- [`status` said "in sync" or "healthy" while a key failed](bugs/in-sync-while-a-key-fails.md)
- [Shared mappings of separate opens are not coherent](bugs/incoherent-mappings.md)
- [Finds of an independent check that are still open](bugs/independent-check-of-nfs-takeovers.md)
- [An unlock saved an index whose data file was refused](bugs/index-saved-without-its-data.md)
- [A script's child read yesterday's content of the file that the script had just written](bugs/inherited-descriptor-reads-previous-content.md)
- [A POSIX lock did not advance inherited descriptors](bugs/inherited-descriptors.md)
- [rclone skipped an edited file, or called it corrupt](bugs/inherited-digests.md)
- [A daemon's edit did not count as guarded by the lock that it had inherited](bugs/inherited-lock-of-a-daemon.md)
- [`recover`, `restore` and a site move derived inherited permissions differently](bugs/inherited-permissions-derived-again.md)
- [Open: inherited permissions that nothing records](bugs/inherited-permissions-that-stay-unknown.md)
- [The edit of a tiered object was never exported](bugs/inherited-tier-name.md)
- [A lock wait could not be interrupted during an outage](bugs/interrupt-during-outage.md)
- [An interrupted flock released the exclusive lock of its description](bugs/interrupted-flock.md)
- [An object with owner 4294967295 could not be removed](bugs/invalid-owner-id.md)
- [A killed writer of an io_uring direct descriptor published half a file](bugs/io-uring-direct-descriptor.md)
- [On Linux 6.1 and 6.12, io_uring writes with `O_DIRECT` overwrote each other](bugs/io-uring-position-with-direct-flag.md)
- [Writes through io_uring overwrote each other](bugs/io-uring-position.md)
- [The kernel kept a file's old size after a lock](bugs/kernel-size-after-lock.md)
- [An open left the size or the time of another revision in the kernel](bugs/kernel-size-after-open.md)
- [A gateway that was killed just after its start on a full disk had no ballast file](bugs/kill-before-the-ballast-returned.md)
- [A kill before the first write of `cmd > file` left the file empty](bugs/kill-before-the-first-write.md)
- [A kill before the watchdog listens](bugs/kill-before-the-watchdog-listens.md)
- [A killed mount kept its callers waiting until umount -f](bugs/killed-during-notification.md)
- [The kill of an idle fork makes its parent's stores a conflict copy](bugs/killed-idle-fork.md)
- [A killed process published half of a mapped rewrite](bugs/killed-mapper.md)
- [A killed mount waited for the close of its own file](bugs/killed-mount-closes-its-own-file.md)
- [A killed process group published half of a child's rewrite](bugs/killed-process-group.md)
- [A killed writer published zeros after the old bytes](bugs/killed-writer-enlargement.md)
- [A killed writer replaced the copy of its confirmed save](bugs/killed-writer-replaced-copy.md)
- [A killed writer emptied the file at the next unmount](bugs/killed-writer-truncation.md)
- [A conflict copy got the KMS key of an old version](bugs/kms-key-of-conflict-copy.md)
- [The last handle of a removed file skipped a save that had lost a race](bugs/last-handle-of-removed-file.md)
- [A PUT that a program moved away over 30 days ago got no conflict copy](bugs/last-import-expired.md)
- [A gateway with late answers from the bucket kept its shards](bugs/late-bucket-answers.md)
- [Half a minute after a crash, every lookup checked the bucket](bugs/late-directories-made-shards-stale.md)
- [A `rmdir` could take effect after it had failed](bugs/late-directory-removal.md)
- [`tar` failed on a directory that nothing was changing](bugs/late-directory-times.md)
- [A late event reverted an unexported chmod](bugs/late-event-and-unexported-chmod.md)
- [A late event no longer closed a group-writable file](bugs/late-event-of-a-group-writable-version.md)
- [An export that ended after a directory rename stripped a newer PUT's metadata](bugs/late-export-over-newer-put.md)
- [Late healing below evicted directories](bugs/late-healing-below-evicted-directories.md)
- [A late private marker missed the uploads in subdirectories](bugs/late-marker-missed-subdirectories.md)
- [A late wider marker opened older files that a PUT had replaced](bugs/late-marker-opened-older-files.md)
- [Late mutations lost their position, and retries had no budget](bugs/late-mutations-lost-their-position.md)
- [A late write hid a delete, or was recovered as a conflict copy](bugs/late-write-hid-a-delete.md)
- [The end of each lease loaded every lock of a shard](bugs/lease-end-loads-every-lock.md)
- [--lease had no upper bound](bugs/lease-upper-bound.md)
- [fstat after a lock showed a link for a removed lock file](bugs/link-count-after-lock.md)
- [A link to a never-saved file fails, or publishes its first half](bugs/link-of-a-never-saved-file.md)
- [On SeaweedFS a listing before the probe omitted directories](bugs/listing-before-probe.md)
- [A directory could not be listed while the probe failed](bugs/listing-while-the-probe-fails.md)
- [A database stayed locked after all faults had ended](bugs/lock-after-faults.md)
- [The retained copies of a lock file hid all others](bugs/lock-files-hid-retained-copies.md)
- [A lock did not take a handle out of its conflict copy once the file was removed](bugs/lock-of-removed-loser.md)
- [A lock on a stopped shard blocks all changes of its host (open)](bugs/lock-on-a-stopped-shard.md)
- [Two hosts locked one name through two inodes](bugs/lock-without-name.md)
- [A locked edit failed after another host's unlocked append](bugs/locked-edit-beside-an-append.md)
- [A PUT on a hard link took the lock from the name](bugs/locked-hard-link.md)
- [A rename that lost to a PUT took its lock to the conflict copy](bugs/locked-rename-that-loses.md)
- [A record save reverted another lock holder's truncation](bugs/locked-truncation-and-record-save.md)
- [The log for an offline gateway filled the others' disks](bugs/log-for-an-offline-peer-filled-the-disk.md)
- [The log outgrew the reserve of a small disk](bugs/log-outgrew-the-reserve-of-a-small-disk.md)
- [One cut link stopped log truncation](bugs/log-retained-by-cut-link.md)
- [A key with 5,000 versions delayed its export](bugs/long-history-delayed-export.md)
- [Long names stayed stuck on MinIO and SeaweedFS](bugs/long-names-on-other-stores.md)
- [A host's crash lost its report of a lookup](bugs/lookup-report-lost-in-crash.md)
- [`cmd > tmp && mv tmp doc` replaced the document although the output was lost](bugs/loss-at-an-exit.md)
- [A cluster that is lost during a move left private objects without their marker](bugs/lost-cluster-during-a-move.md)
- [Lookups never corrected a name that was or became a directory](bugs/lost-events-of-directories.md)
- [A listing that the store had lost waited for 15 minutes](bugs/lost-listing-waited-15-minutes.md)
- [A proxy's page with status 200 was taken for an object](bugs/maintenance-page.md)
- [Lock waiters used up a host's calls](bugs/many-lock-waiters.md)
- [Locks on more than 64 files gave a reader old records](bugs/many-locks.md)
- [Mapped rewrites under unrelated locks were mixed](bugs/mapped-rewrites.md)
- [A mapping hid a lock holder from fencing](bugs/mapping-hides-a-holder.md)
- [Two revisions of a bind-mounted file share one page cache](bugs/mappings-of-bind-mounted-file.md)
- [A file name took over a directory on MinIO](bugs/marker-alias.md)
- [The export of a marker dropped the permissions of an object client's marker](bugs/marker-below-an-export.md)
- [A moved directory left its former marker in the bucket](bugs/marker-beside-restored-body.md)
- [A directory and its marker differed after racing renames](bugs/marker-during-renames.md)
- [A moved private directory was restored as a public one](bugs/marker-of-moved-directory.md)
- [On MinIO, a plain PUT of a private directory's marker made `recover` open it](bugs/marker-overwritten-in-place.md)
- [One marker PUT scanned a whole directory in one command](bugs/marker-scanned-a-directory-in-one-command.md)
- [A clock skew gave files the wrong permissions after a marker PUT](bugs/marker-time-on-two-clocks.md)
- [Open directories grew the mount's memory without a bound](bugs/memory-of-listings.md)
- [A record save became a conflict copy after 512 other ranges](bugs/merge-after-many-ranges.md)
- [An edit and a rename in one export dropped the KMS key](bugs/metadata-of-combined-changes.md)
- [A conflict copy lacked the KMS key and tags of its document](bugs/metadata-of-conflict-copies.md)
- [A rename that a lost majority had not exported left its file in the history](bugs/missing-rename.md)
- [A replacement that a lost majority had not exported left its file in the history](bugs/missing-replacement.md)
- [`mkdir` of a directory that another host had moved returned `ESTALE`](bugs/mkdir-of-moved-directory.md)
- [Other conflict copies kept a mode from before chmod](bugs/mode-of-displaced-copies.md)
- [The model of a handle failed about once in 250 runs](bugs/model-of-a-handle-failed-rarely.md)
- [A --prefix host lost its edit of a moved file that was then removed](bugs/moved-file-removed.md)
- [Open files and directories kept their location after another host's rename](bugs/moved-open-directory.md)
- [Incremental backups missed a saved edit for good](bugs/mtime-shown-with-previous-content.md)
- [A rename dropped an upload that had just completed](bugs/multipart-upload-age.md)
- [A new file was stuck if an unreadable object had its name before](bugs/name-of-unreadable-object.md)
- [A restart of the mount caused needless conflict copies](bugs/needless-copies-after-restart.md)
- [A nested shared lock waited behind a writer for ever](bugs/nested-shared-lock.md)
- [Inherited permissions that no gateway had recorded became wider](bugs/new-cluster-opened-unread-objects.md)
- [A new cluster repeated a resolved conflict](bugs/new-cluster-repeats-conflict.md)
- [Without a feed, the first access to a new prefix opened a private file](bugs/new-prefix-without-a-feed.md)
- [Appends beside a locked editor of the same NFS host were lost](bugs/nfs-appends-beside-a-locked-editor.md)
- [An NFS append followed a truncation, but not another append](bugs/nfs-appends-did-not-merge-with-appends.md)
- [An NFS close returned before its publication](bugs/nfs-close-before-publication.md)
- [An NFS close hid the loss of an edit](bugs/nfs-close-hid-a-lost-edit.md)
- [Two clusters looked like one NFS server](bugs/nfs-clusters-looked-like-one-server.md)
- [Calls of NFS hosts fail during repeated takeovers (open in part)](bugs/nfs-errors-during-repeated-takeovers.md)
- [An NFS lock request that failed had effects](bugs/nfs-failed-lock-had-effects.md)
- [An NFS holder that had changed its user was not fenced](bugs/nfs-holder-changed-its-user.md)
- [An NFS lock holder lost its write after it had emptied its file by name](bugs/nfs-holder-lost-its-write-after-a-truncation.md)
- [An NFS holder used the size from before its lock](bugs/nfs-holder-used-its-cached-size.md)
- [A file fails for an hour after its NFS host and that host's gateway have died (open)](bugs/nfs-host-and-gateway-died-together.md)
- [An NFS host that returned before its takeover lost its opens](bugs/nfs-host-returned-before-its-takeover.md)
- [A late reply gave an NFS lock holder an old size](bugs/nfs-late-reply-restored-an-old-size.md)
- [An NFS listing ended early after a takeover](bugs/nfs-listing-ended-early.md)
- [A live NFS host stalled or lost its locks](bugs/nfs-live-host-stalled.md)
- [The first page of a locked NFS append became a revision](bugs/nfs-locked-append-was-split.md)
- [After a read, an NFS host did not flush a new writer's page](bugs/nfs-lookup-missed-a-new-writer.md)
- [An NFS reopen missed its own truncation](bugs/nfs-open-beside-a-late-close.md)
- [NFS opens of `/dev/stderr`, bind mounts and FIFOs failed](bugs/nfs-opens-without-a-name.md)
- [The end of an NFS overwrite was appended to another host's rewrite](bugs/nfs-overwrite-passed-for-an-append.md)
- [The NFS differences that stay, and their traces](bugs/nfs-programs-with-equal-requests.md)
- [Read-write opens with `O_TRUNC` were published in part, or mixed](bugs/nfs-read-write-rewrites.md)
- [A rotation by copy and truncation lost the unflushed line of an NFS logger](bugs/nfs-rotation-lost-an-unflushed-line.md)
- [An NFS takeover changed the result of a call](bugs/nfs-takeover-changed-answers.md)
- [After a takeover, the unlock of an NFS holder published nothing](bugs/nfs-takeover-skipped-a-publication.md)
- [The creator of an NFS temporary file read it as empty after its child had filled it](bugs/nfs-temporary-file-stayed-empty.md)
- [A wait for an NFS close timed out, and gave old or empty content](bugs/nfs-timeout-gave-old-content.md)
- [Other hosts missed an NFS rewrite after an unlock or a rename](bugs/nfs-unflushed-at-unlock-or-rename.md)
- [The unlock of a reader published half of another user's new file](bugs/nfs-unlock-published-another-users-file.md)
- [The writers of one NFS host mixed their bytes, or undid truncations](bugs/nfs-writers-of-one-host.md)
- [A write with RWF_NOAPPEND went to the end of the file](bugs/noappend-write.md)
- [Commands confused the object `out` with the directory `out/`](bugs/object-beside-directory-in-commands.md)
- [A PUT was dropped while its object was moved away and back](bugs/object-moved-away-and-back.md)
- [fstat of a new handle had the previous revision's mtime](bugs/older-attribute-reply.md)
- [One late shard made the whole cluster check the bucket](bugs/one-late-shard-made-the-cluster-stale.md)
- [After an open that failed with `ENOTDIR`, the next open returned a replaced revision](bugs/open-after-enotdir.md)
- [An open waited 25 s after a restart](bugs/open-after-restart.md)
- [Open bugs of the cluster](bugs/open-cluster-limits.md)
- [An open without a read excused the loss of unread content](bugs/open-counted-as-a-read.md)
- [Open finds of the independent tests of cluster version 4](bugs/open-finds-of-cluster-version-4.md)
- [An open was checked against an older mode](bugs/open-with-old-mode.md)
- [An orphan was not fenced if its adopter had taken a lock](bugs/orphan-under-marked-adopter.md)
- [A short outage during the probe disabled server-side copies](bugs/outage-during-copy-probe.md)
- [An upload that began during a multipart export dropped the save](bugs/overlapping-multipart-uploads.md)
- [An overwritten PUT returned on SeaweedFS](bugs/overlapping-puts-on-seaweedfs.md)
- [A directory rename accepted keys over 1,024 bytes](bugs/overlong-key-in-unlisted-tree.md)
- [A PUT over the version null was never imported](bugs/overwritten-null-version.md)
- [A program that moved its own open file moved the previous revision](bugs/own-hidden-writes.md)
- [After `chown` of a directory, the owner of its objects depended on whether a host had read them](bugs/owner-depends-on-listing.md)
- [A lock holder read a stale record from a page that another thread had faulted in](bugs/page-filled-by-another-thread.md)
- [Another thread's write-back reverted a write or a hole](bugs/page-refilled-during-write.md)
- [Eight starts of one script deadlocked the mount](bugs/page-store-deadlocks-the-mount.md)
- [A panic in one call would have ended every gateway](bugs/panic-in-a-call-ended-the-gateway.md)
- [A gateway that the bucket partly refused kept its shards](bugs/partly-failing-bucket-access.md)
- [Pending work that a crash or a race could lose](bugs/pending-work-in-memory.md)
- [A lock holder got a conflict copy after it opened a bind-mounted file](bugs/permission-check-as-size-read.md)
- [A permission copy hid an author, and made `restore` repeat itself](bugs/permission-copy-side-effects.md)
- [chown during an unsaved truncation gave away the old bytes](bugs/permissions-during-a-truncation.md)
- [A directory move opened private files that no host had examined](bugs/permissions-of-moved-objects.md)
- [An unused key lost the permissions of the version that it had replaced](bugs/permissions-of-unused-keys.md)
- [A mount in its own PID namespace fenced nobody](bugs/pid-namespace.md)
- [On SeaweedFS, markers hid histories and `restore` opened files](bugs/plain-markers-on-seaweedfs.md)
- [Opens of a popular file starved, and a read waited twice](bugs/popular-file.md)
- [Popular keys stalled the feed](bugs/popular-keys-stalled-the-feed.md)
- [Under a lock file, the position after an append was that of the old size](bugs/position-after-an-append.md)
- [PostgreSQL loses committed rows on the mount](bugs/postgresql.md)
- [The --prefix check used the path from before a rename](bugs/prefix-check-during-move.md)
- [No gateway started on MinIO with a default retention](bugs/probe-under-object-lock.md)
- [A large save on a slow link timed out although it made progress](bugs/progress-did-not-extend-the-timeout.md)
- [A file that was being filled through a mapping looked finished](bugs/progress-of-a-mapping.md)
- [A host found a pruned directory for up to 1 s](bugs/pruned-directory-cached.md)
- [A permanent delete of an export restored the upload below it](bugs/purged-export-restored-upload.md)
- [Deleting a noncurrent version brought a removed file back](bugs/purged-version-restored-older-one.md)
- [A PUT after a delete denied the file's group its access](bugs/put-after-delete-denied-the-group.md)
- [MinIO ranked a confirmed PUT below an export](bugs/put-below-export-on-minio.md)
- [A PUT after a delete kept the deleted file's mode](bugs/put-directly-after-delete.md)
- [A PUT during the rename of an imported file was dropped](bugs/put-during-rename-of-imported-file.md)
- [A PUT is kept under two conflict names](bugs/put-kept-under-two-names.md)
- [On SeaweedFS a racing PUT was listed below the save that it replaced](bugs/put-listed-by-start.md)
- [A PUT that is slower than its race window drops a save](bugs/put-slower-than-race-window.md)
- [A PUT to a vacated name dropped the previous PUT](bugs/put-to-vacated-name.md)
- [A long sequential write, and the close of fenced handles, took quadratic time](bugs/quadratic-writes-and-closes.md)
- [The timeouts of calls in one directory added up](bugs/queued-timeouts.md)
- [A sequential PUT after an upgrade made a conflict copy](bugs/race-window-after-restart.md)
- [A file that a directory rename published had no race window](bugs/race-window-of-moves.md)
- [A PUT that spanned a delayed export dropped the save](bugs/race-window-starts-at-export.md)
- [A recovery took every file for an object write](bugs/races-across-recovery.md)
- [A racing touch, a read-modify-write or a resolution reverted a restriction](bugs/races-reverted-a-restriction.md)
- [A thread pool lost an update under a lock on another file](bugs/read-in-another-thread.md)
- [A process that read a backup dropped the PUT of the former name](bugs/read-of-backup.md)
- [`certificate list` showed the expiry of a certificate that its host could not store](bugs/read-only-tls-directory.md)
- [A read that outlasted its lock returned the bytes from before that lock](bugs/read-that-outlasts-its-lock.md)
- [A read succeeded under a lock that another host held](bugs/read-under-freed-lock.md)
- [`recover` applied outdated permissions](bugs/recovery-applied-outdated-permissions.md)
- [`recover` from an outdated survivor changed inherited permissions](bugs/recovery-changed-inherited-permissions.md)
- [A copy from `recover` could replace an unrelated file](bugs/recovery-copy-in-ancestor.md)
- [`recover` exited with 0 after it had named losses](bugs/recovery-exit-status.md)
- [`recover` exported an erased document again](bugs/recovery-exported-an-erased-document.md)
- [`recover` destroyed objects that the bucket had](bugs/recovery-exports.md)
- [A recovery could not remove a gateway that the survivor never knew](bugs/recovery-kept-an-unknown-gateway.md)
- [`recover` discarded drafts, and changes that waited in outboxes](bugs/recovery-of-drafts-and-outboxes.md)
- [`recover` dropped a directory that had just been emptied](bugs/recovery-of-emptied-directory.md)
- [`recover` opened an imported file that had been renamed away and back](bugs/recovery-of-file-renamed-back.md)
- [A recovery made private files world-readable](bugs/recovery-of-permissions.md)
- [A recovery's report omitted the audited changes of the root directory](bugs/recovery-omitted-audited-root-changes.md)
- [`recover` made a PUT over a private file readable](bugs/recovery-opened-replacing-put.md)
- [`recover` dropped the losers of pending races](bugs/recovery-races.md)
- [`recover` brought deleted files back](bugs/recovery-repeats-exports.md)
- [`recover` omitted losses from its report](bugs/recovery-report.md)
- [An interrupted recovery reported conflict copies that it had deleted](bugs/recovery-reported-deleted-backups.md)
- [`recover` split a directory rename after lost pages, and named nothing](bugs/recovery-split-a-rename.md)
- [`recover` suggested that a slow gateway was lost](bugs/recovery-took-a-slow-handshake-for-a-loss.md)
- [One marker made `recover` run without end on SeaweedFS](bugs/recovery-with-refused-condition.md)
- [A directory that was created again gave ENOENT](bugs/recreated-directory.md)
- [A large file that was recreated faster than it uploaded never reached the bucket](bugs/recreated-large-file.md)
- [A reader missed every edit if the lock file was removed at each unlock](bugs/recreated-lock-file.md)
- [One redirect during the probe disabled large exports](bugs/redirect-during-probe.md)
- [A proxy's 400 or 403 page was taken for the store's answer](bugs/refusal-pages-of-a-proxy.md)
- [A refusal by the mount was recorded as a timeout](bugs/refusal-taken-for-a-timeout.md)
- [A briefly refused HEAD made a private file readable, and dropped an upload](bugs/refused-head.md)
- [A lock wait that had failed took the lock](bugs/refused-lock-waiter.md)
- [Under partial SlowDown a large save was never exported](bugs/refused-part-aborted-its-upload.md)
- [An idle shard sent a refused snapshot for ever](bugs/refused-snapshot-was-repeated.md)
- [A write after a child's append became a needless conflict copy](bugs/relative-of-deferred-merge.md)
- [The request loop read /proc](bugs/release-reads-proc-on-the-loop.md)
- [A hard link that was made again during its export kept the old object](bugs/relinked-name-during-export.md)
- [`node remove` lost the chunks of a gateway that was restarting](bugs/removal-before-chunk-copies.md)
- [`node remove` lost the unsaved bytes of an open file](bugs/removal-before-unsaved-chunks.md)
- [`node remove` hung while a second gateway was dead](bugs/removal-of-two-dead-gateways.md)
- [A --prefix host lost its edit of a file that was moved out and removed](bugs/removal-outside-prefix.md)
- [A directory record that a gateway had removed returned](bugs/removed-directory-record-returned.md)
- [Files that another host takes for finished](bugs/removed-files.md)
- [A rename and an unlink after a copy in place left a needless conflict copy](bugs/rename-after-copy-in-place.md)
- [`rename` succeeded although its caller's writes were lost, and destroyed the target](bugs/rename-after-lost-writes.md)
- [A directory rename before a late event left a private file open](bugs/rename-before-a-late-event.md)
- [A rename before the close emptied the document](bugs/rename-before-close.md)
- [A rename by a child showed other hosts an empty file](bugs/rename-by-child.md)
- [The check of a rename restored deleted documents in four ways](bugs/rename-check-compared-presence.md)
- [A rename over another object dropped the KMS key](bugs/rename-dropped-kms-key.md)
- [A rename saved the file that its source had replaced](bugs/rename-of-replacement.md)
- [The rename of a second hard link saved nothing](bugs/rename-of-second-link.md)
- [A new file that was renamed during a pause of its host stayed empty](bugs/rename-of-suspended-file.md)
- [A rename restored an object that a client had deleted](bugs/rename-restored-deleted-object.md)
- [Without a feed, a directory rename moved 16 keys](bugs/rename-without-feed.md)
- [A large file that was renamed at each save never reached the bucket](bugs/renamed-during-upload.md)
- [A --prefix mount failed after the rename of its directory](bugs/renamed-prefix-directory.md)
- [Commands used the former path of a mounted subdirectory](bugs/renamed-subdirectory-in-commands.md)
- [Reads that waited for the bucket cost their host its locks](bugs/renewals-behind-blocked-reads.md)
- [An open through /proc/self/fd returned an older revision](bugs/reopen-after-lookup.md)
- [Samba's open shared another process's handle or pages](bugs/reopen-of-path-descriptor.md)
- [Repair chose a gateway with a full disk](bugs/repair-on-a-full-disk.md)
- [Repeated attributes reverted a `chmod` unless their PUT was imported directly](bugs/repeated-attributes-without-a-base.md)
- [A repeated export during a leader change makes a save a conflict copy](bugs/repeated-export-at-failover.md)
- [An extension repeated a truncation over a later write](bugs/repeated-truncation.md)
- [A load balancer's retry took a file back one save](bugs/repeated-write.md)
- [An old working directory reached into another user's private directory](bugs/replaced-ancestors.md)
- [A gateway whose peers were replaced in its absence was never healthy again](bugs/replaced-replica-never-verified.md)
- [A rename dropped an object that replication had just delivered](bugs/replica-age.md)
- [A leader change stalled the directory cache of every gateway](bugs/reset-scanned-the-whole-directory-cache.md)
- [Resolving a conflict discarded unexported saves](bugs/resolve-discarded-saves.md)
- [A gateway restart dropped the checks that heal lost events](bugs/restart-dropped-name-checks.md)
- [On MinIO, `restore` after a client's recursive delete opened a private directory](bugs/restore-after-a-recursive-delete-on-minio.md)
- [Restore filled a directory whose marker had failed](bugs/restore-below-failed-marker.md)
- [`restore` opened a private file below a marker that an object client had written again](bugs/restore-below-rewritten-marker.md)
- [On MinIO, restore created a directory that the store does not list](bugs/restore-created-an-unlisted-directory.md)
- [`restore` left a directory with wrong permissions after the delete of a marker, and did not say so](bugs/restore-guessed-a-directorys-permissions.md)
- [`restore` silently gave an upload or an implicit directory other permissions](bugs/restore-in-the-second-of-a-chmod.md)
- [Restore made a conflict copy of the content that it reverted](bugs/restore-made-conflict-copy.md)
- [`restore` gave a removed implicit directory its parent's later permissions](bugs/restore-of-a-removed-implicit-directory.md)
- [`restore --at` selected an upload that was never current](bugs/restore-of-buried-upload.md)
- [`restore` reported success for directories that kept later permissions](bugs/restore-of-directory-without-its-marker.md)
- [`restore` kept the later permissions of an implicit directory whose object had been edited](bugs/restore-of-edited-implicit-directory.md)
- [`restore` opened a PUT that had kept private permissions](bugs/restore-of-kept-permissions.md)
- [A restore used the current permissions of the root](bugs/restore-of-root.md)
- [A restore took the permissions of a file from a later marker](bugs/restore-with-later-marker.md)
- [One stuck key stopped a whole restore](bugs/restore-with-stuck-key.md)
- [A restore of a time within a recursive delete opened the directory](bugs/restore-within-a-recursive-delete.md)
- [An idle host restored a closed directory with its former owner and mode](bugs/restored-directory-with-outdated-permissions.md)
- [Restore kept the damaged permissions of imported files](bugs/restored-inherited-permissions.md)
- [A rename archived a restored object again](bugs/restored-object-archived-again.md)
- [An older ownership record, or an early snapshot, gave a prefix two owners](bugs/restored-ownership-record.md)
- [A restored parent directory had its last permissions](bugs/restored-parent-permissions.md)
- [A burst of bucket requests raised the heap for good](bugs/retained-connections.md)
- [A retained copy from a removed directory was filed under another path](bugs/retained-copy-of-removed-directory.md)
- [An old descriptor reached another user's new file](bugs/reused-inode-of-private-file.md)
- [The second large file under one temporary name was exported under that name](bugs/reused-temporary-name-upload.md)
- [A gateway obeyed a revoked administrator for a second after its start](bugs/revocation-missed-during-a-stop.md)
- [The next lock holder read a queue that the previous one had emptied](bugs/rewrite-under-a-lock-file.md)
- [A handle stayed in its rewrite, and read old content under every later lock](bugs/rewrite-without-changes-never-ended.md)
- [The previous release could not take over a mount](bugs/rollback-of-a-mount.md)
- [A prefix's marker with over 1,000 versions made the root unlistable](bugs/root-marker-versions.md)
- [Appends vanished after a rotation on the same host](bugs/rotation-of-empty-log.md)
- [Salvage deleted an intact object](bugs/salvage-of-intact-object.md)
- [After a save, Samba granted an exclusive open beside an open reader](bugs/samba-share-mode-after-a-save.md)
- [A --prefix host lost its edit of a file that was moved out](bugs/save-after-leaving-prefix.md)
- [Saves vanished after `rm` of their conflict copy](bugs/save-after-removed-copy.md)
- [`close` spun for 60 s and lost the edit](bugs/save-after-vanished-directory.md)
- [On MinIO a save overrode a delete](bugs/save-over-delete-on-minio.md)
- [A PUT on a hard link dropped the racing save](bugs/save-through-separated-name.md)
- [A process's own truncation was undone](bugs/save-undid-own-truncation.md)
- [Partly open: saves through files that were open during a recovery leave their file](bugs/saves-after-a-recovery.md)
- [Saves at the instant at which a majority is lost](bugs/saves-at-the-loss-of-a-majority.md)
- [Concurrent scattered saves expired a healthy host's lease](bugs/scattered-range-saves.md)
- [New hard links made a scattered save fail](bugs/scattered-save-after-new-links.md)
- [An open failed with ESTALE during a rotation](bugs/second-estale.md)
- [A second save before the first export undid a client's delete](bugs/second-save-undid-a-delete.md)
- [LMDB lost commits although the losing edit failed](bugs/separate-mappings.md)
- [Setuid survived another user's write](bugs/setuid-after-write.md)
- [Lookups and `sync` never recovered a shadowed upload](bugs/shadowed-upload-with-lost-event.md)
- [Threads that shared a descriptor got conflict copies under their own record locks](bugs/shared-descriptor-records.md)
- [With shared opens, an edit under `flock(1)` had no guard](bugs/shared-edit-under-an-inherited-lock.md)
- [With shared opens, `ln` of another process's new file failed with `EBUSY`](bugs/shared-link-of-a-new-file.md)
- [LMDB trusted the lock file of a dead host](bugs/shared-lock-of-a-dead-host.md)
- [Shared opens took the first opener for every process](bugs/shared-opens-took-the-first-opener.md)
- [Two local clusters reserved one port](bugs/shared-test-port.md)
- [A log rotation with tar dropped saved lines](bugs/short-archive.md)
- [A shorter write counted as the repetition of one that had timed out](bugs/shorter-repeated-write.md)
- [An advance under a lock on another file held no chunks](bugs/sidecar-lock-hold.md)
- [Two PUTs in quick succession lost the permissions of the first](bugs/skipped-permissions.md)
- [A slow CompleteMultipartUpload was aborted and repeated for ever](bugs/slow-completion-was-aborted.md)
- [A slow gateway regained all its shards at once, and relapsed](bugs/slow-gateway-regained-all-shards.md)
- [A slow log rotation dropped saved lines](bugs/slow-log-rotation.md)
- [A directory with 2,000 subdirectories timed out on SeaweedFS](bugs/slow-prefix-checks.md)
- [A slow recursive delete left the marker of its private directory](bugs/slow-recursive-delete.md)
- [A restored snapshot ignored `join` if a gateway had been removed](bugs/snapshot-after-removal.md)
- [The soak gave every name more time after one lost event](bugs/soak-lost-event-keys.md)
- [Scattered writes were stored with their holes](bugs/sparse-writes.md)
- [One O_APPEND call was split by another writer](bugs/split-append.md)
- [A squashed host gave root's content to nobody](bugs/squashed-copy-owner.md)
- [Squashed root linked other users' files](bugs/squashed-hard-link.md)
- [False EPERM in a sticky directory on a squashed host](bugs/squashed-sticky-directory.md)
- [A failed `cmd > file` emptied the file when its host unmounted](bugs/staged-truncation-of-failed-handle.md)
- [A descriptor missed another host's first extended attribute](bugs/stale-attribute-list.md)
- [The write-back of a mapped page reverted newer bytes](bugs/stale-mapped-page.md)
- [The read history confused the names of a file](bugs/stale-reader-after-rename.md)
- [A restart of the mount forgot who had read](bugs/stale-reader-after-restart.md)
- [A stale reader dropped a PUT by replacing its directory](bugs/stale-reader-directory-swap.md)
- [A stale reader that renamed a file first dropped a PUT with a new inode](bugs/stale-reader-of-a-new-inode.md)
- [A stale reader dropped a PUT if it had read through an inherited descriptor](bugs/stale-reader-of-inherited-descriptor.md)
- [A stale reader dropped a PUT after the file was renamed](bugs/stale-reader-of-moved-write.md)
- [A page fault or a read of its own bytes counted as reading a PUT](bugs/stale-reader-own-bytes.md)
- [A program that read and unlinked a file dropped a PUT](bugs/stale-reader-unlink.md)
- [A stale reader dropped a PUT when no save of its own took the name](bugs/stale-reader-without-save.md)
- [After an upgrade, a rename dropped a PUT of the first release](bugs/stamps-of-first-release.md)
- [A gateway did not start on a full disk](bugs/start-on-full-disk.md)
- [`status` said healthy while reads failed or imports were blocked](bugs/status-of-failing-transfers.md)
- [Five wrong statements of status and the page](bugs/status-statements.md)
- [A racing rename ignored the sticky bit](bugs/sticky-bit-race.md)
- [A step of the store's clock hid a racing PUT](bugs/store-clock-step.md)
- [The output of a shell group was mixed with a write between two of its commands](bugs/stream-after-advance.md)
- [A strict mount checked content, but not absence](bugs/strict-absence-goes-back-in-time.md)
- [A strict listing omitted a prefix that was pruned during it](bugs/strict-listing-beside-a-prune.md)
- [A strict call returned before the bucket had its change](bugs/strict-related-keys.md)
- [`sync` and strict mode did not wait for a rollback](bugs/sync-after-rollback.md)
- [Restore and sync returned before hosts had a directory's mode](bugs/sync-before-directory-mode.md)
- [Sync missed a file that moved during its walk](bugs/sync-missed-moved-file.md)
- [`sync` returned while writes into a removed directory were in flight](bugs/sync-missed-writes-into-a-removed-directory.md)
- [`sync` returned early for a directory that had just been emptied](bugs/sync-of-emptied-directory.md)
- [`sync` never returned for a directory whose key has a body](bugs/sync-of-marker-with-body.md)
- [Sync did nothing for a path through a symlink](bugs/sync-through-symlink.md)
- [A long synchronous append is split if its length is unknown](bugs/synchronous-append-of-unknown-length.md)
- [A read through an `O_SYNC` handle advanced for another thread's lock](bugs/synchronous-read-and-lock-holder.md)
- [One synchronous write was published MiB by MiB](bugs/synchronous-write-pieces.md)
- [MinIO's listings ended early](bugs/tagged-key-markers.md)
- [Tags on an old version restored a deleted file on MinIO](bugs/tagging-event-restored-version.md)
- [A document got the tags of another, or lost its own](bugs/tags-passed-to-another-document.md)
- [A takeover made a needless conflict copy](bugs/takeover-forgot-import-order.md)
- [A takeover read nested structs without their locks](bugs/takeover-read-without-a-lock.md)
- [Four tests recovered from a survivor that could lag](bugs/tests-recovered-from-a-lagging-survivor.md)
- [Three leads on `recover`](bugs/three-leads-on-recovery.md)
- [One throttled prefix occupied all import workers](bugs/throttled-prefix-occupied-all-workers.md)
- [SQLite ignored a hot journal whose stat had timed out](bugs/timed-out-stat-of-a-journal.md)
- [A timeout or an unknown caller gave the size or content from before a lock](bugs/timeout-became-an-old-answer.md)
- [The append timer advanced another handle during its read](bugs/timer-save-and-relatives.md)
- [A join token outlived its creator](bugs/token-of-revoked-creator.md)
- [At a second site, the tokens of a revoked administrator stayed valid](bugs/tokens-of-an-earlier-administrator.md)
- [Four gaps of the tools after an upgrade or a restored backup](bugs/tools-across-an-upgrade.md)
- [`drain`, `sync`, `fsck`, `status` and a former owner ignored drafts](bugs/tools-ignored-drafts.md)
- [The tools missed an NFS truncation, an empty file, and a lost draft](bugs/tools-missed-drafts-without-bytes.md)
- [A former owner could still set a file's times](bugs/touch-by-former-owner.md)
- [A touch during a write hid the save from pollers](bugs/touch-during-write.md)
- [A transfer to a wider or narrower prefix opened a private tree](bugs/transfer-to-another-prefix.md)
- [Two threads published half of each rewrite](bugs/two-rewrites-by-one-process.md)
- [Two fault tests failed on a starved machine](bugs/two-tests-under-load.md)
- [One unanswered delete restored earlier uploads](bugs/unanswered-delete-restored-uploads.md)
- [One key that the store did not serve stalled the reads of all others](bugs/unanswered-downloads-held-the-budget.md)
- [One upload whose parts hung delayed the other large exports of its gateway](bugs/unanswered-parts-held-the-budget.md)
- [An unanswered delete on MinIO dropped a racing PUT](bugs/unanswered-unconditional-delete.md)
- [Many small edits made a file unreadable](bugs/unbounded-extent-list.md)
- [An open uncovered a masked file](bugs/uncovered-mask.md)
- [The local directory below a mount point](bugs/uncovered-mount-point.md)
- [Two renames leave a needless conflict copy](bugs/undecidable-renames.md)
- [Directory removals stayed pending on SeaweedFS](bugs/undeletable-markers.md)
- [A lock request that had timed out left its lock](bugs/undo-of-failed-lock-requests.md)
- [SeaweedFS hid names that a mount had accepted](bugs/unlisted-names-on-seaweedfs.md)
- [An unlock did not save a truncation by `O_TRUNC`](bugs/unlock-after-truncating-open.md)
- [An unlock in one goroutine published the unfinished rewrite of another](bugs/unlock-in-another-task.md)
- [A Java program stayed fenced after it had closed its channel](bugs/unlock-of-lost-lock.md)
- [A host could not unlock a file that had left its prefix](bugs/unlock-outside-prefix.md)
- [A delete of unproven order counted as earlier than a create or rename](bugs/unordered-delete-restored-a-key.md)
- [SeaweedFS's listings omitted keys](bugs/unordered-listings.md)
- [Input that could not be parsed, or came from an object client, gave too much access](bugs/unparsable-input-opened-files.md)
- [A rewrite after fstat dropped another host's append](bugs/unread-append.md)
- [A lock or lseek mixed a new file with a racing write](bugs/unread-content.md)
- [The unlink of an unreadable object never reached the bucket](bugs/unreadable-object-delete.md)
- [Permissions that only the cluster has](bugs/unstored-permissions.md)
- [A mount that is not root published the half of another user's killed writer](bugs/untraceable-killed-writer.md)
- [Reports that nobody has traced (open)](bugs/untraced-reports.md)
- [Objects with legal headers could not be exported](bugs/unusual-headers.md)
- [Objects from before versioning were misread on SeaweedFS](bugs/unversioned-objects-on-seaweedfs.md)
- [A restart before the finalization dropped the waiting `chown` of an NFS file](bugs/upgrade-dropped-a-waiting-chown.md)
- [A hard link of cluster version 2 became unreadable](bugs/upgraded-hard-link.md)
- [The permission check put old bytes over a confirmed upload](bugs/upload-below-permission-copy.md)
- [An upload below a repeated export was dropped](bugs/upload-below-repeated-export.md)
- [A fault test failed before its first fault](bugs/verify-start-on-a-starved-machine.md)
- [A `chown` that waited for a save was lost with the cluster, and failed `sync`](bugs/waiting-chown-lost-with-the-cluster.md)
- [A change of permissions that waited for a save was dropped, or did not wait](bugs/waiting-permissions-were-dropped.md)
- [Other code overlooked a change of permissions that waited for a save](bugs/waiting-permissions-were-overlooked.md)
- [A file's inotify watch and its leases miss other opens on the same host](bugs/watches-and-leases.md)
- [A wider marker opened a file that was written just before it](bugs/wider-marker-in-the-second-of-a-put.md)
- [A wider root was stored although a move out of it had just begun](bugs/wider-root-missed-a-starting-move.md)
- [The winner of a locked rename gets two conflict copies (open)](bugs/winner-of-locked-rename-copied-twice.md)
- [A write-back made a mapped store a conflict copy](bugs/write-back-before-second-descriptor.md)
- [A write-back during an outage made its handle unsavable](bugs/write-back-during-outage.md)
- [The loss of one zone during a migration stopped shards](bugs/zone-loss-during-migration.md)
