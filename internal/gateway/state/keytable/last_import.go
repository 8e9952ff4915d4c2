package keytable

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// recordImport makes an imported version the base. stamp is that of its Import.
func (r *Record) recordImport(version Version, stamp []byte) {
	hadBase := r.Base.Exists()
	switch r.setBase(version); {
	case version.Size > 0 && len(stamp) > 0:
		r.LastImport = &LastImport{Stamp: stamp}
	case version.Exists() || hadBase:
		r.LastImport = &LastImport{}
	}
}

func makeLastImportKey(key string) []byte { return append([]byte{tableLastImport}, key...) }

// archiveLastImport runs before the record of key is deleted. The row never expires, since a file of any age can be
// renamed to the key.
func archiveLastImport(txn *statemachine.Txn, key string, record *Record) {
	switch last := record.LastImport; {
	case last == nil:
	case len(last.Stamp) == 0:
		txn.Delete(makeLastImportKey(key))
	default:
		kv.SetRecord(txn, makeLastImportKey(key), last)
	}
}

// completeLastImport prepares the LastImport of a marked record for its export.
func completeLastImport(reader kv.Reader, key string, record *Record) {
	switch {
	case record.Mark == nil:
	case record.LastImport == nil:
		record.LastImport = kv.GetRecord[LastImport](reader, makeLastImportKey(key))
	default:
		record.resolveImportedVersion()
	}
}

// detachLastImport sets the LastImport.IsDetached of a marked record.
func detachLastImport(reader kv.Reader, key string, record *Record) {
	if completeLastImport(reader, key, record); record.LastImport != nil {
		record.LastImport.IsDetached = true
	}
}

func (r *Record) resolveImportedVersion() {
	if last := r.LastImport; last != nil && len(last.Stamp) > 0 && last.Version == "" {
		last.Version = r.Base.ID
	}
}
