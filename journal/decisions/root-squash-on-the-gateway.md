# The gateway did not enforce root squashing

- **Case:** guards/05. **Found by** the independent test of the guards.
- **Symptom:** a program that spoke the mount protocol with a `--root-squash` certificate read and changed files that only root may use.
- **Cause:** only the mount checked modes.
- **Fix:** such a host can assert any user but root, so the gateway refuses what no such user, outside group 0, could do.

| Request | Check |
|---|---|
| Lookup, listing, or change of a name | The directory's mode and sticky bit, and the search permission of each ancestor inside the host's prefix |
| Content, extended attributes and locks | Some permission on the file. A read needs the chunk id or the version id from the extents |
| Save | Write permission, in the command. `Stat.SquashedBaseLimit` admits the revisions that were writable, so an open handle can still save. It never merges with what root wrote later |
| Attributes | No change of the mode or owner of root's file, except the removal of setuid and setgid |

- **Rejected:** the rule of NFS, which fails the save of an open file after a `chmod`.
- **Cost:** a squashed host gets no leased pages and no direct lock handover, and each of its calls by name costs one or two more queries. Members of group 0 lose that group's rights there.
  A reader of root's file gets `EACCES` instead of newer revisions once the file or its directory becomes private.
- **Tests:** `test/guards/squash_test.go`, `TestSquashedHostSavesWhatItOpenedBeforeRootTookTheFile`.

## Restored directories

A mount restores a pruned directory that it still uses, with the permissions that it last saw. So a modified client could create a directory of its own in one of root, and any file in that.
Each shard now remembers the prefixes of the last 16,384 directories that left their names while another user than root could write them. Without such a record, the restored directory belongs to root and only root can write it.

- **Rejected:** refusing the request, since the save of an unmodified mount can need that directory.
- **Cost:** two records for each such removal or rename, and up to a query per shard for a restore. After `recover`, the rename of an ancestor or 16,384 more records, a squashed host restores a user's directory in one of root as root's.
- **Tests:** `TestSquashedHostGainsNoWritableDirectoryInOneOfRoot`, `TestSquashedHostRestoresItsPrunedDirectoryInOneOfRoot`.

## Names in a directory of root

The gateway has no record of open handles. So a modified client could claim that a file or a directory in use was removed, and thereby add a conflict copy, or a
subdirectory that root owns, to a directory of root (guards/05). Retained copies made a refusal safe:

- A conflict copy there needs the shard's record that a file which others could write has left that key. Without it the content becomes a retained copy, and the save fails with `EIO`.
  A success was rejected, because the mount would take it for its own host's unlink and stop sending that handle's saves.
- A restored directory there needs the record of a directory that has left its name. Without it the mount sends the save to its root, where the same rule applies.
- **Cost:** an unmodified squashed mount gets that `EIO` if it saves minutes after such a removal, or after root has closed and removed the file.
- **Tests:** `TestSquashedHostAddsNoNameToADirectoryOfRoot`, which replaces the test that showed the bug, and `TestSaveOfASquashedHostThatMayAddNoNameIsRetainedAndFails`.

**Open.** A modified client can still add retained copies, and restore the empty implicit directories of a prefix until they are pruned.

Before retained copies, each fix that was considered could lose the save of an unmodified mount:

| Option | Problem |
|---|---|
| Require the record of the removal | It lasts minutes, and a handle can be open for longer |
| Mark each directory that has had a writable file | Existing data has no mark, and a restored directory or the root receives copies from other directories |
| Sign each opened file for its host | The signature must name the directory, which renames change while the file is open |

The mark of directories was built and run, and not kept. The gateway accepted the copy of a removed file only in the certificate's root, or in a directory that a writable file had left.
That refused the forged save. But after root had removed its directory with an open `0666` file, an unmodified mount put the copy into its root,
and one with `--subdirectory` failed the `fsync` with `ENOENT` and lost the edit. Without the change both keep it beside the file's path.

## Files that a host may only write or execute

A write-only handle needs the extents of its base, to append, to merge and to build a conflict copy. So a modified
client could read root's `0622` file. It now gets masked extents, which have the range and the revision, and name an
object that no gateway serves. Revisions that it could once read stay readable, for its open handles.

| Option | Result |
|---|---|
| No extents | A handle that may read would take them for holes, and return zeros |
| Sealed extents, which the gateway opens for a conflict copy | The client chooses the attributes of a copy, and pins the chunks of its base. Not built |
| **Masked extents** | The conflict copy of such a handle has holes in place of the base, which is still a version of the key. A comparison of bytes counts as a difference |

`TestSquashedHostReadsNoFileThatItMayOnlyWrite` fails before.

**Impossible:** a file that the host may execute. Its kernel runs the program from bytes that the client has read, so a
client that can run it can copy it. The same holds for any file of another owner than root, since the host asserts users.

The check of reads relies on version ids that cannot be guessed, and those of the simulated store are not random.
