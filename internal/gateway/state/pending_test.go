package state_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/state"
)

// tablesWithoutPendingData has the other tables of a data shard, by the reason why the tools need not wait for them.
var tablesWithoutPendingData = map[string]string{
	"each change of a row marks a key or queues a message": `tableEntry tableExtents tableDirectory tableRecord
		tableDeferredExport`,
	"it is an index or a counter": `tableSent tableReceived tableTrimmed tableCreatedDirectory tableInodeCounter
		tableRegisteredLease tableGeneration tableLeaseCounter tableConflictIndex tableRetentionTotals tableDraftCount
		tableRetiredObjectIndex tableLink tableDirectoryHint tableMarkCount tableTickCount tableRounds tablePageTotals
		tableRecords tableRetainsSent tableRetainsReceived tableLeaseIndex`,
	"it refers to rows that are in the bucket": `tablePage tableIndexPage tableUnreferencedPage`,
	"it ends with a lease": `tableLease tableSlot tableClaim tableLockActivity tableRefusedCall tableStoredView
		tableReservation tableRetiredLease tablePendingRecall tableWaiterPage tableLocks tableLockPage tableSuspended`,
	"its operation is not acknowledged yet": `tableRenameQueue`,
	"it is the progress of an import or a check": `tableCheckpoint tableScanPosition tableUsedNames tableRenameCheck
		tableLateName tableVacatedName tableDeleteBound tablePendingCorrection`,
	"it is evidence for later races": `tableVacantWrite tableForward tableRetiredObject tableTombstone tableLastImport`,
	"it controls the shard":          `tableTermSettings tableWriteBarrier tableSuspension tableFailingKeys`,
	"it is obsolete":                 `tableLastImportExpiry tableUnconfirmed tableUnconfirmedCount`,
}

var tableDeclaration = regexp.MustCompile(`(?m)^(?:\t|const )([tT]able\w+)(?: +byte)? += (0x[0-9a-f]{2})\b`)

func TestEveryTableIsClassified(t *testing.T) {
	var otherNames, paths []string
	for _, names := range tablesWithoutPendingData {
		otherNames = append(otherNames, strings.Fields(names)...)
	}
	for _, pattern := range []string{"*/*.go", "../../cluster/statemachine/*.go", "../../cluster/chunkref/*.go"} {
		matches, err := filepath.Glob(pattern)
		require.NoError(t, err)
		paths = append(paths, matches...)
	}
	pendingCount, nameByNumber := 0, map[uint64]string{}
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range tableDeclaration.FindAllStringSubmatch(string(source), -1) {
			number, err := strconv.ParseUint(match[2], 0, 8)
			require.NoError(t, err)
			assert.Empty(t, nameByNumber[number], "%s in %s has the number of another table", match[1], path)
			nameByNumber[number] = match[1]
			isPending := slices.ContainsFunc(state.PendingTables, func(table state.PendingTable) bool {
				return table.Table == byte(number)
			})
			if isPending {
				pendingCount++
			}
			assert.NotEqual(t, isPending, slices.Contains(otherNames, match[1]),
				"%s in %s must be in exactly one of PendingTables and tablesWithoutPendingData", match[1], path)
		}
	}
	require.Len(t, state.PendingTables, pendingCount)
}
