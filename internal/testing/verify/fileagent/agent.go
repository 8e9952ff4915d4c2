package fileagent

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// callTimeout is far above every timeout of the mount, so a call that reaches it is deadlocked.
const callTimeout = 3 * time.Minute

// ErrTimeout reports a system call that did not return. The agent is unusable afterwards.
var ErrTimeout = fmt.Errorf("system call did not return within %s", callTimeout)

// Agent is a process on one mount. Except in InsertRows, one thread makes all its calls.
// Paths are relative to the mount's root.
// Errors wrap the errno of the system call.
type Agent struct {
	observeCall   CallObserver
	mountPath     string
	command       *exec.Cmd
	input, output io.Closer
	stopOnce      sync.Once
	exited        chan struct{}

	mutex   sync.Mutex
	encoder *gob.Encoder
	decoder *gob.Decoder
}

// CallObserver follows each call that can have timed out in the mount. isIOError means EIO or a failed transaction.
type CallObserver func(duration time.Duration, isIOError bool)

// Start runs the current executable as an agent and attaches it to the mount at mountPath.
func Start(mountPath string) (*Agent, error) {
	return StartObserved(mountPath, func(time.Duration, bool) {})
}

// StartObserved is Start for an agent whose calls are reported to observeCall.
func StartObserved(mountPath string, observeCall CallObserver) (*Agent, error) {
	command := exec.Command("/proc/self/exe", agentArgument)
	// Preemption signals would interrupt blocking calls with EINTR.
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GODEBUG=asyncpreemptoff=1")
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, fmt.Errorf("create pipes of file agent: %w", err)
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start file agent: %w", err)
	}
	agent := &Agent{mountPath: mountPath, command: command, input: input, output: output, exited: make(chan struct{}),
		encoder: gob.NewEncoder(input), decoder: gob.NewDecoder(output), observeCall: observeCall}
	if err := agent.AttachMount(); err != nil {
		agent.Stop()
		return nil, err
	}
	return agent, nil
}

// Stop kills the process and fails the call in progress.
func (a *Agent) Stop() {
	a.stopOnce.Do(func() {
		_ = a.command.Process.Kill()
		_ = errors.Join(a.input.Close(), a.output.Close())
		// A process inside a FUSE request exits only when the mount replies or ends.
		go func() {
			_ = a.command.Wait()
			close(a.exited)
		}()
	})
}

// Kill is Stop, but returns only once the kernel has closed the descriptors of the process.
func (a *Agent) Kill() error {
	a.Stop()
	select {
	case <-a.exited:
		return nil
	case <-time.After(callTimeout):
		return ErrTimeout
	}
}

func (a *Agent) sendRequest(input request) (response, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	startTime, timer := time.Now(), time.AfterFunc(callTimeout, a.Stop)
	var output response
	err := a.encoder.Encode(&input)
	if err == nil {
		err = a.decoder.Decode(&output)
	}
	if !timer.Stop() {
		err = ErrTimeout
	} else if output.Errno != 0 {
		err = output.Errno
	}
	isIOError := output.Errno == unix.EIO || slices.ContainsFunc(output.Transactions, Transaction.hasFailed)
	canWaitForLock := input.Call == callFlock || input.Call == callFcntl || input.Call == callInsert
	if isIOError || !canWaitForLock {
		a.observeCall(time.Since(startTime), isIOError)
	}
	if err != nil {
		return output, &fs.PathError{Op: string(input.Call), Path: input.Path, Err: err}
	}
	return output, nil
}

func (a *Agent) executeCall(input request) error {
	_, err := a.sendRequest(input)
	return err
}

// AttachMount opens the mount's root again, which is necessary after a remount. It fails with
// ENOTCONN while no FUSE file system is mounted there.
func (a *Agent) AttachMount() error {
	return a.executeCall(request{Call: callAttach, Path: a.mountPath})
}

// Open calls open(2) with mode 0644.
func (a *Agent) Open(path string, flags int) (*File, error) {
	output, err := a.sendRequest(request{Call: callOpen, Path: path, Flags: flags})
	if err != nil {
		return nil, err
	}
	return &File{agent: a, path: path, descriptor: output.Result}, nil
}

// Link calls link(2).
func (a *Agent) Link(oldPath, newPath string) error {
	return a.executeCall(request{Call: callLink, Path: oldPath, NewPath: newPath})
}

// Rename calls rename(2).
func (a *Agent) Rename(oldPath, newPath string) error {
	return a.executeCall(request{Call: callRename, Path: oldPath, NewPath: newPath})
}

// Unlink calls unlink(2).
func (a *Agent) Unlink(path string) error {
	return a.executeCall(request{Call: callUnlink, Path: path})
}

// Rmdir calls rmdir(2).
func (a *Agent) Rmdir(path string) error {
	return a.executeCall(request{Call: callUnlink, Path: path, Flags: unix.AT_REMOVEDIR})
}

// Mkdir calls mkdir(2) with mode 0755.
func (a *Agent) Mkdir(path string) error { return a.executeCall(request{Call: callMkdir, Path: path}) }

// Chmod calls chmod(2).
func (a *Agent) Chmod(path string, mode uint32) error {
	return a.executeCall(request{Call: callChmod, Path: path, Flags: int(mode)})
}

// Stat calls lstat(2).
func (a *Agent) Stat(path string) (unix.Stat_t, error) {
	output, err := a.sendRequest(request{Call: callStat, Path: path})
	return output.Stat, err
}

// ReadDirectory returns the entries of the directory at path, sorted by name.
func (a *Agent) ReadDirectory(path string) ([]Entry, error) {
	output, err := a.sendRequest(request{Call: callReaddir, Path: path})
	slices.SortFunc(output.Entries, func(left, right Entry) int { return cmp.Compare(left.Name, right.Name) })
	return output.Entries, err
}

// ListTree returns the paths of everything below directory. The path of a directory ends with a slash.
func (a *Agent) ListTree(directory string) ([]string, error) {
	entries, err := a.ReadDirectory(directory)
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, entry := range entries {
		child := filepath.Join(directory, entry.Name)
		if !entry.IsDirectory {
			paths = append(paths, child)
			continue
		}
		descendants, err := a.ListTree(child)
		if err != nil {
			return nil, err
		}
		paths = append(append(paths, child+"/"), descendants...)
	}
	return paths, nil
}

// ReadFile opens path, reads it to its end and closes it.
func (a *Agent) ReadFile(path string) ([]byte, error) {
	file, err := a.Open(path, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.ReadToEnd(0)
}

// WriteFile creates or truncates path, writes data and closes it.
func (a *Agent) WriteFile(path string, data []byte) error {
	file, err := a.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	if err != nil {
		return err
	}
	return errors.Join(file.WriteAll(data), file.Close())
}

// ReadTreeEntry returns the content of a path from ListTree, which is nil for a directory.
func (a *Agent) ReadTreeEntry(path string) ([]byte, error) {
	if strings.HasSuffix(path, "/") {
		return nil, nil
	}
	return a.ReadFile(path)
}
