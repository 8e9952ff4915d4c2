package mountserver

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/load"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/pki"
)

func TestLookupsOfGatewaysDoNotCountAsThoseOfAHost(t *testing.T) {
	server := &Server{Config: Config{Load: &load.Meter{}}}
	request := &protocol.LookupRequest{Location: model.Location{Directory: model.RootDirectory, Name: "claims"}}
	server.recordLoad(pki.Identity{Name: "gateway", Role: pki.RoleNode}, request)
	server.recordLoad(pki.Identity{Name: "host", Role: pki.RoleHost}, request)
	require.Equal(t, []string{"host"}, slices.Collect(maps.Keys(server.Load.GetRates(clock.Now()).Hosts)))
}
