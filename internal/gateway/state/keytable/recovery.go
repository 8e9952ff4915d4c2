package keytable

import "duplexfs.dev/duplexfs/internal/platform/kv"

// InspectRecord returns the record of key, without waiting for a Delivery.
func InspectRecord(reader kv.Reader, key string) *Record { return getRecord(reader, key) }

// ListMarkedKeys returns up to limit marked keys of class that sort after the key after.
func ListMarkedKeys(reader kv.Reader, class Class, after string, limit int) []string {
	return listIndex(reader, makeMarkKey(class, ""), after, limit)
}

// GetOwner returns the inode whose content Base is, or nil if that is unknown or a program has destroyed it.
func (r *Record) GetOwner() *Owner {
	if r.Released || r.History == nil || r.History.Inode == 0 {
		return r.Owner
	}
	return &Owner{Inode: r.History.Inode, Change: r.History.Change}
}
