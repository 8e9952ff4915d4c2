package remote

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

func TestCompactionOfACheckBatchKeepsTheFirstDistinctLocations(t *testing.T) {
	var batch checkBatch
	var expected []model.Location
	for directory := range model.InodeID(maxCheckBatchLength + 1) {
		location := model.Location{Directory: directory, Name: "name"}
		expected, batch.locations = append(expected, location), append(batch.locations, location, location)
	}
	batch.compactLocations()
	require.Equal(t, expected[:maxCheckBatchLength], batch.locations)
}
