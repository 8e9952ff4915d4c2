package s3client

import (
	"context"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// PutSlowly is PutObject, but sends the second half of body only after betweenHalves has returned.
func (c *Client) PutSlowly(
	ctx context.Context, key string, body []byte, betweenHalves func(),
) (versionID string, err error) {
	barrier, finished := barrierReader{make(chan struct{}), make(chan struct{})}, make(chan struct{})
	go func() {
		defer close(finished)
		versionID, err = c.PutObject(ctx, key, body, func(options *s3.Options) {
			next := options.HTTPClient
			options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
				request.Body = io.NopCloser(io.MultiReader(io.LimitReader(request.Body, int64(len(body)/2)), barrier, request.Body))
				return next.Do(request)
			})
		})
	}()
	select {
	case <-barrier.reached:
		betweenHalves()
	case <-finished:
	}
	close(barrier.released)
	<-finished
	return versionID, err
}

// barrierReader is an empty reader whose only Read blocks until released is closed.
type barrierReader struct{ reached, released chan struct{} }

func (r barrierReader) Read([]byte) (int, error) {
	close(r.reached)
	<-r.released
	return 0, io.EOF
}
