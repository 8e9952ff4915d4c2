package engine_test

import (
	"fmt"
	"testing"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/state/keytable"
)

// The record keeps the oldest and the newest 8,192 deletions.
func TestUploadBelowADeleteThatTheRecordHasDroppedIsKept(t *testing.T) {
	w, markerCount := newWorld(settings{}), 0
	recordDeletions := func() {
		for range 8192 {
			markerCount++
			write := &keytable.DirectWrite{Key: "a", Marker: model.VersionID(fmt.Sprint("marker", markerCount))}
			mustCall(w, keytable.RecordDirectWrite.Operation, keytable.GetShard("a", shardCount), write)
		}
	}
	w.runSetup("list .", "PUT a")
	recordDeletions()
	w.runSetup("remove a")
	recordDeletions()
	w.runUntilIdle("MULTIPART a")
	requireConvergedObjects(t, w, "a.conflict=2")
}
