// Package nfsload measures an NFSv4.1 server with the requests that Linux sends, but without a kernel and its caches.
package nfsload

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"strconv"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/nfsclient"
)

const (
	smallFileBytes = 16 << 10
	blockBytes     = 1 << 20
	// blockCount is the length of the large file.
	blockCount = 32
	// indexStride is a prime, with which a worker visits all files in an order unlike that of their names.
	indexStride = 7919
)

// Config has the size of a run.
type Config struct {
	ClientCount, WorkerCount, FileCount int
	// Duration is that of each phase after the creation of the files.
	Duration time.Duration
}

// Phase has the figures of one kind of operation.
type Phase struct {
	PerSecond float64       `json:"per_second"`
	Latency   bench.Latency `json:"latency"`
	// ServerMicroseconds and ClientMicroseconds are CPU time for each operation. All gateways count as the server.
	ServerMicroseconds float64 `json:"server_cpu_us"`
	ClientMicroseconds float64 `json:"client_cpu_us"`
}

// Report has each phase by its name.
type Report map[string]Phase

// worker has one request in progress.
type worker struct {
	client    *nfsclient.Client
	directory []byte
	owner     nfsv4.StateOwner4
	largeFile *nfsclient.File
}

type run struct {
	Config
	info    *devcluster.Info
	workers []*worker
	// content is random. Each small file and each block is a part of it that starts at its index.
	content []byte
	report  Report
}

// Run spreads its clients over info.NFSAddresses, and fails at the first wrong answer.
func Run(ctx context.Context, info *devcluster.Info, config Config) (Report, error) {
	if len(info.NFSAddresses) == 0 {
		return nil, fmt.Errorf("the cluster has no nfs_addresses: start it with --nfs")
	}
	if min(config.ClientCount, config.FileCount) < 1 || config.WorkerCount < config.ClientCount || config.Duration < 1 {
		return nil, fmt.Errorf("--clients %d, --files %d and --duration %s must be positive, and --workers %d at "+
			"least --clients", config.ClientCount, config.FileCount, config.Duration, config.WorkerCount)
	}
	r := &run{Config: config, info: info, content: make([]byte, blockBytes+config.FileCount+blockCount),
		report: Report{}}
	_, _ = rand.Read(r.content) // never fails
	var clients []*nfsclient.Client
	for index := range config.ClientCount {
		client, err := nfsclient.Connect(ctx, info.NFSAddresses[index%len(info.NFSAddresses)])
		if err != nil {
			return nil, err
		}
		defer client.Close()
		clients = append(clients, client)
	}
	directory, err := createDirectory(ctx, clients[0])
	if err != nil {
		return nil, err
	}
	for index := range config.WorkerCount {
		client := clients[index%len(clients)]
		owner := nfsv4.StateOwner4{Clientid: client.ID, Owner: []byte(strconv.Itoa(index))}
		r.workers = append(r.workers, &worker{client: client, directory: directory, owner: owner})
	}
	return r.report, r.runPhases(ctx)
}

func createDirectory(ctx context.Context, client *nfsclient.Client) ([]byte, error) {
	arguments := nfsv4.Create4args{Objtype: &nfsv4.Createtype4_NF4DIR{}, Objname: "bench-nfs-" + rand.Text()}
	_, err := client.Call(ctx, nfsclient.PutHandle(nil), &nfsv4.NfsArgop4_OP_CREATE{Opcreate: arguments})
	if err != nil {
		return nil, fmt.Errorf("create directory %s: %w", arguments.Objname, err)
	}
	return client.LookupPath(ctx, nil, arguments.Objname)
}

func (r *run) runPhases(ctx context.Context) error {
	err := r.measurePhase(ctx, "create", r.FileCount, r.createSmallFile)
	if err == nil {
		err = r.measurePhase(ctx, "stat", 0, r.statSmallFile)
	}
	if err == nil {
		err = r.measurePhase(ctx, "open_read_close", 0, r.readSmallFile)
	}
	if err == nil {
		err = r.prepareLargeFile(ctx)
	}
	if err == nil {
		err = r.measurePhase(ctx, "read_mib", 0, r.readBlock)
	}
	for _, w := range r.workers {
		if err == nil {
			err = w.largeFile.Close(ctx)
		}
	}
	return err
}

// measurePhase calls operate with each index below count or, if that is 0, with rising indexes for r.Duration.
func (r *run) measurePhase(
	ctx context.Context, name string, count int, operate func(context.Context, *worker, int) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	var latencies bench.Histogram
	meter, start := bench.StartUsageMeter(r.info), time.Now()
	for first, w := range r.workers {
		group.Go(func() error {
			for index := first; index < count || count == 0 && time.Since(start) < r.Duration; index += len(r.workers) {
				operationStart := time.Now()
				err := operate(ctx, w, index)
				if err != nil {
					return fmt.Errorf("%s with index %d: %w", name, index, err)
				}
				latencies.Record(time.Since(operationStart))
			}
			return nil
		})
	}
	err := group.Wait()
	elapsed, cpuSeconds, latency := time.Since(start), meter.ReadUsage().CPUSeconds, latencies.Summarize()
	r.report[name] = Phase{
		PerSecond: bench.ComputeRatio(latency.Count, elapsed.Seconds()), Latency: latency,
		ServerMicroseconds: bench.ComputeRatio(1e6*cpuSeconds["gateway"], latency.Count),
		ClientMicroseconds: bench.ComputeRatio(1e6*cpuSeconds["generator"], latency.Count),
	}
	return err
}

func (w *worker) openFile(ctx context.Context, name string, creates bool) (*nfsclient.File, error) {
	arguments := nfsv4.Open4args{
		ShareAccess: nfsv4.OPEN4_SHARE_ACCESS_READ | nfsv4.OPEN4_SHARE_ACCESS_WANT_NO_DELEG, Owner: w.owner,
		Claim: &nfsv4.OpenClaim4_CLAIM_NULL{File: name},
	}
	if creates {
		arguments.ShareAccess = nfsv4.OPEN4_SHARE_ACCESS_WRITE | nfsv4.OPEN4_SHARE_ACCESS_WANT_NO_DELEG
		arguments.Openhow = &nfsv4.Openflag4_OPEN4_CREATE{How: &nfsv4.Createhow4_GUARDED4{}}
	}
	return w.client.OpenFile(ctx, w.directory, arguments)
}

func (r *run) createSmallFile(ctx context.Context, w *worker, index int) error {
	file, err := w.openFile(ctx, strconv.Itoa(index), true)
	if err == nil {
		err = file.WriteBytes(ctx, r.content[index:][:smallFileBytes], 0)
	}
	if err != nil {
		return err
	}
	return file.Close(ctx)
}

func (r *run) statSmallFile(ctx context.Context, w *worker, index int) error {
	lookup := nfsv4.Lookup4args{Objname: strconv.Itoa(index * indexStride % r.FileCount)}
	// The size follows the type and the change attribute.
	const sizeOffset = 4 + 8
	requested := []uint32{
		1<<nfsv4.FATTR4_TYPE | 1<<nfsv4.FATTR4_CHANGE | 1<<nfsv4.FATTR4_SIZE | 1<<nfsv4.FATTR4_FSID |
			1<<nfsv4.FATTR4_FILEID,
		(1<<nfsv4.FATTR4_MODE | 1<<nfsv4.FATTR4_NUMLINKS | 1<<nfsv4.FATTR4_OWNER | 1<<nfsv4.FATTR4_OWNER_GROUP |
			1<<nfsv4.FATTR4_RAWDEV | 1<<nfsv4.FATTR4_SPACE_USED | 1<<nfsv4.FATTR4_TIME_ACCESS |
			1<<nfsv4.FATTR4_TIME_METADATA | 1<<nfsv4.FATTR4_TIME_MODIFY) >> 32,
	}
	results, err := w.client.Call(ctx, nfsclient.PutHandle(w.directory), &nfsv4.NfsArgop4_OP_LOOKUP{Oplookup: lookup},
		&nfsv4.NfsArgop4_OP_GETFH{}, &nfsv4.NfsArgop4_OP_GETATTR{Opgetattr: nfsv4.Getattr4args{AttrRequest: requested}})
	if err != nil {
		return err
	}
	result := results[3].(*nfsv4.NfsResop4_OP_GETATTR).Opgetattr.(*nfsv4.Getattr4res_NFS4_OK)
	values := result.Resok4.ObjAttributes.AttrVals
	if len(values) < sizeOffset+8 || binary.BigEndian.Uint64(values[sizeOffset:]) != smallFileBytes {
		return fmt.Errorf("the attributes %x of file %s lack the size %d", values, lookup.Objname, smallFileBytes)
	}
	return nil
}

func (r *run) readSmallFile(ctx context.Context, w *worker, index int) error {
	index = index * indexStride % r.FileCount
	file, err := w.openFile(ctx, strconv.Itoa(index), false)
	if err == nil {
		err = checkBytes(ctx, file, 0, r.content[index:][:smallFileBytes])
	}
	if err != nil {
		return err
	}
	return file.Close(ctx)
}

func (r *run) prepareLargeFile(ctx context.Context) error {
	const name = "large"
	file, err := r.workers[0].openFile(ctx, name, true)
	for index := 0; index < blockCount && err == nil; index++ {
		err = file.WriteBytes(ctx, r.content[index:][:blockBytes], uint64(index)*blockBytes)
	}
	if err == nil {
		err = file.Close(ctx)
	}
	for _, w := range r.workers {
		if err == nil {
			w.largeFile, err = w.openFile(ctx, name, false)
		}
	}
	return err
}

// readBlock makes each worker read the file in order, from a block of its own.
func (r *run) readBlock(ctx context.Context, w *worker, index int) error {
	index = (index%len(r.workers) + index/len(r.workers)) % blockCount
	return checkBytes(ctx, w.largeFile, uint64(index)*blockBytes, r.content[index:][:blockBytes])
}

func checkBytes(ctx context.Context, file *nfsclient.File, offset uint64, expected []byte) error {
	var isEqual bool
	err := file.VisitBytes(ctx, offset, uint32(len(expected)), func(actual []byte) {
		isEqual = bytes.Equal(actual, expected)
	})
	if err == nil && !isEqual {
		err = fmt.Errorf("the bytes at offset %d differ from the %d written there", offset, len(expected))
	}
	return err
}
