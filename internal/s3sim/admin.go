package s3sim

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/wire"
	"duplexfs.dev/duplexfs/internal/s3sim/backend"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/http1"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

const broadcastTimeout = 5 * time.Second

var (
	announceMethod   = rpc.NewMethod[revisionRequest, wire.Empty](200, "store.announce_revision")
	statisticsMethod = rpc.NewMethod[wire.Empty, nodeStatistics](201, "store.get_statistics")
)

func (s *Server) registerAdminHandlers() {
	rpc.Handle(s.node.Mux(), announceMethod, pki.RoleNode,
		func(ctx context.Context, _ *rpc.Conn, request *revisionRequest) (*wire.Empty, error) {
			return nil, s.s3.Catalog.WaitForRevision(ctx, request.Revision)
		})
	rpc.Handle(s.node.Mux(), statisticsMethod, pki.RoleNode,
		func(context.Context, *rpc.Conn, *wire.Empty) (*nodeStatistics, error) {
			statistics := s.s3.Injector.GetStatistics()
			return &nodeStatistics{statistics.Requests, statistics.HeldRequests}, nil
		})
}

// callAllNodes returns the responses of the nodes that answer within broadcastTimeout.
func callAllNodes[Request, Response any](
	ctx context.Context, router *membership.Router, method rpc.Method[Request, Response], request *Request,
) (responses []*Response) {
	ctx, cancel := context.WithTimeout(ctx, broadcastTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range router.Topology().ListNodes() {
		calls.Go(func() {
			if response, err := membership.CallNode(ctx, router, node, method, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				responses = append(responses, response)
			}
		})
	}
	calls.Wait()
	return responses
}

func (s *Server) announceRevision(ctx context.Context, revision uint64) {
	callAllNodes(ctx, s.node.Router(), announceMethod, &revisionRequest{revision})
}

func (s *Server) serveAdmin(ctx context.Context, response *http1.Response, request *http1.Request) {
	result, err := s.runAdminRequest(ctx, request)
	var body []byte
	if err == nil {
		body, err = json.Marshal(result)
	}
	if err != nil {
		failure := s3error.Convert(err)
		response.SendError(failure.Code.GetHTTPStatus(), failure.Message)
		return
	}
	response.SendDocument(http.StatusOK, "application/json", append(body, '\n'))
}

func (s *Server) runAdminRequest(ctx context.Context, request *http1.Request) (any, error) {
	accessKey, body, err := s.s3.Verifier.ReadVerifiedBody(request, string(control.S3))
	if err != nil {
		return nil, err
	}
	if accessKey != s.config.Root.AccessKey {
		return nil, s3error.AccessDenied.Errorf("The admin API needs the root credentials.")
	}
	switch request.Method + " " + request.Path {
	case "GET " + control.ReadyPath:
		if err := s.node.CheckReady(ctx); err != nil {
			return nil, err
		}
		return s.s3.Catalog.GetBucket(ctx, s.config.Bucket)
	case "GET " + control.StatisticsPath:
		return s.collectStatistics(ctx)
	case "GET " + control.FaultsPath:
		return s.getFaults(), nil
	case "DELETE " + control.FaultsPath:
		return s.replaceFaults(ctx, nil)
	case "PUT " + control.FaultsPath:
		faults, err := parseFaults(body)
		if err != nil {
			return nil, s3error.InvalidArgument.Errorf("The faults are not valid: %v.", err)
		}
		return s.replaceFaults(ctx, faults)
	}
	return nil, s3error.NotImplemented.Errorf("The admin API has no %s %q.", request.Method, request.Path)
}

func parseFaults(body []byte) (*control.Faults, error) {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	faults := &control.Faults{}
	if err := decoder.Decode(faults); err != nil {
		return nil, err
	}
	return faults, faults.Validate()
}

func (s *Server) replaceFaults(ctx context.Context, faults *control.Faults) (*control.Faults, error) {
	err := s.s3.Catalog.Update(ctx, func(settings *backend.Settings) error {
		settings.Faults = faults
		return nil
	})
	return s.getFaults(), err
}

func (s *Server) collectStatistics(ctx context.Context) (total control.Statistics, err error) {
	for _, statistics := range callAllNodes(ctx, s.node.Router(), statisticsMethod, &wire.Empty{}) {
		total.HeldRequests += statistics.HeldRequests
		for accessKey, counts := range statistics.Requests {
			for operation, count := range counts {
				total.AddRequests(accessKey, operation, count)
			}
		}
	}
	total.QueuedEvents, err = s.sqs.Feed.CountEvents(ctx)
	return total, err
}
