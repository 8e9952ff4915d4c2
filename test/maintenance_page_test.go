package test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugMaintenancePageIsNotImported(t *testing.T) {
	const outageDuration = 3 * time.Second
	f, proxy := startProxiedCluster(t)
	f.importObject("journal", "first")
	f.runTool("sync", f.directory)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet && request.Method != http.MethodHead {
			writer.WriteHeader(http.StatusMethodNotAllowed)
			return
		}
		writer.Header().Set("ETag", `"65a1b2c3-56"`)
		_, _ = io.WriteString(writer, "<html>Maintenance</html>")
	})
	timer := time.AfterFunc(outageDuration, proxy.resetHandler)
	defer timer.Stop()
	f.hosts[0].runScript("exec 3<>journal; cat <&3; printf ' second' >&3")
	proxy.resetHandler()
	devclustertest.ExpectViolation(t, "upgrade/02", f.syncAndCompare(tree{"journal": "first second"}))
}
