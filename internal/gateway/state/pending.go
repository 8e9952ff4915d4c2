package state

import (
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

// PendingKind says what the operator's tools do about acknowledged data that the bucket lacks. Kinds form a bit set.
type PendingKind uint8

// The kinds.
const (
	// PendingExport reaches the bucket by itself, and counts in a backlog. drain and sync wait for it, and recover exports
	// it from the entries.
	PendingExport PendingKind = 1 << iota
	// PendingTransition becomes PendingExport within seconds. drain waits for it. recover reads the messages, and repeats
	// the checks.
	PendingTransition
	// PendingDraft waits for its host. status names it, and drain, sync and fsck fail. recover and a former owner store it
	// as a conflict copy.
	PendingDraft
	// PendingResize is a create, truncation or extension without bytes, which waits for its host. recover publishes a
	// create, and names the others.
	PendingResize
	// PendingFailedMessage waits for the fix of its handler. drain fails, and recover reads it.
	PendingFailedMessage
	// PendingRecovery waits for the next run of recover. drain fails.
	PendingRecovery
)

// PendingTable is a table of a data shard in which acknowledged data can wait.
type PendingTable struct {
	// Table is the first byte of its keys.
	Table byte
	Kind  PendingKind
	// hasData replaces the test for any row, unless it is nil.
	hasData func(kv.Reader) bool
}

// PendingTables lists every such table. A test requires that each other table is classified as having no such data.
var PendingTables = []PendingTable{
	{0x01, PendingTransition, hasUndeliveredMessages}, // outboxes
	{0x05, PendingFailedMessage, nil},                 // skipped messages
	{0x06, PendingTransition, nil},                    // dirty sets
	{0x3d, PendingResize, nil},                        // index of provisional entries
	{0x41, PendingExport, nil},                        // marks of keys
	{0x50, PendingExport, nil},                        // walks of directory moves
	{0x51, PendingTransition, nil},                    // checks of emptied directories
	{0x65, PendingExport, nil},                        // retained copies
	{0x6a, PendingDraft, hasDraftBytes},               // staged drafts
	{0x6c, PendingRecovery, nil},                      // rows of a recovery's report
	{0x6f, PendingRecovery, nil},                      // annotations of a recovery
}

func hasUndeliveredMessages(reader kv.Reader) bool { return len(statemachine.ListOutboxes(reader)) > 0 }

func hasDraftBytes(reader kv.Reader) bool {
	return len(namespace.ReadDraftPage(reader, nil).Drafts) > 0
}

// FindPendingKinds returns those of kinds of which the shard has data.
func FindPendingKinds(reader kv.Reader, kinds PendingKind) (found PendingKind) {
	for _, table := range PendingTables {
		if kinds&^found&table.Kind != 0 && table.isOccupied(reader) {
			found |= table.Kind
		}
	}
	return found
}

func (t *PendingTable) isOccupied(reader kv.Reader) (hasRow bool) {
	if t.hasData != nil {
		return t.hasData(reader)
	}
	kv.ScanPrefix(reader, []byte{t.Table}, func(_, _ []byte) bool {
		hasRow = true
		return false
	})
	return hasRow
}
