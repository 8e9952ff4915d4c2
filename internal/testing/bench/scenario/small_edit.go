package scenario

import (
	"context"
	"fmt"
	"os"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/bench/files"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// EditCost is the cost of one edit of bench.EditSize bytes.
type EditCost struct {
	SaveMs         float64            `json:"save_ms"`
	ExportMs       float64            `json:"export_ms"`
	BucketRequests map[string]int64   `json:"gateway_bucket_requests"`
	CPUSeconds     map[string]float64 `json:"cpu_seconds"`
}

// SmallEditReport holds an EditCost for each file size.
type SmallEditReport map[string]EditCost

// RunSmallEdit edits the middle of an exported file of each size.
func RunSmallEdit(ctx context.Context, info *devcluster.Info, sizesMiB []uint) (*SmallEditReport, error) {
	return runSession(ctx, info, "small-edit", func(s *session) (*SmallEditReport, error) {
		report := SmallEditReport{}
		err := os.Mkdir(s.getPath(0, s.directory), 0o755)
		for _, sizeMiB := range sizesMiB {
			if name := fmt.Sprintf("%d_mib", sizeMiB); err == nil {
				report[name], err = s.measureEdit(s.directory+"/"+name, files.NewLargeFile(uint64(sizeMiB)<<20))
			}
		}
		return &report, err
	})
}

func (s *session) measureEdit(key string, file files.LargeFile) (cost EditCost, err error) {
	editedIndex, editedHeader := file.BlockCount/2, s.getHeader(0)
	waitForExport := func(expected simdata.Header) error {
		return bench.WaitUntil(s.ctx, time.Now().Add(bulkTimeout), func() error {
			return s.checkObjectBlock(key, editedIndex, expected)
		})
	}
	if err := file.WriteFile(s.ctx, s.getPath(0, key)); err != nil {
		return cost, err
	}
	if err := waitForExport(file.GetHeader(editedIndex)); err != nil {
		return cost, err
	}
	edit := bench.EditDocument(simdata.NewDocument(file.GetHeader(editedIndex), files.BlockSize), editedHeader)
	measured, err := s.measureThroughput(1, func() error {
		start := time.Now()
		err := bench.WithFile(s.getPath(1, key), os.O_WRONLY, func(file bench.File) error {
			return file.Save(edit, int64(editedIndex)*files.BlockSize)
		})
		if err != nil {
			return err
		}
		cost.SaveMs, start = getMillisecondsSince(start), time.Now()
		err = waitForExport(editedHeader)
		cost.ExportMs = getMillisecondsSince(start)
		return err
	})
	if err != nil {
		return cost, err
	}
	cost.BucketRequests, cost.CPUSeconds = measured.BucketRequests, measured.CPUSeconds
	return cost, bench.RunParallel(s.ctx, "checking the object (MiB)", 8, file.BlockCount, func(_, index int) error {
		if index == editedIndex {
			return nil
		}
		return s.checkObjectBlock(key, index, file.GetHeader(index))
	})
}

func (s *session) checkObjectBlock(key string, index int, expected simdata.Header) error {
	object, err := s.objects.Head(s.ctx, key, "")
	if err != nil {
		return err
	}
	block := make([]byte, files.BlockSize)
	if err := s.objects.ReadRange(s.ctx, &object.ObjectRef, uint64(index)*files.BlockSize, block); err != nil {
		return err
	}
	return bench.CheckDocument(fmt.Sprintf("block %d of object %s", index, key), block, expected)
}
