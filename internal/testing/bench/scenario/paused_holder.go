package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// The sequence numbers of the writes to the contested document.
const (
	initialSequence = iota
	pausedSequence
	successorSequence
	objectSequence
)

const (
	documentSize = 16 << 10
	// slowSaveSize makes a save last long enough to be paused.
	slowSaveSize = 16 << 20
	// settleTime is how long a resumed process gets to write something that it must not.
	settleTime = 3 * time.Second
)

// PauseReport holds the figures of RunPauses.
type PauseReport struct {
	PauseSeconds float64     `json:"pause_seconds"`
	UnsavedPages HolderPause `json:"holder_with_unsaved_pages"`
	DuringSave   HolderPause `json:"holder_during_save"`
	DuringExport LeaderPause `json:"gateway_during_export"`
	DuringDelete LeaderPause `json:"gateway_during_delete"`
}

// HolderPause describes one pause of a host that holds a lock.
type HolderPause struct {
	HandoverSeconds float64 `json:"lock_handover_seconds"`
	// SavedBeforeExpiry is set if the save committed while the lease was valid, so that the next holder read it.
	SavedBeforeExpiry bool `json:"saved_before_expiry"`
	CheckedVersions   int  `json:"checked_versions"`
}

// RunPauses stops a lock holder twice and an exporting gateway twice, each time for at least duration.
func RunPauses(ctx context.Context, info *devcluster.Info, duration time.Duration) (*PauseReport, error) {
	return runSession(ctx, info, "pause", func(s *session) (report *PauseReport, err error) {
		report = &PauseReport{PauseSeconds: duration.Seconds()}
		if report.UnsavedPages, err = s.pauseHolder(s.directory+"/unsaved", duration, false); err != nil {
			return nil, fmt.Errorf("pause a lock holder with unsaved pages: %w", err)
		}
		if report.DuringSave, err = s.pauseHolder(s.directory+"/saving", duration, true); err != nil {
			return nil, fmt.Errorf("pause a lock holder during a save: %w", err)
		}
		if report.DuringExport, err = s.pauseLeader(s.directory+"/export", duration, false); err != nil {
			return nil, fmt.Errorf("pause a gateway during an export: %w", err)
		}
		if report.DuringDelete, err = s.pauseLeader(s.directory+"/delete", duration, true); err != nil {
			return nil, fmt.Errorf("pause a gateway during a delete: %w", err)
		}
		return report, nil
	})
}

// runWhilePaused stops pid until both duration and action have ended.
func (s *session) runWhilePaused(pid int, duration time.Duration, action func() error) error {
	if err := signalProcess(pid, syscall.SIGSTOP); err != nil {
		return err
	}
	end := time.Now().Add(duration)
	err := action()
	if err == nil {
		err = clock.Sleep(s.ctx, time.Until(end))
	}
	return errors.Join(err, signalProcess(pid, syscall.SIGCONT))
}

// createContestedDocument returns the key of an exported document in a new directory.
func (s *session) createContestedDocument(directory string) (string, error) {
	key := directory + "/claim.pdf"
	if err := errors.Join(os.MkdirAll(s.getPath(0, directory), 0o755),
		s.saveDocument(0, key, initialSequence)); err != nil {
		return "", err
	}
	return key, s.waitForConvergence(func() error { return s.checkObject(key, initialSequence) })
}

func (s *session) saveDocument(mountIndex int, key string, sequence int) error {
	return os.WriteFile(s.getPath(mountIndex, key), s.generateDocument(sequence, documentSize), 0o644)
}

func (s *session) pauseHolder(directory string, duration time.Duration, isSaving bool) (result HolderPause, err error) {
	key, err := s.createContestedDocument(directory)
	if err != nil {
		return result, err
	}
	holder, err := os.OpenFile(s.getPath(0, key), os.O_RDWR, 0)
	if err != nil {
		return result, err
	}
	defer holder.Close()
	if err := syscall.Flock(int(holder.Fd()), syscall.LOCK_EX); err != nil {
		return result, err
	}
	if _, err := holder.Write(s.generateDocument(pausedSequence, slowSaveSize)); err != nil {
		return result, err
	}
	saveFile := sync.OnceValue(holder.Sync)
	if isSaving {
		go saveFile() //nolint:errcheck // The second call, below, returns the error.
		time.Sleep(time.Millisecond)
	}
	err = s.runWhilePaused(s.info.Mounts[0].PID, duration, func() error { return s.takeOverLock(key, &result) })
	saveErr := saveFile()
	holder.Close()
	if err != nil {
		return result, err
	}
	if saveErr == nil && !result.SavedBeforeExpiry {
		return result, errors.New("violation of P5: fsync succeeded after the lease expired")
	}
	sequences, err := s.checkSettledDirectory(directory, key, 1)
	if err == nil && !result.SavedBeforeExpiry && slices.Contains(sequences, pausedSequence) {
		err = fmt.Errorf("violation of P5: a version under %s has the bytes of the expired lock holder", directory)
	}
	result.CheckedVersions = len(sequences)
	return result, err
}

// takeOverLock locks and saves key on the second host, and then overwrites it through the API.
func (s *session) takeOverLock(key string, result *HolderPause) error {
	start := time.Now()
	err := bench.WithFile(s.getPath(1, key), os.O_RDWR, func(file bench.File) error {
		if err := file.Lock(); err != nil {
			return err
		}
		result.HandoverSeconds = getSecondsSince(start)
		content, err := file.ReadAll(nil)
		if err != nil {
			return err
		}
		header, err := simdata.VerifyDocument(content)
		if err != nil {
			return fmt.Errorf("violation of P2: %w", err)
		}
		result.SavedBeforeExpiry = header.Sequence == pausedSequence
		return file.Save(bench.EditDocument(content, s.getHeader(successorSequence)), 0)
	})
	if err == nil {
		err = s.waitForConvergence(func() error { return s.checkObject(key, successorSequence) })
	}
	if err != nil {
		return err
	}
	return s.putDocument(key, objectSequence, documentSize)
}

// checkSettledDirectory checks that the API's write keeps key, and that both sides list the same
// expectedNameCount names. It returns the sequence of every version under directory.
func (s *session) checkSettledDirectory(directory, key string, expectedNameCount int) (sequences []uint64, err error) {
	if err := clock.Sleep(s.ctx, settleTime); err != nil {
		return nil, err
	}
	err = s.waitForConvergence(func() error {
		return errors.Join(s.checkFile(0, key, objectSequence), s.checkBothSides(key, objectSequence),
			s.compareDirectory(0, directory, expectedNameCount))
	})
	if err != nil {
		return nil, err
	}
	page, err := s.objects.ListVersions(s.ctx, bucket.VersionsRequest{Prefix: directory + "/claim"})
	if err != nil {
		return nil, err
	}
	for _, version := range slices.DeleteFunc(page.Versions, func(version bucket.Version) bool {
		return version.IsDeleteMarker
	}) {
		_, content, err := s.objects.Get(s.ctx, version.Key, version.Version)
		if err != nil {
			return nil, err
		}
		header, err := simdata.VerifyDocument(content)
		if err != nil {
			return nil, fmt.Errorf("violation of P2 in version %s of %s: %w", version.Version, version.Key, err)
		}
		sequences = append(sequences, header.Sequence)
	}
	return sequences, nil
}
