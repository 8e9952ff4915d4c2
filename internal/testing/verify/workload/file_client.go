package workload

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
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
	agent *fileagent.Agent
}

// finishOperation records operation. After an error the client backs off and attaches again,
// because the host may have been remounted.
func (c *fileClient) finishOperation(operation *history.Operation, err error) *history.Operation {
	c.recorder.RecordOperation(operation, err)
	if err != nil {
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

// writeDocument makes one write with the given method, and calls beforeSave between its last
// write call and its save. It returns nil if the file's existence or absence excludes the method.
func (c *fileClient) writeDocument(target target, method history.Method, beforeSave func()) *history.Operation {
	operation, data := c.startWrite(target, method)
	path, flags := target.path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL
	switch method {
	case history.Truncate:
		flags = unix.O_WRONLY | unix.O_TRUNC
	case history.Edit:
		flags = unix.O_RDWR
	case history.AppendRecord:
		flags = unix.O_WRONLY | unix.O_APPEND
	case history.Replace:
		operation.TemporaryDirectory = target.temporaryDirectory
		path = fmt.Sprintf("%s/%s.tmp%d", cmp.Or(target.temporaryDirectory, filepath.Dir(path)), filepath.Base(path), operation.Value)
	}
	file, err := c.agent.Open(path, flags)
	if isExcluded := (errors.Is(err, unix.ENOENT) && flags&unix.O_CREAT == 0) || (errors.Is(err, unix.EEXIST) && method == history.Create); isExcluded &&
		history.GetWorkload(path).HasObjectWriters() {
		return nil
	} else if err != nil {
		return c.finishOperation(operation, err)
	}
	operation.Acquired = c.recorder.Now()
	if method == history.Edit {
		if operation.Base, err = readValue(file); err == nil && operation.Base <= 0 {
			_ = file.Close() // The creator has not saved the file yet.
			return nil
		}
		if err == nil {
			err = overwriteContent(file, data)
		}
	} else {
		err = file.WriteAll(data)
	}
	if err != nil {
		_ = file.Close()
		return c.finishOperation(operation, err)
	}
	beforeSave()
	operation.SaveCall = c.recorder.Now()
	if c.random.IntN(2) == 0 {
		err = file.Sync()
		_ = file.Close() // fsync has decided the outcome.
	} else {
		err = file.Close()
	}
	if err == nil && method == history.Replace {
		err = c.agent.Rename(path, target.path)
	}
	return c.finishOperation(operation, err)
}

func readValue(file *fileagent.File) (payload.WriteID, error) {
	data, err := file.ReadToEnd(0)
	var read history.Operation
	setReadResult(&read, data)
	return read.Value, err
}

func overwriteContent(file *fileagent.File, data []byte) error {
	if err := file.WriteRange(0, data); err != nil {
		return err
	}
	return file.Truncate(int64(len(data)))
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

func (c *fileClient) finishUnlessExpected(operation *history.Operation, err error, expectedErrors ...error) *history.Operation {
	if slices.ContainsFunc(expectedErrors, func(expected error) bool { return errors.Is(err, expected) }) {
		return nil
	}
	return c.finishOperation(operation, err)
}

func (c *fileClient) createDirectory(path string) *history.Operation {
	operation := c.startOperation(history.Mkdir, newTarget(path))
	return c.finishOperation(operation, c.agent.Mkdir(path))
}
