package bucket

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledReadIsAnsweredBySecondAttempt(t *testing.T) {
	var requestCount atomic.Int32
	client, _ := openMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			<-request.Context().Done()
			return
		}
		_, _ = io.WriteString(writer, "body")
	})
	request := client.newRequest(getObjectRange, "a")
	request.expectedBytes = 4
	response, err := client.store.sendHedged(t.Context(), request, time.Hour)
	require.NoError(t, err)
	require.Equal(t, "body", string(response.body))
}

func TestListingThatTheStoreHasLostIsAnsweredByALaterAttempt(t *testing.T) {
	t.Parallel()
	const lostCount = 3 // the first attempt, the slow one, and the first one beside that
	var requestCount atomic.Int32
	client, _ := openMockClient(t, func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= lostCount {
			<-request.Context().Done()
			return
		}
		_, _ = io.WriteString(writer, "<ListBucketResult></ListBucketResult>")
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := client.store.send(ctx, client.newRequest(listObjects, ""))
	require.NoError(t, err)
}
