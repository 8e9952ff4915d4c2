package fuseserver

import (
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/platform/clock"
)

// For a distant gateway, the check of the bucket that an open for writing or a rename needs begins with the last lookup
// before it. Every such call looks its file up, and that lookup replaces or drops the check of any earlier call.

// earlyCheck is a check that a thread's call has started. The zero value is none.
type earlyCheck struct {
	id   uint64
	call caller.Call
	// location.Directory is 0 from the lookup of the directory to that of the file.
	location model.Location
	// startTime is that of the lookup. expiry limits the time until that of the file, because the kernel can end the
	// call in between without a request. Both are on clock.Now.
	startTime, expiry time.Duration
}

// prepareEarlyCheck returns the id of the check that an earlier lookup has started for the name of request, or 0.
// check is that of its thread. next is set only for a distant gateway.
func (s *server) prepareEarlyCheck(
	request *lookup, check earlyCheck, expectsFile bool,
) (id uint64, next remote.NextLookup) {
	isDistant := s.remote.IsDistant(request.location.Directory)
	if !isDistant && check.id == 0 {
		return 0, next
	}
	request = new(*request) // The lookup itself reads the call only after it has found a file.
	if !expectsFile {
		if _, remaining := s.remote.GetLeasedDirectory(request.location); remaining > 0 {
			return 0, next
		}
		request.readCall()
	}
	isSameCall := check.id != 0 && check.call == request.call
	isPredicted := check.location == model.Location{Name: request.location.Name} && request.startTime < check.expiry
	switch {
	case isSameCall && isPredicted:
		check.location, id = request.location, check.id
	case isSameCall && request.call.IsRename() && check.location.Directory != 0 && check.location != request.location:
		// This name belongs to the target.
	case isDistant:
		check, next = s.startEarlyCheck(request, expectsFile)
	default:
		check = earlyCheck{}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.threads.getState(request.thread).check = check
	return id, next
}

func (s *server) startEarlyCheck(request *lookup, expectsFile bool) (check earlyCheck, next remote.NextLookup) {
	check = earlyCheck{call: request.call, location: request.location, startTime: request.startTime}
	isRename := request.call.IsRename()
	isWriter := request.leadsToOpen() && isWriting(request.openFlags) && request.openFlags&unix.O_CREAT == 0
	var below []string
	if !expectsFile {
		below = listNamesBelow(request.call.ReadPath(), request.location.Name)
	}
	switch {
	case expectsFile && isRename:
		check.id = s.remote.StartRenameCheck(request.location, readTargetName(&request.call))
	case len(below) > 1:
		next.SkipsPages = true
	case len(below) == 0:
	case isRename || isWriter:
		check.location, next.SkipsPages = model.Location{Name: below[0]}, isWriter
		check.id = s.remote.StartCheckBelow(request.location, below[0], readTargetName(&request.call), isRename)
	default:
		next.Name = below[0]
	}
	if check.id == 0 {
		return earlyCheck{}, next
	}
	return check, next
}

// readTargetName returns the new name of call if that seems to be a rename within one directory, and otherwise "".
func readTargetName(call *caller.Call) string {
	if !call.IsRename() {
		return ""
	}
	sourceDirectory, _ := path.Split(call.ReadPath())
	targetDirectory, name := path.Split(call.ReadRenameTarget())
	if sourceDirectory != targetDirectory {
		return ""
	}
	return name
}

// listNamesBelow returns the names that follow the last directory of hint that has the name directory.
func listNamesBelow(hint, directory string) []string {
	names := slices.DeleteFunc(strings.Split(hint, "/"), func(name string) bool { return name == "" || name == "." })
	for index := len(names) - 2; index >= 0; index-- {
		if names[index] == directory {
			return names[index+1:]
		}
	}
	return nil
}

// recordDirectoryReply precedes a reply to request that has found a directory.
func (c *earlyCheck) recordDirectoryReply(request *lookup) {
	if c.startTime == request.startTime {
		c.expiry = clock.Now() + typicalReplyDelay
	}
}

// takeRenameCheck returns the CheckID of the rename of source by thread. It requires s.mutex.
func (s *server) takeRenameCheck(thread caller.Thread, source model.Location) (id uint64) {
	state := s.threads.getState(thread)
	if state.check.location == source {
		id = state.check.id
	}
	state.check = earlyCheck{}
	return id
}
