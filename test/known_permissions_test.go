package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugSetuidSurvivesAHolePunchedByAnotherUser(t *testing.T) {
	f := startSmallCluster(t)
	mode := f.hosts[0].runScript(`echo content > tool; chmod 4777 tool
		setpriv --reuid 1001 --regid 1001 --clear-groups fallocate --punch-hole --length 2 tool; stat -c %a tool`)
	devclustertest.ExpectViolation(t, "guards/17", compareContent("777", []byte(mode)))
}

func TestKnownBugAuditLogLacksTheUserOfACreate(t *testing.T) {
	logPath := filepath.Join(t.TempDir(), "audit.log")
	f := startPrivateCluster(t, devcluster.Config{Gateways: 1, Stores: 1, Hosts: 1, GatewayArgs: append([]string{"--audit-log", logPath}, longLease...)})
	f.hosts[0].writeFile("doc", "body")
	records, err := os.ReadFile(logPath)
	require.NoError(t, err)
	devclustertest.ExpectViolation(t, "guards/06", compareContent("", regexp.MustCompile(`"create".*"uid":""`).Find(records)))
}

func TestKnownBugPrefixHostIsRefusedInADirectoryThatWasMovedIn(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir west; for index in {0..9}; do mkdir -p $index/a/b/c/d; echo body > $index/a/b/c/d/doc; done")
	host := f.addRestrictedHost(pki.Identity{Prefix: f.directory + "/west/"})
	var violation error
	for index := range 10 {
		name := fmt.Sprint(index)
		f.hosts[0].runScript("mv " + name + " west/")
		_, err := host.ReadFile(name + "/a/b/c/d/doc")
		violation = errors.Join(violation, err)
	}
	devclustertest.LogViolation(t, "guards/07", violation)
}
