package test

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The proxy lists the PUT of "final" below the PUT of "draft" that it has overwritten, as SeaweedFS does if it began first.
func TestOverwrittenPutDoesNotReturnOnSeaweedFS(t *testing.T) {
	var pairs [][2]string
	names := []string{"removed", "renamed", "edited"}
	f, proxy := startProxiedSeaweedFSCluster(t, func(f *fixture) {
		for _, name := range names {
			pairs = append(pairs, [2]string{f.putObject(name, "draft"), f.putObject(name, "final")})
		}
	})
	seaweedFS, versionPattern := *proxy.handler.Load(), regexp.MustCompile(`<Version>.*?</Version>`)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has("versions") {
			seaweedFS(writer, request)
			return
		}
		listing := httptest.NewRecorder()
		seaweedFS(listing, request)
		body := listing.Body.String()
		versions := versionPattern.FindAllString(body, -1)
		for _, pair := range pairs {
			for index := 1; index < len(versions); index++ {
				if final, draft := versions[index-1], versions[index]; strings.Contains(draft, pair[0]) && strings.Contains(final, pair[1]) {
					body = strings.Replace(body, final+draft, draft+final, 1)
				}
			}
		}
		maps.Copy(writer.Header(), listing.Header())
		_, _ = io.WriteString(writer, body)
	})
	f.runTool("sync", f.directory)
	f.hosts[0].runScript("rm removed; mv renamed done; cat edited; printf edit > edited")
	f.runTool("sync", f.directory)
	f.restartFirstGateway() // It forgets which versions it has audited.
	f.runTool("sync", f.directory)
	require.Equal(t, "done\nedited", f.hosts[0].runScript("ls"))
}
