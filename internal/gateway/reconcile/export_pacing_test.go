package reconcile

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

func TestLargeExportsOccupyNoWorkerOfSmallOnes(t *testing.T) {
	var s *scheduler
	var isSmallExported atomic.Bool
	s = startScheduler(t, fakeWorker{exportKey: func(key string) error {
		if key == "small" {
			isSmallExported.Store(s.admitWrite(key, 100) == nil)
		} else if err := s.admitWrite(key, 20<<20); err != nil {
			return err
		}
		<-t.Context().Done()
		return nil
	}})
	for index := range 600 {
		s.addMark(fmt.Sprint(index))
	}
	s.addMark("small")
	waitUntil(t, isSmallExported.Load)
	require.False(t, s.workers.backlog.HasCapacity(20<<20))
	require.True(t, s.workers.backlog.HasCapacity(100))
}

func TestDeferredExportIsNotOverdueAndDelaysNoDelete(t *testing.T) {
	var s *scheduler
	var fileSize atomic.Uint64
	results := make(chan error, 4)
	s = startScheduler(t, fakeWorker{exportKey: func(key string) error {
		err := s.admitWrite(key, fileSize.Load())
		if !errors.Is(err, errReclassified) {
			results <- err
		}
		return err
	}})
	saveFile := func(size uint64) error {
		fileSize.Store(size)
		s.addMark("log")
		return <-results
	}
	require.NoError(t, saveFile(1<<30))
	require.ErrorIs(t, saveFile(1<<30), errDeferred)
	report := s.getStatus()
	require.Positive(t, report.ExportLag)
	require.Zero(t, report.ExportOverdue)
	require.NoError(t, saveFile(0))
}

func TestOnlyTransientFailuresStayInTheBacklog(t *testing.T) {
	const throttledSize, deniedSize = 60 << 20, 1 << 30
	var s *scheduler
	s = startScheduler(t, fakeWorker{exportKey: func(key string) error {
		size, code := uint64(throttledSize), status.Overloaded
		if strings.HasPrefix(key, "denied") {
			size, code = deniedSize, status.PermissionDenied
		}
		if err := s.admitWrite(key, size); err != nil {
			return err
		}
		return status.Errorf(code, "injected failure")
	}})
	for index := range 10 {
		s.addMark(fmt.Sprint("throttled", index))
		s.addMark(fmt.Sprint("denied", index))
	}
	waitUntil(t, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.failingCount == 20 && s.workers.backlog.HasCapacity(deniedSize) &&
			!s.workers.backlog.HasCapacity(throttledSize)
	})
}

// See journal/bugs/hanging-exports-fill-the-backlog.md.
func TestKnownBugExportsThatTimeOutInOneDirectoryBlockTheSavesOfOthers(t *testing.T) {
	const fileCount, fileSize = 16, 17 << 20
	var s *scheduler
	s = startScheduler(t, fakeWorker{exportKey: func(key string) error {
		return cmp.Or(s.admitWrite(key, fileSize), status.Errorf(status.Unavailable, "a part has timed out"))
	}})
	for index := range fileCount {
		s.addMark(fmt.Sprint("video/", index))
	}
	waitUntil(t, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return s.failingCount == fileCount
	})
	// A retry begins in the class of its last size, so this holds at any moment until the keys are stuck.
	require.False(t, s.workers.backlog.HasCapacity(2<<20), "the known bug did not show")
}
