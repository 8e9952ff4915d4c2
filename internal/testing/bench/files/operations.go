package files

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
)

const (
	operationWorkerCount = 64
	// maxSequentialCount bounds the phases that do not need a large directory.
	maxSequentialCount = 20_000
	filesPerDirectory  = 20
	archivedFileSize   = 4096
)

// ProgramTiming is one run of a single-threaded program.
type ProgramTiming struct {
	Entries int     `json:"entries"`
	Seconds float64 `json:"seconds"`
	Rate    float64 `json:"per_second"`
}

// OperationsReport holds the figures of RunOperations.
type OperationsReport struct {
	CreateFlat   Throughput    `json:"create_in_one_directory"`
	ListLong     ProgramTiming `json:"ls_l"`
	Extract      ProgramTiming `json:"tar_x"`
	Find         ProgramTiming `json:"find"`
	DiskUsage    ProgramTiming `json:"du"`
	Remove       ProgramTiming `json:"rm_r"`
	Append       ProgramTiming `json:"echo_append"`
	Mkdir        Throughput    `json:"mkdir"`
	RenameAcross Throughput    `json:"rename_across_directories"`
	LockHandover Throughput    `json:"lock_handover"`
}

type operationsRun struct {
	ctx    context.Context
	roots  []string
	report OperationsReport
}

// RunOperations times common programs and metadata operations. The directory that `ls -l` lists
// has entryCount files, which stay in place afterwards.
func RunOperations(ctx context.Context, mounts []string, entryCount int) (*OperationsReport, error) {
	if entryCount < 1 {
		return nil, fmt.Errorf("the entry count is %d, expected at least 1", entryCount)
	}
	roots, err := createWorkDirectory(ctx, mounts, "operations")
	if err != nil {
		return nil, err
	}
	run := &operationsRun{ctx: ctx, roots: roots}
	err = run.measureFlatDirectory(entryCount)
	for _, measure := range []func(int) error{
		run.measureTree, run.measureAppends, run.measureRenames, run.measureLockHandover,
	} {
		if err == nil {
			err = measure(min(entryCount, maxSequentialCount))
		}
	}
	return &run.report, err
}

func (r *operationsRun) formatPath(mountIndex int, format string, args ...any) string {
	return r.roots[mountIndex%len(r.roots)] + "/" + fmt.Sprintf(format, args...)
}

// timeProgram fails unless the program prints fileCount names that end in .pdf.
func (r *operationsRun) timeProgram(
	fileCount int, input io.Reader, name string, args ...string,
) (ProgramTiming, error) {
	command := exec.CommandContext(r.ctx, name, args...)
	command.Stdin, command.Stderr = input, os.Stderr
	start := time.Now()
	output, err := command.Output()
	seconds := time.Since(start).Seconds()
	if err != nil {
		return ProgramTiming{}, fmt.Errorf("%s: %w", command, err)
	}
	if count := bytes.Count(output, []byte(".pdf")); count != fileCount {
		return ProgramTiming{}, fmt.Errorf("%s printed %d files, expected %d", command, count, fileCount)
	}
	return ProgramTiming{fileCount, bench.ComputeRatio(seconds, 1), bench.ComputeRatio(fileCount, seconds)}, nil
}

func (r *operationsRun) measureFlatDirectory(count int) (err error) {
	if err := os.Mkdir(r.formatPath(0, "flat"), 0o755); err != nil {
		return err
	}
	r.report.CreateFlat, err = measureThroughput(r.ctx, "create in one directory", operationWorkerCount, count,
		func(worker, index int) error {
			return bench.CreateFile(r.formatPath(worker, "flat/%d.pdf", index), []byte("x"))
		})
	if err == nil {
		r.report.ListLong, err = r.timeProgram(count, nil, "ls", "-l", r.formatPath(1, "flat"))
	}
	return err
}

func (r *operationsRun) measureTree(count int) (err error) {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for index := range count {
		name := fmt.Sprintf("tree/%d/%d.pdf", index/filesPerDirectory, index)
		headerErr := writer.WriteHeader(&tar.Header{
			Name: name, Mode: 0o644, Size: archivedFileSize, ModTime: time.Now().Add(-time.Hour),
		})
		_, writeErr := writer.Write(simdata.NewDocument(simdata.Header{Sequence: uint64(index)}, archivedFileSize))
		err = errors.Join(err, headerErr, writeErr)
	}
	if err = errors.Join(err, writer.Close()); err == nil {
		r.report.Extract, err = r.timeProgram(count, &archive, "tar", "xvf", "-", "-C", r.roots[0])
	}
	if err == nil {
		r.report.Find, err = r.timeProgram(count, nil, "find", r.formatPath(1, "tree"), "-type", "f")
	}
	if err == nil {
		r.report.DiskUsage, err = r.timeProgram(count, nil, "du", "-a", r.formatPath(3, "tree"))
	}
	if err == nil {
		r.report.Remove, err = r.timeProgram(count, nil, "rm", "-rv", r.formatPath(2, "tree"))
	}
	return err
}

func (r *operationsRun) measureAppends(count int) (err error) {
	const script = `for index in $(seq "$1"); do echo "$index.pdf" >> "$2"; done; cat "$2"`
	r.report.Append, err = r.timeProgram(count, nil, "sh", "-ec", script, "sh", strconv.Itoa(count),
		r.formatPath(0, "log"))
	return err
}

func (r *operationsRun) measureRenames(count int) (err error) {
	r.report.Mkdir, err = measureThroughput(r.ctx, "mkdir", operationWorkerCount, count, func(worker, index int) error {
		return os.Mkdir(r.formatPath(worker, "%d", index), 0o755)
	})
	if err != nil {
		return err
	}
	r.report.RenameAcross, err = measureThroughput(r.ctx, "rename across directories", operationWorkerCount, count,
		func(worker, index int) error {
			return bench.RenameFile(r.formatPath(worker, "flat/%d.pdf", index), r.formatPath(worker, "%d/moved.pdf", index))
		})
	if err != nil {
		return err
	}
	return bench.RunParallel(r.ctx, "check", operationWorkerCount, count, func(_, index int) error {
		_, err := bench.GetFileSize(r.formatPath(index, "%d/moved.pdf", index))
		return err
	})
}

// measureLockHandover makes one worker per mount take and release the same lock.
func (r *operationsRun) measureLockHandover(count int) (err error) {
	if err := bench.CreateFile(r.formatPath(0, "lock"), nil); err != nil {
		return err
	}
	r.report.LockHandover, err = measureThroughput(r.ctx, "lock handover", len(r.roots), count, func(worker, _ int) error {
		return bench.WithFile(r.formatPath(worker, "lock"), os.O_RDONLY, bench.File.Lock)
	})
	return err
}
