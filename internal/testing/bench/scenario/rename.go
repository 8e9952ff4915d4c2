package scenario

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// disturbanceInterval separates the start of the writers, the renames and the crash.
const disturbanceInterval = time.Second

const profileDuration = 10 * time.Second

// RenameConfig describes a run of RunRename.
type RenameConfig struct {
	FileCount int `json:"-"`
	// IsFlat puts all files into one directory instead of ten into each claim directory.
	IsFlat bool `json:"flat"`
	// WriteRate is the number of API writes per second under the old prefix. Hosts edit a tenth as many files.
	WriteRate int `json:"api_writes_per_second"`
	// PrefixWriteRate, if not 0, limits the writes per second that the move and the writers share.
	PrefixWriteRate float64 `json:"prefix_write_rate"`
	// KillGateway and RenameAgain disturb the move with a crash, and with a second rename and a rename back.
	KillGateway bool `json:"kill_gateway"`
	RenameAgain bool `json:"rename_again"`
	// ProfileDirectory, if set, receives the files of bench.RecordProfiles for profileDuration from the rename.
	ProfileDirectory string `json:"-"`
}

// RenameReport holds the figures of RunRename. The throughput covers the time until the bucket has converged.
type RenameReport struct {
	RenameConfig
	RenameMs []float64 `json:"rename_ms"`
	*ThroughputReport
	CheckedWrites int           `json:"checked_writes"`
	APIWrite      bench.Latency `json:"api_write"`
	MountToBucket bench.Latency `json:"other_documents_mount_to_bucket"`
	BucketToMount bench.Latency `json:"other_documents_bucket_to_mount"`
}

type renameRun struct {
	*session
	report           RenameReport
	oldRoot, newRoot string // With a final slash, as all roots.
	// originalETags and originalNames describe the files before the first write, relative to the root.
	originalETags map[string]string
	originalNames []string

	rootMutex   sync.RWMutex // Held for reading while a host uses currentRoot.
	currentRoot string

	writesMutex sync.Mutex
	writes      map[string]treeWrite // By relative name. Each name is written at most once.
}

// RunRename renames a large, imported directory while API writers change keys under its old
// prefix and hosts edit files under the new one, and then accounts for every file and write.
func RunRename(ctx context.Context, info *devcluster.Info, config RenameConfig) (*RenameReport, error) {
	if config.FileCount < 1 || config.WriteRate < 1 {
		return nil, fmt.Errorf("the file count %d and the write rate %d must be positive", config.FileCount, config.WriteRate)
	}
	if config.KillGateway && len(info.Gateways) < 3 {
		return nil, fmt.Errorf("the cluster has %d gateways, but a failover needs 3", len(info.Gateways))
	}
	return runSession(ctx, info, "rename", func(s *session) (_ *RenameReport, err error) {
		r := &renameRun{
			session: s, oldRoot: s.directory + "/old/", newRoot: s.directory + "/new/", writes: map[string]treeWrite{},
		}
		r.report.RenameConfig, r.currentRoot = config, r.oldRoot
		if err := r.createTree(); err != nil {
			return nil, fmt.Errorf("create the tree: %w", err)
		}
		if config.PrefixWriteRate != 0 {
			defer func() { err = errors.Join(err, clearStoreFaults(ctx, info)) }()
			if err := setStoreFaults(ctx, info, func(faults *control.Faults) {
				faults.PrefixWriteRate = config.PrefixWriteRate
			}); err != nil {
				return nil, err
			}
		}
		stopWriters := r.startWriters()
		err = clock.Sleep(ctx, disturbanceInterval)
		var profiles errgroup.Group
		if config.ProfileDirectory != "" {
			profiles.Go(func() error {
				return bench.RecordProfiles(ctx, info, config.ProfileDirectory, profileDuration)
			})
		}
		if err == nil {
			r.report.ThroughputReport, err = s.measureThroughput(config.FileCount, r.moveTree)
		}
		if err = errors.Join(err, stopWriters(), profiles.Wait()); err != nil {
			return nil, err
		}
		r.report.CheckedWrites = len(r.writes)
		return &r.report, s.waitForConvergence(r.checkFinalState)
	})
}

func (r *renameRun) createTree() error {
	r.originalNames = make([]string, r.report.FileCount)
	err := bench.RunParallel(r.ctx, "uploading", uploadWorkerCount, r.report.FileCount, func(_, index int) error {
		name := fmt.Sprintf("c%09d/d%d.pdf", index/simdata.DocumentsPerClaim, index%simdata.DocumentsPerClaim)
		if r.report.IsFlat {
			name = strings.Replace(name, "/", "-", 1)
		}
		r.originalNames[index] = name
		return r.putDocument(r.oldRoot+name, index, 0)
	})
	if err != nil {
		return err
	}
	if r.originalETags, err = r.listETags(r.oldRoot); err != nil {
		return err
	}
	return bench.WaitUntil(r.ctx, time.Now().Add(bulkTimeout), func() error {
		names, err := r.listFiles(r.oldRoot)
		return errors.Join(err, bench.CompareNames(names, r.originalNames))
	})
}

func (r *renameRun) renameRoot(root string) error {
	r.rootMutex.Lock()
	defer r.rootMutex.Unlock()
	start := time.Now()
	if err := bench.RenameFile(r.getPath(0, r.currentRoot), r.getPath(0, root)); err != nil {
		return err
	}
	r.currentRoot, r.report.RenameMs = root, append(r.report.RenameMs, getMillisecondsSince(start))
	return nil
}

func (r *renameRun) moveTree() error {
	var disturbances []func() error
	if r.report.KillGateway {
		pid := r.info.Gateways[rand.N(len(r.info.Gateways))].PID
		disturbances = append(disturbances, func() error { return signalProcess(pid, syscall.SIGKILL) })
	}
	if r.report.RenameAgain {
		disturbances = append(disturbances, func() error { return r.renameRoot(r.getSecondRoot()) }, func() error {
			return r.renameRoot(r.newRoot)
		})
	}
	err := r.renameRoot(r.newRoot)
	for _, disturb := range disturbances {
		if err = errors.Join(err, clock.Sleep(r.ctx, disturbanceInterval)); err == nil {
			err = disturb()
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(r.waitUntilVacated(r.oldRoot), r.waitUntilVacated(r.getSecondRoot()))
}

func (r *renameRun) getSecondRoot() string { return r.directory + "/second/" }

// waitUntilVacated returns once the bucket has only API writes under root. Each key is copied
// before it is deleted, so that is the end of the move.
func (r *renameRun) waitUntilVacated(root string) error {
	query := bucket.ListRequest{Prefix: root}
	return bench.WaitUntil(r.ctx, time.Now().Add(bulkTimeout), func() error {
		return r.objects.VisitObjects(r.ctx, query, func(object *bucket.Object) error {
			if write, exists := r.findWrite(strings.TrimPrefix(object.Key, root)); (exists && write.kind != hostEdit) ||
				strings.HasSuffix(object.Key, "/") {
				return nil
			}
			query.StartAfter = object.Key[:len(object.Key)-1]
			return fmt.Errorf("%s has not been moved", object.Key)
		})
	})
}

// listETags returns the ETag of each object under root, by relative name.
func (s *session) listETags(root string) (map[string]string, error) {
	etags := map[string]string{}
	return etags, s.objects.VisitObjects(s.ctx, bucket.ListRequest{Prefix: root}, func(object *bucket.Object) error {
		if !strings.HasSuffix(object.Key, "/") {
			etags[strings.Clone(strings.TrimPrefix(object.Key, root))] = strings.Clone(object.ETag)
		}
		return nil
	})
}

// listFiles returns the relative names of the files in root, which may be absent, and its subdirectories.
func (r *renameRun) listFiles(root string) (names []string, err error) {
	entries, err := os.ReadDir(r.getPath(1, root))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	namesByEntry := make([][]string, len(entries))
	err = bench.RunParallel(r.ctx, "listing on the mounts", bulkWorkerCount, len(entries), func(worker, index int) error {
		name := entries[index].Name()
		if !entries[index].IsDir() {
			namesByEntry[index] = []string{name}
			return nil
		}
		children, err := bench.ListDirectory(r.getPath(worker, root+name))
		for _, child := range children {
			namesByEntry[index] = append(namesByEntry[index], name+"/"+child)
		}
		return err
	})
	return slices.Concat(namesByEntry...), err
}
