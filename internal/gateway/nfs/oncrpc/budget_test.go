package oncrpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/buildbarn/go-xdr/pkg/protocols/rpcv2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBudgetBoundsTheCallsOfAllConnections(t *testing.T) {
	const (
		connectionCount, largeCount                   = 20, 4
		procedureSmall, procedureWrite, procedureRead = 0, 1, 2
	)
	for _, procedure := range []uint32{procedureWrite, procedureRead} {
		synctest.Test(t, func(t *testing.T) {
			var runningCount atomic.Int32
			released := make(chan struct{})
			program := &Program{Budget: NewBudget(2 * largeCount * (MaxRecordBytes + callOverheadBytes))}
			program.Serve = func(call *Call, _ *Buffer) rpcv2.AcceptStat {
				if call.Procedure == procedureRead {
					call.ReserveReply(1 << 20)
				}
				if call.Procedure != procedureSmall {
					runningCount.Add(1)
					<-released
				}
				return rpcv2.SUCCESS
			}
			sendCall := func(procedure uint32, byteCount int) {
				serverEnd, clientEnd := net.Pipe()
				defer clientEnd.Close()
				client := NewConn(clientEnd)
				go func() { _ = NewConn(serverEnd).Serve(program) }()
				go func() { _ = client.Serve(&Program{}) }()
				arguments := bytes.NewReader(make([]byte, byteCount))
				err := client.Call(context.Background(), rpcv2.CallBody{Proc: procedure}, arguments, noResults{})
				assert.NoError(t, err)
			}
			var calls sync.WaitGroup
			for range connectionCount {
				calls.Go(func() { sendCall(procedure, map[uint32]int{procedureWrite: 1 << 20}[procedure]) })
			}
			synctest.Wait()
			require.EqualValues(t, largeCount, runningCount.Load())
			sendCall(procedureSmall, 100)
			close(released)
			calls.Wait()
			require.EqualValues(t, connectionCount, runningCount.Load())
		})
	}
}

type noResults struct{}

func (noResults) ReadFrom(io.Reader) (int64, error) { return 0, nil }
