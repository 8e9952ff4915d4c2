// Package sqlitedriver links SQLite into an executable, for package database.
package sqlitedriver

import (
	"errors"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
	"modernc.org/libc"
	"modernc.org/sqlite"
	sqlite3 "modernc.org/sqlite/lib"

	"duplexfs.dev/duplexfs/internal/testing/verify/database"
)

func init() {
	database.LinkedDriver = &database.Driver{IsBusy: func(err error) bool {
		return hasCode(err, sqlite3.SQLITE_BUSY)
	}, DetectCorruption: detectCorruption}
}

func hasCode(err error, primaryCode int) bool {
	failure, isSQLiteError := errors.AsType[*sqlite.Error](err)
	return isSQLiteError && failure.Code()&0xff == primaryCode
}

// failedThreads holds the id of each thread on which a pread of SQLite has failed with EIO.
var failedThreads sync.Map

// detectCorruption counts SQLITE_CORRUPT only if no pread of transact failed with EIO, which SQLite's
// unixRead turns into the same code.
func detectCorruption(transact func() error) (isCorrupt bool, err error) {
	installReadHook()
	err = transact()
	_, hasReadFailed := failedThreads.LoadAndDelete(unix.Gettid())
	return hasCode(err, sqlite3.SQLITE_NOTADB) || hasCode(err, sqlite3.SQLITE_CORRUPT) && !hasReadFailed, err
}

// installReadHook replaces pread through the xSetSystemCall method of the default VFS.
var installReadHook = sync.OnceFunc(func() {
	thread := libc.NewTLS()
	defer thread.Close()
	address := sqlite3.Xsqlite3_vfs_find(thread, 0)
	setSystemCall := castWord[func(*libc.TLS, uintptr, uintptr, uintptr) int32](
		castWord[*sqlite3.Tsqlite3_vfs](address).FxSetSystemCall)
	name, err := libc.CString("pread")
	if err != nil || setSystemCall(thread, address, name, castWord[uintptr](readAndRecordError)) != sqlite3.SQLITE_OK {
		panic("the default VFS of SQLite has no system call pread")
	}
})

func readAndRecordError(
	thread *libc.TLS, descriptor int32, buffer uintptr, length libc.Tsize_t, offset libc.Toff_t,
) libc.Tssize_t {
	result := libc.Xpread(thread, descriptor, buffer, length, offset)
	if result < 0 && *castWord[*int32](libc.X__errno_location(thread)) == int32(unix.EIO) {
		failedThreads.Store(unix.Gettid(), true)
	}
	return result
}

// castWord converts between the uintptr of translated C and a Go pointer or function.
func castWord[To, From any](value From) To { return *(*To)(unsafe.Pointer(&value)) }
