package workload

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/verify/history"
	"duplexfs.dev/duplexfs/internal/testing/verify/payload"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

const (
	objectRequestTimeout = 10 * time.Second
	slowPutDelay         = 1500 * time.Millisecond
)

// target is the subject of an operation.
type target struct {
	document, path string
	recordIndex    int
	// size fixes the size of a write. With 0 it is random.
	size int
	// temporaryDirectory holds the temporary file of a replacement. The default is the directory of path.
	temporaryDirectory string
	variant            raceVariant
}

func newTarget(path string) target { return target{document: path, path: path} }

// documentClient is implemented by the clients of both sides.
type documentClient interface {
	readDocument(target) *history.Operation
	writeDocument(target target, method history.Method, beforeSave func()) *history.Operation
	deleteDocument(target) *history.Operation
}

// client is the state of a client of either side. One goroutine uses it at a time.
type client struct {
	name          string
	side          history.Side
	recorder      *history.Recorder
	random        *rand.Rand
	hasOldHandles bool
	openCall      time.Duration
}

func (c *client) startOperation(kind history.Kind, target target) *history.Operation {
	return &history.Operation{
		Client: c.name, Side: c.side, Kind: kind, Call: c.recorder.Now(), HasOldHandles: c.hasOldHandles,
		OpenCall: c.openCall,
		Document: target.document, Path: target.path, RecordIndex: target.recordIndex,
	}
}

func (c *client) startWrite(target target, method history.Method) (*history.Operation, []byte) {
	id, size := c.recorder.AllocateWriteID(), target.size
	if size == 0 && c.side == history.File {
		size = target.variant.fileSize
	}
	if size == 0 {
		size = c.drawSize()
	}
	data := payload.Generate(id, size)
	operation := c.startOperation(history.Write, target)
	operation.Method, operation.Value, operation.Size = method, id, size
	return operation, data
}

// drawSize returns from 12 bytes to 6 MiB, with a mean near 25 KB.
func (c *client) drawSize() int {
	minimum, maximum := float64(payload.MinimumSize), float64(8<<10)
	switch permille := c.random.IntN(1000); {
	case permille < 2:
		minimum, maximum = 4<<20, 6<<20
	case permille < 25:
		minimum, maximum = 128<<10, 1280<<10
	case permille < 130:
		minimum, maximum = 8<<10, 128<<10
	}
	return int(minimum * math.Pow(maximum/minimum, c.random.Float64()))
}

func (c *client) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(c.random.Int64N(int64(limit) + 1)))
}

// delaySave widens the interval in which a write can race or be interrupted.
func (c *client) delaySave() { c.sleepUpTo(20 * time.Millisecond) }

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func setReadResult(read *history.Operation, data []byte) {
	read.Content = payload.Decode(data)
	if len(data) == 0 {
		read.Value = history.Empty
	} else if len(read.Content.Writes) == 1 {
		read.Value = read.Content.Writes[0]
	}
}

// objectClient is one program that uses the bucket directly. Each method records one operation.
type objectClient struct {
	client
	bucket *s3client.Client
}

func (c *objectClient) executeRequest(
	operation *history.Operation, request func(context.Context) (versionID string, err error),
) *history.Operation {
	ctx, cancel := context.WithTimeout(context.Background(), objectRequestTimeout)
	defer cancel()
	var err error
	operation.VersionID, err = request(ctx)
	c.recorder.RecordOperation(operation, err)
	if err != nil {
		time.Sleep(errorBackoff)
	}
	return operation
}

func (c *objectClient) readDocument(target target) *history.Operation {
	operation := c.startOperation(history.Read, target)
	return c.executeRequest(operation, func(ctx context.Context) (string, error) {
		data, err := c.bucket.GetObject(ctx, target.path, "")
		if errors.Is(err, s3client.ErrNotFound) {
			operation.Value = history.Absent
			return "", nil
		}
		setReadResult(operation, data)
		return "", err
	})
}

func (c *objectClient) writeDocument(target target, method history.Method, beforeSave func()) *history.Operation {
	var metadata map[string]string
	if method == history.Put && target.variant.keepsMetadata {
		ctx, cancel := context.WithTimeout(context.Background(), objectRequestTimeout)
		defer cancel()
		metadata, _ = c.bucket.GetMetadata(ctx, target.path) // An absent key has none.
	}
	if method == history.Put {
		beforeSave()
	}
	operation, data := c.startWrite(target, method)
	operation.KeepsMetadata = len(metadata) > 0
	return c.executeRequest(operation, func(ctx context.Context) (string, error) {
		switch method {
		case history.Put:
			return c.bucket.PutWithMetadata(ctx, target.path, data, metadata)
		case history.SlowPut:
			return c.bucket.PutSlowly(ctx, target.path, data, func() {
				beforeSave()
				c.sleepUpTo(slowPutDelay)
			})
		default:
			return c.bucket.PutMultipart(ctx, target.path, data, beforeSave)
		}
	})
}

func (c *objectClient) deleteDocument(target target) *history.Operation {
	return c.executeRequest(c.startOperation(history.Delete, target), func(ctx context.Context) (string, error) {
		return c.bucket.DeleteObject(ctx, target.path)
	})
}
