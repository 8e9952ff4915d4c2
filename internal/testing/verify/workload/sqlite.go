package workload

import (
	"errors"
	"slices"

	"duplexfs.dev/duplexfs/internal/testing/verify/database"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

const (
	databasePath        = string(history.Database) + "/claims" + database.Extension
	databaseThreadCount = 4
)

// probeDatabase commits one row, if the run includes the database.
func (w *Workload) probeDatabase(probe *fileClient) error {
	if !slices.Contains(w.config.Names, string(history.Database)) {
		return nil
	}
	return probe.insertRows(1)
}

// insertRows commits one row from each of threadCount threads. It records each transaction that can
// have had an effect, and returns an error unless all have committed.
func (c *fileClient) insertRows(threadCount int) error {
	c.lockUsers.RLock()
	defer c.lockUsers.RUnlock()
	target := newTarget(databasePath)
	writes, ids := make([]*history.Operation, threadCount), make([]payload.WriteID, threadCount)
	for index := range writes {
		writes[index], ids[index] = c.startOperation(history.Write, target), c.recorder.AllocateWriteID()
		writes[index].Method, writes[index].Value = history.Insert, ids[index]
	}
	transactions, agentErr := c.agent.InsertRows(databasePath, ids)
	failures := agentErr
	for index, write := range writes {
		if agentErr != nil {
			c.finishOperation(write, agentErr)
			continue
		}
		var err error
		transaction := transactions[index]
		if write.Base = transaction.Previous; transaction.Error != "" {
			err = errors.New(transaction.Error)
		}
		if transaction.IsCorrupt {
			write.Content.Defect = transaction.Error
		}
		if failures = errors.Join(failures, err); !transaction.IsBusy {
			c.finishOperation(write, err)
		}
	}
	return failures
}
