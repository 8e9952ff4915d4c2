package test

import (
	"errors"
	"testing"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugAliasDisappearsDuringARecursiveRemoval(t *testing.T) {
	f := useSharedCluster(t)
	f.importObject("d/out/x", "child")
	f.putObject("d/out", "file")
	f.waitForOutput(f.hosts[0], "cat d/out%s3object", "file")
	var violation error
	if message := f.hosts[0].runScript("rm -r d/out; rm d/out%s3object 2>&1 || true"); message != "" {
		violation = errors.New(message)
	}
	devclustertest.ExpectViolation(t, "tools/11", violation)
}
