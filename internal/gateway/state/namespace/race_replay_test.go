package namespace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

func TestStampsOfFirstReleaseAreCompared(t *testing.T) {
	txn, created := &statemachine.Txn{}, &Stamp{Time: int64(time.Hour)}
	txn.ClusterVersion = 3
	for importTime, isOlderExpected := range map[time.Duration]bool{
		time.Minute: true, 59 * time.Minute: false, 61 * time.Minute: false,
	} {
		require.Equal(t, isOlderExpected, precedesWithoutRounds(txn, &Stamp{Time: int64(importTime)}, created), importTime)
	}
}
