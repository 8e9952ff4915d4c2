package workload

import (
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

const errorBackoff = 200 * time.Millisecond

// fileClient is one process on one host. Each method records one operation.
type fileClient struct {
	client
	agent        *fileagent.Agent
	failureCount int
	// lockUsers is read-locked by each client of the host while it may hold a file lock.
	lockUsers *sync.RWMutex
	// hasSharedOpens is set if the unlock of another process can save this one's writes.
	hasSharedOpens bool
}

// finishOperation records operation. After an error the client backs off and attaches again,
// because the host may have been remounted.
func (c *fileClient) finishOperation(operation *history.Operation, err error) *history.Operation {
	operation.IsErrorDefinite = isAnyError(err, unix.ENOENT, unix.EEXIST, unix.ENOTEMPTY, unix.ENOTDIR, unix.EISDIR,
		unix.EINVAL, unix.EACCES, unix.EPERM, unix.ESTALE)
	operation.IsDisconnected, operation.IsIOError = errors.Is(err, unix.ENOTCONN), errors.Is(err, unix.EIO)
	c.recorder.RecordOperation(operation, err)
	if err != nil {
		c.failureCount++
		time.Sleep(errorBackoff)
		_ = c.agent.AttachMount() // The next operation reports a failure.
	}
	return operation
}

// readDocument reads in two steps with a delay between them, so that writes land during the read.
func (c *fileClient) readDocument(target target) *history.Operation {
	operation := c.startOperation(history.Read, target)
	file, err := c.agent.Open(target.path, unix.O_RDONLY)
	if errors.Is(err, unix.ENOENT) {
		operation.Value = history.Absent
		return c.finishOperation(operation, nil)
	} else if err != nil {
		return c.finishOperation(operation, err)
	}
	defer file.Close()
	data, err := file.ReadRange(0, payload.MinimumSize)
	if err == nil && len(data) > 0 {
		if c.random.IntN(3) == 0 {
			c.sleepUpTo(50 * time.Millisecond)
		}
		var remainder []byte
		remainder, err = file.ReadToEnd(int64(len(data)))
		data = append(data, remainder...)
	}
	setReadResult(operation, data)
	return c.finishOperation(operation, err)
}

// deleteDocument returns nil if the file is absent.
func (c *fileClient) deleteDocument(target target) *history.Operation {
	operation := c.startOperation(history.Delete, target)
	return c.finishUnlessExpected(operation, c.agent.Unlink(target.path), unix.ENOENT)
}

// renamePath returns nil if the rename fails with one of expectedErrors.
func (c *fileClient) renamePath(oldPath, newPath string, expectedErrors ...error) *history.Operation {
	operation := c.startOperation(history.Rename, newTarget(oldPath))
	operation.NewPath = newPath
	return c.finishUnlessExpected(operation, c.agent.Rename(oldPath, newPath), expectedErrors...)
}

// removeDirectory returns nil if an object client has added to the directory or removed it.
func (c *fileClient) removeDirectory(path string) *history.Operation {
	operation := c.startOperation(history.Rmdir, newTarget(path))
	return c.finishUnlessExpected(operation, c.agent.Rmdir(path), unix.ENOTEMPTY, unix.ENOENT)
}

func (c *fileClient) finishUnlessExpected(
	operation *history.Operation, err error, expectedErrors ...error,
) *history.Operation {
	if isAnyError(err, expectedErrors...) {
		return nil
	}
	return c.finishOperation(operation, err)
}

func isAnyError(err error, candidates ...error) bool {
	return slices.ContainsFunc(candidates, func(candidate error) bool { return errors.Is(err, candidate) })
}

func (c *fileClient) changeMode(path string, mode uint32) *history.Operation {
	operation := c.startOperation(history.Chmod, newTarget(path))
	return c.finishOperation(operation, c.agent.Chmod(path, mode))
}

// createDirectory returns nil if mkdir fails with one of expectedErrors.
func (c *fileClient) createDirectory(path string, expectedErrors ...error) *history.Operation {
	operation := c.startOperation(history.Mkdir, newTarget(path))
	return c.finishUnlessExpected(operation, c.agent.Mkdir(path), expectedErrors...)
}
