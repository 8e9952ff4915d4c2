// Package differential runs random programs on the local file system and on real mounts, and compares
// every result.
//
// A program is one interleaving of system calls by several threads and processes, on one host or two.
// The mount must return what the local file system returns, except where a model of the documented
// rules for snapshots, saves and conflicts predicts another result: then it must return exactly that.
// Half of the programs have no such prediction. The model shares no code with the mount. A call whose
// result the rules leave open is not generated.
//
// A second test does generate those calls, and checks invariants that hold under every reading of the rules.
// Fewer such programs also run on a mount that may not trace its callers, and on one with shared opens, where each
// result must equal that of the local file system. Others keep mappings beyond their descriptors, or are fenced while
// they have unsaved writes.
//
// A failure prints its seed and a shrunk program. To run more seeds, or one:
//
//	go test ./test/differential -seed-count 5000
//	go test ./test/differential -first-seed 17 -seed-count 1
package differential
