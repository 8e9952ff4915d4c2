// Package scenario owns the benchmarks that put a cluster into one specific situation: a huge
// rename, a paused lock holder, a faulty feed, a backlog, a hot spot or a failover. Each one checks
// the state of both sides afterwards.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const (
	bulkWorkerCount   = 256
	uploadWorkerCount = 1024
)

// session gives a scenario access to both sides of a cluster.
type session struct {
	ctx     context.Context
	info    *devcluster.Info
	objects bench.Objects
	// writer identifies the documents of this run, and directory is a new top-level name for them.
	writer    uint64
	directory string
}

func runSession[R any](
	ctx context.Context, info *devcluster.Info, name string, run func(*session) (*R, error),
) (*R, error) {
	if len(info.Mounts) < 2 {
		return nil, fmt.Errorf("the cluster has %d mounts, expected at least 2", len(info.Mounts))
	}
	objects, err := bench.OpenObjects(ctx, info)
	if err != nil {
		return nil, err
	}
	defer objects.Close()
	writer := uint64(rand.Uint32()) + 1
	return run(&session{ctx, info, objects, writer, fmt.Sprintf("%s-%x", name, writer)})
}

func (s *session) getPath(mountIndex int, key string) string {
	return s.info.Mounts[mountIndex%len(s.info.Mounts)].Path + "/" + key
}

func (s *session) getHeader(sequence int) simdata.Header {
	return simdata.Header{Writer: s.writer, Sequence: uint64(sequence)}
}

func (s *session) generateDocument(sequence, size int) []byte {
	return simdata.NewDocument(s.getHeader(sequence), size)
}

func (s *session) putDocument(key string, sequence, size int) error {
	_, err := s.objects.PutObject(s.ctx, key, s.generateDocument(sequence, size))
	return err
}

func (s *session) checkFile(mountIndex int, key string, sequence int) error {
	path := s.getPath(mountIndex, key)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return bench.CheckDocument(path, content, s.getHeader(sequence))
}

func (s *session) checkObject(key string, sequence int) error {
	content, err := s.objects.GetObject(s.ctx, key)
	if err != nil {
		return err
	}
	return bench.CheckDocument("object "+key, content, s.getHeader(sequence))
}

func (s *session) checkBothSides(key string, sequence int) error {
	return errors.Join(s.checkFile(sequence, key, sequence), s.checkObject(key, sequence))
}

func (s *session) waitForConvergence(check func() error) error {
	return bench.WaitUntil(s.ctx, time.Now().Add(bench.ConvergenceLimit), check)
}

func getSecondsSince(start time.Time) float64 {
	return bench.ComputeRatio(time.Since(start), time.Second)
}

func getMillisecondsSince(start time.Time) float64 {
	return bench.ComputeRatio(time.Since(start), time.Millisecond)
}

// setStoreFaults replaces the store's faults with those of its profile, as changed by modify.
func setStoreFaults(ctx context.Context, info *devcluster.Info, modify func(*control.Faults)) error {
	if !info.IsStoreSimulated() {
		return errors.New("this benchmark injects faults into the store, so it needs the simulated one")
	}
	faults, err := control.GetProfile(info.StoreProfile)
	if err != nil {
		return err
	}
	modify(&faults)
	return bench.WaitUntil(ctx, time.Now().Add(10*time.Second), func() error {
		return info.StoreAdmin().SetFaults(ctx, faults)
	})
}

// clearStoreFaults also works after ctx has ended, so that an interrupted run leaves no fault behind.
func clearStoreFaults(ctx context.Context, info *devcluster.Info) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	return setStoreFaults(ctx, info, func(*control.Faults) {})
}

func signalProcess(pid int, signal syscall.Signal) error {
	if pid <= 1 {
		return fmt.Errorf("cannot send %q to pid %d: the process must run on this machine", signal, pid)
	}
	return syscall.Kill(pid, signal)
}

// compareDirectory returns an error unless both sides list the same expectedCount files.
func (s *session) compareDirectory(mountIndex int, directory string, expectedCount int) error {
	names, fileErr := bench.ListDirectory(s.getPath(mountIndex, directory))
	objectNames, objectErr := s.objects.ListKeys(s.ctx, directory+"/")
	err := errors.Join(fileErr, objectErr, bench.CompareNames(names, objectNames))
	if err == nil && len(names) != expectedCount {
		return fmt.Errorf("%s has %d files, expected %d", directory, len(names), expectedCount)
	}
	return err
}
