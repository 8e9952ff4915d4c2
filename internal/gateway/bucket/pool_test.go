package bucket

import (
	"net"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"
)

func TestPoolRetainsNoConnectionThatHasLeftIt(t *testing.T) {
	var pool connectionPool
	var references []weak.Pointer[connection]
	for range 100 {
		stream, _ := net.Pipe()
		pool.idle = append(pool.idle, &connection{
			Conn: stream, isReusable: true, idleSince: time.Now().Add(-2 * maxIdleTime),
		})
		references = append(references, weak.Make(pool.idle[len(pool.idle)-1]))
	}
	for range 50 { // Each release evicts the oldest connection.
		pool.release(pool.popIdle())
	}
	pool.closeIdle()
	runtime.GC()
	for index, reference := range references {
		require.Nil(t, reference.Value(), "connection %d", index)
	}
	runtime.KeepAlive(&pool)
}
