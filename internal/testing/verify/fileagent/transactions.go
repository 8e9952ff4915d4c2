package fileagent

import (
	"path/filepath"
	"runtime"
	"sync"

	"duplexfs.dev/duplexfs/internal/testing/verify/database"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

// Transaction is the outcome of one database.Connection.InsertRow.
type Transaction struct {
	Previous          payload.WriteID
	Error             string
	IsBusy, IsCorrupt bool
}

func (t Transaction) hasFailed() bool { return t.Error != "" && !t.IsBusy }

// InsertRows adds rows to the SQLite database at path concurrently. Each index of ids has its own
// thread and its own connection, which stays open until it fails or path changes.
func (a *Agent) InsertRows(path string, ids []payload.WriteID) ([]Transaction, error) {
	output, err := a.sendRequest(request{Call: callInsert, Path: filepath.Join(a.mountPath, path), RowIDs: ids})
	return output.Transactions, err
}

type databaseThread struct {
	tasks chan func()
	// path is empty while there is no connection.
	path       string
	connection database.Connection
}

func startDatabaseThread() *databaseThread {
	thread := &databaseThread{tasks: make(chan func())}
	go func() { // It ends with the process.
		runtime.LockOSThread()
		for runTask := range thread.tasks {
			runTask()
		}
	}()
	return thread
}

func (s *server) insertRows(path string, ids []payload.WriteID) []Transaction {
	transactions := make([]Transaction, len(ids))
	var group sync.WaitGroup
	for index, id := range ids {
		if index == len(s.threads) {
			s.threads = append(s.threads, startDatabaseThread())
		}
		thread := s.threads[index]
		group.Add(1)
		thread.tasks <- func() {
			defer group.Done()
			transaction := &transactions[index]
			isCorrupt, err := database.LinkedDriver.DetectCorruption(func() (err error) {
				transaction.Previous, err = thread.insertRow(path, id)
				return err
			})
			if err != nil {
				transaction.Error, transaction.IsBusy, transaction.IsCorrupt = err.Error(),
					database.LinkedDriver.IsBusy(err), isCorrupt
				thread.closeConnection()
			}
		}
	}
	group.Wait()
	return transactions
}

func (t *databaseThread) insertRow(path string, id payload.WriteID) (previous payload.WriteID, err error) {
	if t.path != path {
		t.closeConnection()
		if t.connection, err = database.Open(path); err != nil {
			return 0, err
		}
		t.path = path
	}
	return t.connection.InsertRow(id)
}

func (t *databaseThread) closeConnection() {
	if t.path != "" {
		_ = t.connection.Close() // Each transaction has reported its own outcome.
		t.path = ""
	}
}
