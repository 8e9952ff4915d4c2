package namespace

import "duplexfs.dev/duplexfs/internal/machine"

func registerSync(*machine.Registry) {}

// onEntryChanged runs before a file-side change is stored: a save, new attributes, a new symlink,
// directory or conflict copy. entry.Change has been incremented. entry can be the root's.
func onEntryChanged(_ *machine.Txn, _ *Directory, entry *Entry, host string) { entry.Sync.Host = host }

// onEntryArrived runs on the target shard of a rename, before the entry is stored.
func onEntryArrived(_ *machine.Txn, _ *Directory, entry *Entry, host string) { entry.Sync.Host = host }

// onEntryLeft runs on the source shard of a rename that succeeded, before the old entry is deleted.
func onEntryLeft(*machine.Txn, *Directory, *Entry) {}

// onEntryRestored runs when an entry stops being busy because its rename or rmdir failed.
func onEntryRestored(*machine.Txn, *Directory, *Entry) {}

// onEntryUnlinked runs before the file side destroys an inode: unlink, rmdir or a rename over it.
func onEntryUnlinked(*machine.Txn, *Directory, *Entry) {}

// onDirectoryRelinked runs on the home of a renamed directory, before its record is stored with its
// new Location and before the rename returns.
func onDirectoryRelinked(*machine.Txn, *Directory) {}

// onDirectoryRemoved runs on the home of an empty directory, before its record is deleted.
func onDirectoryRemoved(*machine.Txn, *Directory) {}
