package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/cluster/replication"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
)

func TestDeliveryIsUrgentOnlyIfAnUrgentCommandAwaitsIt(t *testing.T) {
	getPriority := func(messageID statemachine.OperationID, isUrgent bool) replication.Priority {
		delivery := &statemachine.Delivery{Envelopes: []statemachine.Envelope{{ID: messageID}}, IsUrgent: isUrgent}
		return selectPriority(statemachine.Deliver.ID, delivery)
	}
	require.Equal(t, replication.PriorityUrgent, getPriority(lastPacedOperation+1, true))
	require.Equal(t, replication.PriorityForeground, getPriority(lastPacedOperation+1, false))
	require.Equal(t, replication.PriorityBackground, getPriority(lastPacedOperation, true))
}
