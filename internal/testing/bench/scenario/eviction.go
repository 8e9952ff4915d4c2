package scenario

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const (
	evictionWorkerCount = 16
	// claimsPerRound is the work between two checks of the state's size.
	claimsPerRound     = 64
	sizeSampleInterval = 250 * time.Millisecond
	// maxRevisitCount bounds the claims that are checked again at the end.
	maxRevisitCount = 2000
	mebibyte        = 1 << 20
)

// EvictionReport holds the figures of RunEviction.
type EvictionReport struct {
	LimitMiB float64 `json:"limit_mib"`
	// ResidentMiB has the greatest size while the whole state grew to each multiple of the limit.
	ResidentMiB []float64 `json:"resident_mib_by_multiple"`
	EvictedMiB  float64   `json:"evicted_mib"`
	// The times are those of the listing, the stats and one read of a claim.
	FirstVisitMs float64 `json:"first_visit_median_ms"`
	RevisitMs    float64 `json:"revisit_median_ms"`
	*ThroughputReport
}

// stateSize is the sum of the gauges of all shards, by kind.
type stateSize map[string]float64

func readStateSize(ctx context.Context, info *devcluster.Info) (stateSize, error) {
	size := stateSize{}
	for _, gateway := range info.Gateways {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+gateway.DebugAddress+"/metrics", nil)
		if err != nil {
			return nil, err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return nil, err
		}
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			labels, isSize := strings.CutPrefix(lines.Text(), `duplexfs_state_bytes{kind="`)
			if isSize {
				kind, _, _ := strings.Cut(labels, `"`)
				byteCount, _ := strconv.ParseFloat(labels[strings.LastIndexByte(labels, ' ')+1:], 64)
				size[kind] += byteCount
			}
		}
		_ = response.Body.Close() // The body has been read.
	}
	return size, nil
}

// fileIdentity is what eviction must not change.
type fileIdentity struct {
	inode                  uint64
	mode, uid, gid         uint32
	size                   int64
	modifyTime, changeTime syscall.Timespec
}

// claimVisit is what a host has seen of one claim directory.
type claimVisit struct {
	files    [simdata.DocumentsPerClaim]fileIdentity
	duration time.Duration
}

type evictionRun struct {
	*session
	layer  simdata.Layer
	visits []claimVisit
	// intakeNames has the name of the object that was written during the visit of each claim.
	intakeNames []string

	mutex  sync.Mutex
	report EvictionReport
}

// RunEviction makes hosts use claims of the base layer until the state has multiple times its limit. Services
// meanwhile write random names to one flat directory, and add documents to earlier claims. Other hosts then compare
// the claims with their first visits.
func RunEviction(ctx context.Context, info *devcluster.Info, multiple int) (*EvictionReport, error) {
	if multiple < 1 {
		return nil, fmt.Errorf("the multiple of the limit is %d, expected at least 1", multiple)
	}
	return runSession(ctx, info, "eviction", func(s *session) (*EvictionReport, error) {
		run := &evictionRun{session: s, layer: info.BaseLayer}
		run.report.ResidentMiB = make([]float64, multiple)
		err := os.Mkdir(s.getPath(0, s.directory), 0o755)
		if err != nil {
			return nil, err
		}
		run.report.ThroughputReport, err = s.measureThroughput(0, run.growState)
		if err != nil {
			return nil, err
		}
		report := &run.report
		report.Files = len(run.visits) * (simdata.DocumentsPerClaim + 2)
		report.Rate, report.FirstVisitMs = bench.ComputeRatio(report.Files, report.Seconds), getMedianMs(run.visits)
		return report, errors.Join(run.revisitClaims(), run.checkIntake())
	})
}

func (r *evictionRun) growState() error {
	var isLargeEnough atomic.Bool
	group, ctx := errgroup.WithContext(r.ctx)
	group.Go(func() error {
		for !isLargeEnough.Load() && clock.Sleep(ctx, sizeSampleInterval) == nil {
			size, err := readStateSize(ctx, r.info)
			if err != nil {
				return err
			}
			isLargeEnough.Store(r.recordSize(size))
		}
		return nil
	})
	group.Go(func() (err error) {
		for err == nil && ctx.Err() == nil && !isLargeEnough.Load() {
			err = r.visitNextClaims()
		}
		return err
	})
	return errors.Join(group.Wait(), r.ctx.Err())
}

func (r *evictionRun) recordSize(size stateSize) (isLargeEnough bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := &r.report
	report.LimitMiB, report.EvictedMiB = max(report.LimitMiB, size["limit"]/mebibyte), size["evicted"]/mebibyte
	if report.LimitMiB == 0 {
		return false
	}
	residentMiB := size["resident"] / mebibyte
	index := int((residentMiB + report.EvictedMiB) / report.LimitMiB)
	if index < len(report.ResidentMiB) {
		report.ResidentMiB[index] = max(report.ResidentMiB[index], residentMiB)
	}
	return index >= len(report.ResidentMiB)
}

func (r *evictionRun) visitNextClaims() error {
	first := len(r.visits)
	if (first+claimsPerRound)*simdata.DocumentsPerClaim > r.layer.Count {
		return fmt.Errorf("the %d objects of the bucket do not fill the state; raise --seed-objects", r.layer.Count)
	}
	r.visits = append(r.visits, make([]claimVisit, claimsPerRound)...)
	r.intakeNames = append(r.intakeNames, make([]string, claimsPerRound)...)
	var group errgroup.Group
	group.SetLimit(evictionWorkerCount)
	for claim := first; claim < len(r.visits); claim++ {
		group.Go(func() (err error) {
			r.visits[claim], err = r.visitClaim(claim, claim)
			r.intakeNames[claim] = fmt.Sprintf("%016x.pdf", rand.Uint64())
			return errors.Join(err, r.putDocument(r.directory+"/"+r.intakeNames[claim], claim, smallFileSize),
				r.putDocument(r.getAddedKey(claim), claim, smallFileSize))
		})
	}
	return group.Wait()
}

func (r *evictionRun) getClaimDirectory(claim int) string {
	return path.Dir(r.layer.GetKey(claim * simdata.DocumentsPerClaim))
}

// getAddedKey returns the key that is written during the visit of claim. Its directory was visited at half that time.
func (r *evictionRun) getAddedKey(claim int) string {
	return fmt.Sprintf("%s/%s-%d.pdf", r.getClaimDirectory(claim/2), r.directory, claim)
}

func (r *evictionRun) visitClaim(mountIndex, claim int) (visit claimVisit, err error) {
	start, first := time.Now(), claim*simdata.DocumentsPerClaim
	names, err := bench.ListDirectory(r.getPath(mountIndex, r.getClaimDirectory(claim)))
	for offset := 0; err == nil && offset < len(visit.files); offset++ {
		file, stat := r.getPath(mountIndex, r.layer.GetKey(first+offset)), syscall.Stat_t{}
		err = syscall.Stat(file, &stat)
		if !slices.Contains(names, path.Base(file)) {
			err = fmt.Errorf("the listing omits %s", file)
		}
		visit.files[offset] = fileIdentity{stat.Ino, stat.Mode, stat.Uid, stat.Gid, stat.Size, stat.Mtim, stat.Ctim}
	}
	if err != nil {
		return visit, err
	}
	index := first + claim%simdata.DocumentsPerClaim
	file := r.getPath(mountIndex, r.layer.GetKey(index))
	content, err := os.ReadFile(file)
	visit.duration = time.Since(start)
	return visit, errors.Join(err, bench.CheckDocument(file, content, simdata.Header{Sequence: uint64(index)}))
}

func (r *evictionRun) revisitClaims() error {
	claims := rand.Perm(len(r.visits))[:min(len(r.visits), maxRevisitCount)]
	revisits := make([]claimVisit, len(claims))
	err := bench.RunParallel(r.ctx, "revisiting", evictionWorkerCount, len(claims), func(_, index int) (err error) {
		claim := claims[index]
		revisits[index], err = r.visitClaim(claim+1, claim)
		if err == nil && revisits[index].files != r.visits[claim].files {
			return fmt.Errorf("%s has the files %v, expected %v",
				r.getClaimDirectory(claim), revisits[index].files, r.visits[claim].files)
		}
		return errors.Join(err, r.waitForConvergence(func() error {
			return errors.Join(r.checkFile(claim, r.getAddedKey(claim), claim),
				r.checkFile(claim, r.directory+"/"+r.intakeNames[claim], claim))
		}))
	})
	r.report.RevisitMs = getMedianMs(revisits)
	return err
}

func (r *evictionRun) checkIntake() error {
	return r.waitForConvergence(func() error { return r.compareDirectory(1, r.directory, len(r.intakeNames)) })
}

func getMedianMs(visits []claimVisit) float64 {
	durations := make([]time.Duration, len(visits))
	for index := range visits {
		durations[index] = visits[index].duration
	}
	slices.Sort(durations)
	return bench.ComputeRatio(durations[len(durations)/2], time.Millisecond)
}
