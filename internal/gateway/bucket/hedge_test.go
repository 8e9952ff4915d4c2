package bucket

import (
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
	request.destination = make([]byte, 4)
	_, err := client.store.sendHedged(t.Context(), request, time.Hour)
	require.NoError(t, err)
	require.Equal(t, "body", string(request.destination))
}
