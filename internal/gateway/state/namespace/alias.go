package namespace

import (
	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/locks"
)

// relocateEntry moves a file between its name and its alias. Its key does not change.
func relocateEntry(txn *statemachine.Txn, entry *Entry, name string) {
	DeleteEntry(txn, entry)
	entry.location.Name = name
	entry.RenameCount++
	PutEntry(txn, entry)
	forwardTo(txn, entry)
}

// forwardTo sends the handles and locks of an inode to entry, from another name in its directory.
func forwardTo(txn *statemachine.Txn, entry *Entry) {
	putForward(txn, entry.Stat.Inode, &Forward{
		RemovalReason: RemovalRenamed, Location: entry.location, RenameCount: entry.RenameCount,
	})
	if lockSet := locks.Load(txn, entry.Stat.Inode); lockSet != nil {
		lockSet.File = entry.GetRef()
		commitLocks(txn, lockSet)
	}
}

// RenameToAlias frees the name of a file for a directory. Another file can still have the alias.
func RenameToAlias(txn *statemachine.Txn, entry *Entry, component string) error {
	name := keymap.EncodeAlias(component)
	if other := LoadEntry(txn, model.Location{Directory: entry.location.Directory, Name: name}); other != nil {
		if other.State == EntryBusy {
			return NewBusyError(other.Stat.Inode)
		}
		if other.IsVisible() {
			DisplaceToConflictCopy(txn, LoadParent(txn, other), other, CauseConcurrentSave)
		}
		DestroyEntry(txn, other)
	}
	relocateEntry(txn, entry, name)
	return nil
}

// restoreAliasName gives a file its plain name back once no directory has that name.
func restoreAliasName(txn *statemachine.Txn, location *model.Location) {
	component := keymap.DecodeName(location.Name)
	alias := LoadEntry(txn, model.Location{Directory: location.Directory, Name: keymap.EncodeAlias(component)})
	if component == "" || alias == nil || alias.State == EntryBusy {
		return
	}
	switch holder := LoadEntry(txn, *location); {
	case holder == nil:
		relocateEntry(txn, alias, location.Name)
	case !holder.IsDirectory() && alias.IsVisible(): // a file took the name while the alias was busy
		DisplaceToConflictCopy(txn, LoadParent(txn, alias), alias, CauseConcurrentSave)
		DropDeletedEntry(txn, alias)
	}
}
