package nfs

import (
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/nfs/oncrpc"
)

func TestHostIsNotSilentWhileItsCallAwaitsTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeRecordMark = "\x80\x10\x00\x00"
		program := &oncrpc.Program{Budget: oncrpc.NewBudget(3 * oncrpc.MaxRecordBytes)}
		var hosts []*client
		for range 2 { // The first takes the budget, and never finishes its record.
			serverEnd, clientEnd := net.Pipe()
			defer clientEnd.Close()
			conn := &connection{Conn: oncrpc.NewConn(serverEnd)}
			go func() { _ = conn.Serve(program) }()
			_, err := clientEnd.Write([]byte(largeRecordMark))
			require.NoError(t, err)
			synctest.Wait()
			hosts = append(hosts, &client{server: &Server{}, presence: presence{conn: conn}})
		}
		for _, host := range hosts {
			host.countSilence()
		}
		require.Equal(t, presenceTick, hosts[0].presence.silence)
		require.Zero(t, hosts[1].presence.silence)
	})
}

func TestRefusalDoesNotHideTheTimeoutOfATakeover(t *testing.T) {
	require.True(t, isTimeout(preferTimeout(errIO, errHostSilent)))
	require.True(t, isTimeout(preferTimeout(errHostSilent, errIO)))
}
