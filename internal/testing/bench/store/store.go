// Package store owns the benchmark of the store alone. Its requests bypass the mounts and gateways.
package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const (
	workerCount     = 1536
	bulkWorkerCount = 8
	deleteBatchSize = 1000
	partSize        = 16 << 20
)

// Config describes a run.
type Config struct {
	// ObjectCount is a multiple of 1,000. The mean size is 700 KB divided by SizeDivisor.
	ObjectCount, SizeDivisor int
	// Rate limits the requests per second of the phases that send one for each object. 0 is unlimited.
	Rate int
	// IsFlat puts all objects into one directory, instead of 10 into each.
	IsFlat bool
	// LargeSizeMiB is a multiple of 16.
	LargeSizeMiB int
}

// Phase holds the figures of one kind of request. Its unit is a key, a directory or a MiB.
type Phase struct {
	PerSecond            float64       `json:"per_second"`
	StoreCPUMicroseconds float64       `json:"store_cpu_us"`
	RequestLatency       bench.Latency `json:"request_latency"`
}

// Report holds the figures of a run.
type Report struct {
	Phases          map[string]Phase `json:"phases"`
	PeakResidentMiB uint64           `json:"peak_resident_mib"`
}

type runner struct {
	Config
	ctx    context.Context
	info   *devcluster.Info
	client bench.Objects
	prefix string
	report Report
	// refs describes the object that each index was first written as.
	refs []model.ObjectRef
	// err is the first failure, after which phases are skipped.
	err error
}

// Run measures each kind of request in turn, and fails at the first wrong answer.
func Run(ctx context.Context, info *devcluster.Info, config Config) (*Report, error) {
	if config.ObjectCount < 0 || config.ObjectCount%deleteBatchSize != 0 || config.LargeSizeMiB < 0 ||
		config.LargeSizeMiB<<20%partSize != 0 {
		return nil, fmt.Errorf("--objects is %d and --large-mib is %d, expected multiples of %d and %d", config.ObjectCount,
			config.LargeSizeMiB, deleteBatchSize, partSize>>20)
	}
	if config.SizeDivisor < 1 {
		return nil, fmt.Errorf("--size-divisor is %d, expected at least 1", config.SizeDivisor)
	}
	client, err := bench.OpenObjects(ctx, info)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	r := &runner{
		Config: config, ctx: ctx, info: info, client: client, prefix: fmt.Sprintf("store-%08x/", rand.Uint32()),
		report: Report{Phases: map[string]Phase{}},
	}
	if config.ObjectCount > 0 {
		r.measureObjects()
		r.measureListings()
		r.measureMove()
	}
	if config.LargeSizeMiB > 0 && r.err == nil {
		r.err = r.measureLargeObject()
	}
	return &r.report, r.err
}

// measurePhase runs taskCount tasks of unitsPerTask units each. Small tasks follow Config.Rate.
func (r *runner) measurePhase(name string, taskCount, unitsPerTask int, task func(index int) error) {
	if r.err != nil {
		return
	}
	workers, rate := workerCount, r.Rate
	if unitsPerTask > 1 {
		workers, rate = bulkWorkerCount, 0
	}
	var latencies bench.Histogram
	meter, start := bench.StartUsageMeter(r.info), time.Now()
	err := bench.RunParallel(r.ctx, name, workers, taskCount, func(_, index int) error {
		scheduled := time.Now()
		if rate > 0 {
			scheduled = start.Add(time.Duration(index) * time.Second / time.Duration(rate))
			time.Sleep(time.Until(scheduled))
		}
		defer func() { latencies.Record(time.Since(scheduled)) }()
		return task(index)
	})
	if err != nil {
		r.err = fmt.Errorf("%s: %w", name, err)
	}
	seconds, usage, units := time.Since(start).Seconds(), meter.ReadUsage(), float64(taskCount*unitsPerTask)
	r.report.Phases[name] = Phase{
		bench.ComputeRatio(units, seconds), bench.ComputeRatio(usage.CPUSeconds["store"]*1e6, units), latencies.Summarize(),
	}
	r.report.PeakResidentMiB = usage.PeakResidentMiB["store"]
}

func (r *runner) getDirectory(tree string, index int) string {
	if r.IsFlat {
		return fmt.Sprintf("%s%s/%09d-", r.prefix, tree, index/simdata.DocumentsPerClaim)
	}
	return fmt.Sprintf("%s%s/%09d/", r.prefix, tree, index/simdata.DocumentsPerClaim)
}

func (r *runner) getKey(tree string, index int) string {
	return fmt.Sprintf("%s%d.pdf", r.getDirectory(tree, index), index%simdata.DocumentsPerClaim)
}

func verifyDocument(document []byte, index int) error {
	header, err := simdata.VerifyDocument(document)
	if err == nil && header.Sequence != uint64(index) {
		return fmt.Errorf("read document %d, expected %d", header.Sequence, index)
	}
	return err
}

func (r *runner) verifyObject(object *bucket.Object, index int) error {
	if index >= len(r.refs) || object.Key != r.refs[index].Key || object.ETag != r.refs[index].ETag {
		return fmt.Errorf("object %s with ETag %s is not object %d", object.Key, object.ETag, index)
	}
	return nil
}

func (r *runner) measureObjects() {
	r.refs = make([]model.ObjectRef, r.ObjectCount)
	r.measurePhase("put", r.ObjectCount, 1, func(index int) (err error) {
		body := simdata.NewDocument(simdata.Header{Sequence: uint64(index)}, simdata.DrawSize(rand.Uint64(), r.SizeDivisor))
		r.refs[index], err = r.client.Put(r.ctx, r.getKey("old", index), nil, bucket.Condition{Unconditional: true}, body)
		return err
	})
	order := rand.Perm(r.ObjectCount)
	r.measurePhase("head", r.ObjectCount, 1, func(index int) error {
		object, err := r.client.Head(r.ctx, r.refs[order[index]].Key, "")
		if err != nil {
			return err
		}
		return r.verifyObject(object, order[index])
	})
	r.measurePhase("get", r.ObjectCount, 1, func(index int) error {
		_, body, err := r.client.Get(r.ctx, r.refs[order[index]].Key, "")
		if err != nil {
			return err
		}
		return verifyDocument(body, order[index])
	})
}

// verifyListing checks that prefix holds exactly the objects from index to end.
func (r *runner) verifyListing(prefix string, index, end int) error {
	err := r.client.VisitObjects(r.ctx, bucket.ListRequest{Prefix: prefix}, func(object *bucket.Object) error {
		index++
		return r.verifyObject(object, index-1)
	})
	if err == nil && index != end {
		return fmt.Errorf("the listing of %s ends at object %d, expected %d", prefix, index, end)
	}
	return err
}

func (r *runner) measureListings() {
	r.measurePhase("list_keys", 1, r.ObjectCount, func(int) error { return r.verifyListing(r.prefix, 0, r.ObjectCount) })
	r.measurePhase("list_directories", r.ObjectCount/simdata.DocumentsPerClaim, 1, func(index int) error {
		first := index * simdata.DocumentsPerClaim
		return r.verifyListing(r.getDirectory("old", first), first, first+simdata.DocumentsPerClaim)
	})
}

func (r *runner) measureMove() {
	r.measurePhase("copy", r.ObjectCount, 1, func(index int) error {
		copied, err := r.client.Copy(r.ctx, r.getKey("new", index), &r.refs[index], &bucket.Metadata{}, bucket.Condition{})
		if err == nil && copied.ETag != r.refs[index].ETag {
			return fmt.Errorf("the copy %s has ETag %s, expected %s", copied.Key, copied.ETag, r.refs[index].ETag)
		}
		return err
	})
	r.measurePhase("delete_keys", r.ObjectCount/deleteBatchSize, deleteBatchSize, func(batch int) error {
		var deletions []bucket.Deletion
		for _, ref := range r.refs[batch*deleteBatchSize:][:deleteBatchSize] {
			deletions = append(deletions, bucket.Deletion{Key: ref.Key, ETag: ref.ETag})
		}
		results, err := r.client.DeleteObjects(r.ctx, deletions, 0)
		if index := slices.IndexFunc(results, func(result bucket.DeleteResult) bool {
			return result.Err != nil
		}); index >= 0 {
			return results[index].Err
		}
		return err
	})
	if r.err == nil {
		r.err = r.verifyListing(r.prefix+"old/", 0, 0)
	}
}

func (r *runner) measureLargeObject() error {
	upload, err := r.client.CreateUpload(r.ctx, r.prefix+"large", nil)
	if err != nil {
		return err
	}
	parts := make([]bucket.Part, r.LargeSizeMiB<<20/partSize)
	r.measurePhase("large_write_mib", len(parts), partSize>>20, func(index int) (err error) {
		parts[index], err = upload.PutPart(r.ctx, index+1,
			simdata.NewDocument(simdata.Header{Sequence: uint64(index)}, partSize))
		return err
	})
	if r.err != nil {
		return r.err
	}
	ref, err := upload.Complete(r.ctx, parts, bucket.Condition{})
	if err != nil {
		return err
	}
	r.measurePhase("large_read_mib", len(parts), partSize>>20, func(index int) error {
		body := make([]byte, partSize)
		if err := r.client.ReadRange(r.ctx, &ref, uint64(index)*partSize, body); err != nil {
			return err
		}
		return verifyDocument(body, index)
	})
	return r.err
}
