// Package database is the SQLite program of the checker: an unmodified SQLite with its default
// journal and locks. Each transaction adds one row that names the previous one, so the rows of a
// correct database form one chain.
package database

import (
	"database/sql"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path"
	"slices"

	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

// Extension ends the name of each database.
const Extension = ".db"

// bodySize makes a few rows share a page.
const bodySize = 600

// Driver interprets the errors of SQLite.
type Driver struct {
	// IsBusy reports whether a transaction had no effect, because another one kept its lock for too long.
	IsBusy func(error) bool
	// DetectCorruption calls transact on a locked thread, and reports whether SQLite read bytes that no
	// sequence of transactions produces.
	DetectCorruption func(transact func() error) (isCorrupt bool, err error)
}

// LinkedDriver is nil unless the executable imports package sqlitedriver.
var LinkedDriver *Driver

// Connection is one SQLite connection.
type Connection struct{ *sql.DB }

// Open returns a connection that opens or creates the database at its first use.
func Open(filePath string) (Connection, error) {
	pool, err := sql.Open("sqlite", filePath+"?_txlock=immediate&_pragma=busy_timeout(2000)")
	return Connection{pool}, err
}

// InsertRow commits the row of a write. It returns the id of the last row that the transaction read, or 0.
func (c Connection) InsertRow(id payload.WriteID) (previous payload.WriteID, err error) {
	transaction, err := c.Begin()
	if err != nil {
		return 0, err
	}
	_, err = transaction.Exec("CREATE TABLE IF NOT EXISTS writes (id INTEGER UNIQUE, previous INTEGER, body BLOB)")
	if err == nil {
		err = transaction.QueryRow("INSERT INTO writes VALUES (?, "+
			"coalesce((SELECT id FROM writes ORDER BY rowid DESC LIMIT 1), 0), ?) RETURNING previous",
			id, payload.Generate(id, bodySize)).Scan(&previous)
	}
	if err != nil {
		return 0, errors.Join(err, transaction.Rollback())
	}
	return previous, transaction.Commit()
}

// Decode returns the writes of a database's rows. Of a journal it returns only the checksum.
func Decode(filePath string, data []byte) payload.Content {
	content := payload.Content{Checksum: crc32.ChecksumIEEE(data)}
	if path.Ext(filePath) == Extension && len(data) > 0 {
		var err error
		if content.Writes, err = readRows(data); err != nil {
			content.Defect = err.Error()
		}
	}
	return content
}

func readRows(data []byte) ([]payload.WriteID, error) {
	file, err := os.CreateTemp("", "duplexfs-*"+Extension)
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	connection, err := Open(file.Name())
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	var verdict string
	if err := connection.QueryRow("PRAGMA integrity_check(1)").Scan(&verdict); err != nil {
		return nil, err
	} else if verdict != "ok" {
		return nil, fmt.Errorf("PRAGMA integrity_check returns %q", verdict)
	}
	return connection.readChain()
}

func (c Connection) readChain() (writes []payload.WriteID, err error) {
	rows, err := c.Query("SELECT id, previous, body FROM writes ORDER BY rowid")
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	var id, previous payload.WriteID
	for expected := id; rows.Next(); expected = id {
		var body []byte
		if err := rows.Scan(&id, &previous, &body); err != nil {
			return writes, err
		}
		if previous != expected || !slices.Equal(body, payload.Generate(id, bodySize)) {
			return writes, fmt.Errorf("row %d follows row %d, but has the predecessor %d and the body %+v", id, expected,
				previous, payload.Decode(body))
		}
		writes = append(writes, id)
	}
	return writes, rows.Err()
}
