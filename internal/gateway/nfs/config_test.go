package nfs

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/rpc"
)

func TestFirstExportWithTheAddressApplies(t *testing.T) {
	exports, err := parseExports([]string{"10.1.2.3 fd00::/8 prefix=/a/b/ read-only any-port", "10.1.0.0/16"})
	require.NoError(t, err)
	selected, err := selectExport(exports, netip.MustParseAddrPort("[fd00::1]:5000"))
	require.NoError(t, err)
	require.Equal(t, &export{networks: exports[0].networks, prefix: "a/b/", isReadOnly: true, acceptsAnyPort: true},
		selected)
	selected, err = selectExport(exports, netip.MustParseAddrPort("10.1.2.4:1023"))
	require.NoError(t, err)
	require.Equal(t, &export{networks: exports[1].networks}, selected)
	_, err = selectExport(exports, netip.MustParseAddrPort("10.1.2.4:1024"))
	require.ErrorContains(t, err, "source port 1024 is not privileged")
	_, err = selectExport(exports, netip.MustParseAddrPort("10.2.0.1:700"))
	require.ErrorContains(t, err, "no --nfs-export lists address 10.2.0.1")
}

func TestInvalidExportNamesItsCause(t *testing.T) {
	for description, expected := range map[string]string{
		"":                           "names no client address",
		"read-only":                  "names no client address",
		"10.0.0.0/8 readonly":        `"readonly" is not an address`,
		"10.0.0.5/8":                 "write 10.0.0.0/8 or 10.0.0.5",
		"10.0.0.1 prefix=a/../b":     `".." component`,
		"10.0.0.1\n10.0.0.2":         "has several lines",
		"10.0.0.1 read-only ::1":     "::1 follows an option",
		"10.0.0.1 prefix=":           "has an empty",
		"10.0.0.1 prefix=a prefix=b": "repeats the prefix",
	} {
		require.ErrorContains(t, (&Config{Exports: []string{description}}).Validate(), expected)
	}
}

func TestServerIsOffWithoutAnExport(t *testing.T) {
	server, err := NewServer(Config{ListenAddress: "127.0.0.1:0"}, Gateway{Mux: rpc.NewMux()})
	require.NoError(t, err)
	require.Nil(t, server)
}
