package guards

import (
	"errors"
	"testing"
	"time"

	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugGatewayServesAPrivateFileOfRootToASquashedHost(t *testing.T) {
	c := startCluster(t)
	owner, squashed := newHost(t, c, pki.Identity{Name: "owner"}), newHost(t, c, pki.Identity{Name: "squashed", RootSquash: true})
	_, file := owner.createTree("tree")
	mustCall(owner, mountrpc.SetAttributes, &protocol.SetAttributesRequest{ID: owner.nextID(), File: file, Mask: protocol.SetPermissions})
	var violation error
	if _, err := callGateway(squashed, time.Minute, mountrpc.GetFile, &protocol.GetFileRequest{File: file}); err == nil {
		violation = errors.New("the gateway returned the content of a file with owner 0 and mode 0")
	}
	devclustertest.ExpectViolation(t, "guards/05", violation)
}
