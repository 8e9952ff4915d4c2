package workload

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
)

// errExcluded reports that the file's existence or absence excludes the method of a write.
var errExcluded = errors.New("the method does not apply to the file")

var openFlags = map[history.Method]int{
	history.Create:        unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL,
	history.Replace:       unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL,
	history.BackupReplace: unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL,
	history.BackupCreate:  unix.O_WRONLY | unix.O_CREAT | unix.O_TRUNC,
	history.Truncate:      unix.O_WRONLY | unix.O_TRUNC,
	history.Edit:          unix.O_RDWR,
	history.Map:           unix.O_RDWR,
	history.AppendRecord:  unix.O_WRONLY | unix.O_APPEND,
}

// writeDocument makes one write with the given method, and calls beforeSave between its last
// write call and its save. It returns nil if the file's existence or absence excludes the method.
func (c *fileClient) writeDocument(target target, method history.Method, beforeSave func()) *history.Operation {
	write, data := c.startWrite(target, method)
	path := target.path
	if method == history.Replace || method == history.BackupReplace {
		write.TemporaryDirectory = target.temporaryDirectory
		path = fmt.Sprintf("%s/%s.tmp%d", cmp.Or(target.temporaryDirectory, filepath.Dir(path)),
			filepath.Base(path), write.Value)
	}
	afterBackup := func() {}
	if write.MakesBackup() && c.random.IntN(3) == 0 {
		beforeSave, afterBackup = afterBackup, beforeSave
	}
	saveFile := func() error { return c.saveFile(write, path, data, beforeSave) }
	renameFile := func() error {
		write.SaveReturn = c.recorder.Now()
		if target.variant.beforeRename != nil {
			target.variant.beforeRename()
		}
		if copier := target.variant.temporaryCopier; copier != nil && !c.copyInPlace(copier, path) {
			// The copy can still land, so the file keeps its name and becomes a document of its own.
			write.Method, write.Document, write.Path, write.TemporaryDirectory = history.Create, path, path, ""
			return nil
		}
		if target.variant.linksTemporary {
			if err := c.moveByLink(path, path+"-link"); err != nil {
				return err
			}
			path += "-link"
		}
		write.RenameCall = c.recorder.Now()
		return c.agent.Rename(path, target.path)
	}
	createBackup := func() error {
		defer afterBackup()
		return ignoreAbsence(c.agent.Rename(target.path, write.GetBackupPath()))
	}
	removeBackup := func() error { return ignoreAbsence(c.agent.Unlink(write.GetBackupPath())) }
	steps := []func() error{saveFile}
	switch method {
	case history.Replace:
		steps = append(steps, renameFile)
	case history.BackupReplace:
		steps = append(steps, createBackup, renameFile, removeBackup)
	case history.BackupCreate:
		steps = []func() error{createBackup, saveFile, removeBackup}
	}
	for _, runStep := range steps {
		if err := runStep(); errors.Is(err, errExcluded) {
			return nil
		} else if err != nil {
			return c.finishOperation(write, err)
		}
	}
	return c.finishOperation(write, nil)
}

func ignoreAbsence(err error) error {
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

// saveFile opens path, writes data, saves and closes.
func (c *fileClient) saveFile(write *history.Operation, path string, data []byte, beforeSave func()) error {
	flags := openFlags[write.Method]
	file, err := c.agent.Open(path, flags)
	if isExcluded := (errors.Is(err, unix.ENOENT) && flags&unix.O_CREAT == 0) ||
		(errors.Is(err, unix.EEXIST) && write.Method == history.Create); isExcluded &&
		history.GetWorkload(path).HasObjectWriters() {
		return errExcluded
	} else if err != nil {
		return err
	}
	write.Acquired = c.recorder.Now()
	if flags != unix.O_RDWR {
		err = file.WriteAll(data)
	} else if write.Base, err = readValue(file); err == nil && write.Base <= 0 {
		err = errExcluded // The creator has not saved the file yet.
	} else if err == nil {
		err = overwriteContent(file, write, data)
	}
	if err != nil {
		_ = file.Close()
		return err
	}
	beforeSave()
	write.SaveCall = c.recorder.Now()
	if write.Method != history.Map && c.random.IntN(2) == 0 {
		return file.Close()
	}
	defer file.Close() // The sync decides the outcome.
	return syncFile(file, write)
}

func readValue(file *fileagent.File) (payload.WriteID, error) {
	data, err := file.ReadToEnd(0)
	var read history.Operation
	setReadResult(&read, data)
	return read.Value, err
}

// overwriteContent gives file the content data. A Map that fails continues as an Edit, so that the
// program itself never saves half of a write.
func overwriteContent(file *fileagent.File, write *history.Operation, data []byte) error {
	if write.Method == history.Map {
		if err := file.Truncate(int64(len(data))); err != nil || file.StoreMapped(data) == nil {
			return err
		}
		write.Method, write.HasMappingFailed = history.Edit, true
	}
	if err := file.WriteRange(0, data); err != nil {
		return err
	}
	return file.Truncate(int64(len(data)))
}

func syncFile(file *fileagent.File, write *history.Operation) error {
	if write.Method == history.Map {
		return file.SyncMapping()
	}
	return file.Sync()
}
