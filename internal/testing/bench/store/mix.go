package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const (
	mixWorkerCount = 4096
	zipfExponent   = 1.1
	// rankStride is a prime that scatters the popular documents over the directories.
	rankStride   = 2_654_435_761
	eventTimeout = time.Minute
)

// mixKinds has the requests per second that services and gateways send to the store at the user's peak.
var mixKinds = [...]struct {
	name string
	rate float64
	send func(*mix, context.Context, mixRequest) error
}{
	{"put_new", 12_600, (*mix).putNewKey},
	{"put_existing", 5_400, (*mix).putExistingKey},
	{"get", 6_000, (*mix).getDocument},
	{"head", 10_000, (*mix).headDocument},
	{"list_versions", 2_300, (*mix).listVersions},
}

// MixReport holds the figures of RunMix.
type MixReport struct {
	RequestsPerSecond float64 `json:"requests_per_second"`
	// StoreCoresAtPeak is the CPU time of all store nodes for the requests of one second at a load of 1.
	StoreCoresAtPeak float64                  `json:"store_cores_at_peak"`
	Latencies        map[string]bench.Latency `json:"latencies"`
	PeakResidentMiB  uint64                   `json:"peak_resident_mib"`
}

type mixRequest struct {
	kind, sequence, documentIndex int
	offset                        time.Duration
}

type mix struct {
	client               *bucket.Client
	layer                simdata.Layer
	writer               uint64
	putCount, eventCount atomic.Int64
}

// RunMix sends the requests of the claims workload at the multiple load of its peak, in an open loop, and
// consumes their events. It fails at the first wrong answer. The cluster needs a base layer, and no running gateway.
func RunMix(ctx context.Context, info *devcluster.Info, load float64, duration time.Duration) (*MixReport, error) {
	if info.BaseLayer.Count < 2 {
		return nil, fmt.Errorf("--seed-objects is %d, expected at least 2 with --mix-load", info.BaseLayer.Count)
	}
	client, err := bucket.Open(ctx, bucket.Config{
		Endpoint: info.S3Endpoint, Region: info.Region, Bucket: info.Bucket, QueueURL: info.QueueURL,
		Credentials: credentials.NewStaticCredentialsProvider(info.AccessKey, info.SecretKey, ""),
	})
	if err != nil {
		return nil, err
	}
	defer client.Close()
	m := &mix{client: client, layer: info.BaseLayer, writer: rand.Uint64()}
	var consumer sync.WaitGroup
	defer consumer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	consumer.Go(func() { _ = client.ConsumeFeed(ctx, m.countEvents) }) // checkEventCount reports its failure.

	requests := m.drawRequests(load, duration)
	var latencies [len(mixKinds)]bench.Histogram
	meter, start := bench.StartUsageMeter(info), time.Now()
	err = bench.RunParallel(ctx, "mix", mixWorkerCount, len(requests), func(_, index int) error {
		request := requests[index]
		time.Sleep(request.offset - time.Since(start))
		defer func() { latencies[request.kind].Record(time.Since(start) - request.offset) }()
		return mixKinds[request.kind].send(m, ctx, request)
	})
	if err != nil {
		return nil, err
	}
	seconds := time.Since(start).Seconds()
	err = bench.WaitUntil(ctx, time.Now().Add(eventTimeout), m.checkEventCount)
	usage := meter.ReadUsage()
	report := &MixReport{
		RequestsPerSecond: bench.ComputeRatio(len(requests), seconds),
		StoreCoresAtPeak:  bench.ComputeRatio(usage.CPUSeconds["store"], load*duration.Seconds()),
		Latencies:         map[string]bench.Latency{},
		PeakResidentMiB:   usage.PeakResidentMiB["store"],
	}
	for index, kind := range mixKinds {
		report.Latencies[kind.name] = latencies[index].Summarize()
	}
	return report, err
}

func (m *mix) drawRequests(load float64, duration time.Duration) (requests []mixRequest) {
	random := rand.New(rand.NewPCG(m.writer, 0))
	ranks := rand.NewZipf(random, zipfExponent, 1, uint64(m.layer.Count-1))
	totalRate := 0.0
	for _, kind := range mixKinds {
		totalRate += kind.rate
	}
	for seconds := 0.0; seconds < duration.Seconds(); seconds += random.ExpFloat64() / (load * totalRate) {
		request := mixRequest{sequence: len(requests), offset: time.Duration(seconds * float64(time.Second))}
		remainder := random.Float64() * totalRate
		for ; request.kind < len(mixKinds)-1 && remainder >= mixKinds[request.kind].rate; request.kind++ {
			remainder -= mixKinds[request.kind].rate
		}
		request.documentIndex = int(ranks.Uint64() * rankStride % uint64(m.layer.Count))
		requests = append(requests, request)
	}
	return requests
}

func (m *mix) countEvents(_ context.Context, events []bucket.Event) []error {
	m.eventCount.Add(int64(len(events)))
	return make([]error, len(events))
}

func (m *mix) checkEventCount() error {
	eventCount, putCount := m.eventCount.Load(), m.putCount.Load()
	if eventCount < putCount {
		return fmt.Errorf("received %d events for %d PUTs", eventCount, putCount)
	}
	return nil
}

func (m *mix) putDocument(ctx context.Context, key string, request mixRequest) error {
	header := simdata.Header{Writer: m.writer, Sequence: uint64(request.documentIndex)}
	body := simdata.NewDocument(header, simdata.DrawSize(rand.Uint64(), m.layer.SizeDivisor))
	m.putCount.Add(1)
	_, err := m.client.Put(ctx, key, nil, bucket.Condition{Unconditional: true}, body)
	return err
}

// putNewKey puts a tenth of the keys into one flat directory, and the others next to their documents.
func (m *mix) putNewKey(ctx context.Context, request mixRequest) error {
	directory := "intake/"
	if request.sequence%10 != 0 {
		key := m.layer.GetKey(request.documentIndex)
		directory = key[:strings.LastIndexByte(key, '/')+1]
	}
	return m.putDocument(ctx, fmt.Sprintf("%sn%x-%d.pdf", directory, uint32(m.writer), request.sequence), request)
}

func (m *mix) putExistingKey(ctx context.Context, request mixRequest) error {
	return m.putDocument(ctx, m.layer.GetKey(request.documentIndex), request)
}

func (m *mix) getDocument(ctx context.Context, request mixRequest) error {
	_, body, err := m.client.Get(ctx, m.layer.GetKey(request.documentIndex), "")
	if err != nil {
		return err
	}
	return verifyDocument(body, request.documentIndex)
}

func (m *mix) headDocument(ctx context.Context, request mixRequest) error {
	object, err := m.client.Head(ctx, m.layer.GetKey(request.documentIndex), "")
	if err == nil && object.Size < simdata.HeaderSize {
		return fmt.Errorf("%s has %d bytes, expected at least %d", object.Key, object.Size, simdata.HeaderSize)
	}
	return err
}

func (m *mix) listVersions(ctx context.Context, request mixRequest) error {
	key := m.layer.GetKey(request.documentIndex)
	page, err := m.client.ListVersions(ctx, bucket.VersionsRequest{Prefix: key, Limit: 4})
	if err == nil && (len(page.Versions) == 0 || page.Versions[0].Key != key) {
		return errors.New("the version listing lacks " + key)
	}
	return err
}
