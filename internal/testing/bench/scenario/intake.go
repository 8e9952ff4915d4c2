package scenario

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const (
	// Two hosts try to claim one file in contestedClaimPeriod. The export of one claim in sampledClaimPeriod is timed.
	contestedClaimPeriod = 19
	sampledClaimPeriod   = 499
)

// IntakeConfig describes a run of RunIntake. All generators need the same values, except GeneratorIndex, and equally
// many mounts.
type IntakeConfig struct {
	// PutRate is the total of all generators, per second.
	PutRate  int
	Duration time.Duration
	// ListInterval is the least time between two listings of one host.
	ListInterval                   time.Duration
	GeneratorCount, GeneratorIndex int
	// StartTime may be zero for a single generator.
	StartTime time.Time
}

type intakeRun struct {
	*session
	IntakeConfig
	fileCount int
	results   intakeResults
	files     []intakeFile
	// claimsByMount holds the indexes of the files that each host has renamed.
	claimsByMount [][]int
	exportChecks  sync.WaitGroup
}

// intakeFile is what the hosts of this generator have seen of a file.
type intakeFile struct {
	isListed atomic.Bool
	// claimTime is 0, or the time.Duration from the start until its rename returned.
	claimTime atomic.Int64
}

// RunIntake PUTs new keys into one directory. Each host lists all of it repeatedly, and renames its share
// of the files into a directory of its own. Generator 0 reports and checks the whole run, and the others their part.
func RunIntake(ctx context.Context, info *devcluster.Info, config IntakeConfig) (*IntakeReport, error) {
	fileCount := int(float64(config.PutRate) * config.Duration.Seconds())
	switch {
	case config.PutRate < 1 || fileCount < 1 || config.ListInterval < 0:
		return nil, fmt.Errorf("the rate %d, the duration %v and the interval %v must be positive", config.PutRate,
			config.Duration, config.ListInterval)
	case config.GeneratorIndex < 0 || config.GeneratorIndex >= config.GeneratorCount:
		return nil, fmt.Errorf("generator index %d is not below the generator count %d", config.GeneratorIndex,
			config.GeneratorCount)
	case config.GeneratorCount > 1 && config.StartTime.IsZero():
		return nil, errors.New("several generators need a start time")
	}
	return runSession(ctx, info, "intake", func(s *session) (*IntakeReport, error) {
		if !config.StartTime.IsZero() {
			s.writer, s.directory = uint64(config.StartTime.Unix()), fmt.Sprintf("intake-%d", config.StartTime.Unix())
		}
		r := &intakeRun{
			session: s, IntakeConfig: config, fileCount: fileCount, files: make([]intakeFile, fileCount),
			claimsByMount: make([][]int, len(info.Mounts)),
		}
		if err := r.createDirectories(); err != nil {
			return nil, err
		}
		if r.StartTime.IsZero() {
			r.StartTime = time.Now()
		} else if delay := time.Until(r.StartTime); delay < 0 || clock.Sleep(ctx, delay) != nil {
			return nil, errors.Join(ctx.Err(), fmt.Errorf("the start time was %v after the preparation", delay))
		}
		if err := r.runLoad(); err != nil {
			return nil, err
		}
		return r.checkAndReport()
	})
}

func (r *intakeRun) getInbox() string { return r.directory + "/inbox/" }

// getHostNumber returns the position of a mount among those of all generators.
func (r *intakeRun) getHostNumber(mountIndex int) int {
	return mountIndex*r.GeneratorCount + r.GeneratorIndex
}

func (r *intakeRun) getClaimPrefix(mountIndex int) string {
	return fmt.Sprintf("%s/host-%d/", r.directory, r.getHostNumber(mountIndex))
}

func formatIntakeName(fileIndex int) string { return fmt.Sprintf("%09d.pdf", fileIndex) }

func (r *intakeRun) getPutTime(fileIndex int) time.Time {
	return r.StartTime.Add(time.Duration(fileIndex) * time.Second / time.Duration(r.PutRate))
}

func (r *intakeRun) createDirectories() error {
	if err := os.MkdirAll(r.getPath(0, r.getInbox()), 0o755); err != nil {
		return err
	}
	return bench.RunParallel(r.ctx, "creating directories", 16, len(r.info.Mounts), func(_, mountIndex int) error {
		return os.Mkdir(r.getPath(mountIndex, r.getClaimPrefix(mountIndex)), 0o755)
	})
}

// runLoad returns once every generator has sent its PUTs and the inbox is empty in the bucket.
func (r *intakeRun) runLoad() error {
	meter := bench.StartUsageMeter(r.info)
	hostContext, stopHosts := context.WithCancel(r.ctx)
	var hosts sync.WaitGroup
	defer r.exportChecks.Wait()
	defer hosts.Wait()
	defer stopHosts()
	for mountIndex := range r.info.Mounts {
		hosts.Go(func() { r.runHost(hostContext, mountIndex) })
	}
	if err := errors.Join(r.putFiles(), r.sendMessage("sent", nil), r.receiveMessages("sent", func([]byte) error {
		return nil
	})); err != nil {
		return err
	}
	query := bucket.ListRequest{Prefix: r.getInbox(), StartAfter: r.getInbox(), Limit: 1}
	err := bench.WaitUntil(r.ctx, r.getDeadline(), func() error {
		return r.objects.VisitObjects(r.ctx, query, func(object *bucket.Object) error {
			query.StartAfter = object.Key[:len(object.Key)-1]
			return fmt.Errorf("%s is still in the bucket", object.Key)
		})
	})
	r.results.ConvergenceTime, r.results.Usage = time.Since(r.StartTime), meter.ReadUsage()
	return err
}

func (r *intakeRun) putFiles() error {
	ownCount := (r.fileCount - r.GeneratorIndex + r.GeneratorCount - 1) / r.GeneratorCount
	err := bench.RunParallel(r.ctx, "uploading", uploadWorkerCount, ownCount, func(_, ownIndex int) error {
		index := ownIndex*r.GeneratorCount + r.GeneratorIndex
		if err := clock.Sleep(r.ctx, time.Until(r.getPutTime(index))); err != nil {
			return err
		}
		err := r.objects.PutObjectIfAbsent(r.ctx, r.getInbox()+formatIntakeName(index),
			r.generateDocument(index, smallFileSize))
		r.results.Put.Record(time.Since(r.getPutTime(index)))
		return err
	})
	r.results.PutTime = time.Since(r.StartTime)
	return err
}

func (r *intakeRun) runHost(ctx context.Context, mountIndex int) {
	host, hostCount := r.getHostNumber(mountIndex), len(r.info.Mounts)*r.GeneratorCount
	for delay := r.ListInterval * time.Duration(host) / time.Duration(hostCount); clock.Sleep(ctx, delay) == nil; {
		start := time.Now()
		for _, index := range r.listInbox(mountIndex) {
			if index%hostCount == host || index%contestedClaimPeriod == 0 && (index+1)%hostCount == host {
				r.claimFile(mountIndex, index)
			}
		}
		delay = r.ListInterval - time.Since(start)
	}
}

// listInbox returns the indexes of the listed files.
func (r *intakeRun) listInbox(mountIndex int) []int {
	start := time.Now()
	names, err := bench.ListDirectory(r.getPath(mountIndex, r.getInbox()))
	end, indexes := time.Now(), make([]int, 0, len(names))
	r.results.AddFailure(err)
	r.results.Listing.Record(end.Sub(start))
	atomic.AddInt64(&r.results.ListedNameCount, int64(len(names)))
	for position, name := range names {
		index, err := strconv.Atoi(strings.TrimSuffix(name, ".pdf"))
		if err != nil || index < 0 || index >= r.fileCount || position > 0 && name <= names[position-1] {
			r.results.AddViolation("P3", fmt.Errorf("a listing has the unknown or repeated name %q", name))
			continue
		}
		file := &r.files[index]
		if claimTime := time.Duration(file.claimTime.Load()); claimTime != 0 && claimTime < start.Sub(r.StartTime) {
			r.results.AddViolation("P4", fmt.Errorf("a listing has %s, whose rename had returned before it began", name))
		}
		if !file.isListed.Load() && !file.isListed.Swap(true) {
			r.results.PutToListing.Record(end.Sub(r.getPutTime(index)))
		}
		indexes = append(indexes, index)
	}
	return indexes
}

func (r *intakeRun) claimFile(mountIndex, index int) {
	name := formatIntakeName(index)
	source, target, start := r.getInbox()+name, r.getClaimPrefix(mountIndex)+name, time.Now()
	if err := bench.RenameFile(r.getPath(mountIndex, source), r.getPath(mountIndex, target)); errors.Is(err,
		fs.ErrNotExist) {
		atomic.AddInt64(&r.results.LostRaceCount, 1)
		return
	} else if err != nil {
		r.results.AddFailure(err)
		return
	}
	end := time.Now()
	r.files[index].claimTime.Store(int64(end.Sub(r.StartTime)))
	r.claimsByMount[mountIndex] = append(r.claimsByMount[mountIndex], index)
	r.results.Rename.Record(end.Sub(start))
	r.results.PutToClaim.Record(end.Sub(r.getPutTime(index)))
	if elapsed := end.Sub(r.StartTime); elapsed >= r.Duration/2 && elapsed < r.Duration {
		atomic.AddInt64(&r.results.SecondHalfClaimCount, 1)
	}
	if index%sampledClaimPeriod == 0 {
		r.exportChecks.Go(func() {
			if err := errors.Join(r.checkFile(mountIndex+1, target, index), r.waitForConvergence(func() error {
				return r.checkMove(source, target, index)
			})); err != nil {
				r.results.AddViolation("P3", err)
			}
			r.results.ClaimToBucket.Record(time.Since(end))
		})
	}
}

func (r *intakeRun) checkMove(source, target string, index int) error {
	if _, err := r.objects.GetObject(r.ctx, source); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, fmt.Errorf("%s has not been deleted", source))
	}
	return r.checkObject(target, index)
}
