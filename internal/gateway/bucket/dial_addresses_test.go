package bucket

import (
	"context"
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionsSpreadOverTheReachableAddressesOfAHost(t *testing.T) {
	first, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer first.Close()
	_, port, _ := net.SplitHostPort(first.Addr().String())
	second, err := net.Listen("tcp", "127.0.0.2:"+port)
	require.NoError(t, err)
	lookupAddresses := func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")}, nil
	}
	countAddresses := func() int {
		addresses := map[string]bool{}
		for range 64 {
			stream, err := dialAnyAddress(t.Context(), first.Addr().String(), lookupAddresses)
			require.NoError(t, err)
			addresses[stream.RemoteAddr().String()] = true
			stream.Close()
		}
		return len(addresses)
	}
	require.Equal(t, 2, countAddresses())
	second.Close()
	require.Equal(t, 1, countAddresses())
}
