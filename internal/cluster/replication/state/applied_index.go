package state

import "duplexfs.dev/duplexfs/internal/platform/kv"

// GetAppliedIndex returns the Metadata.Index of a reader from Partition.Read.
func GetAppliedIndex(reader kv.Reader) uint64 { return reader.(*transaction).metadata.Index }
