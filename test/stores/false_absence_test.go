package stores

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestFalseNotFoundDeletesNothing(t *testing.T) {
	for name, answer := range map[string]func(http.ResponseWriter, *http.Request){
		"error page of a proxy": http.NotFound,
		"store without the bucket": func(writer http.ResponseWriter, _ *http.Request) {
			e2e.WriteStoreError(writer, http.StatusNotFound, "NoSuchBucket")
		},
		"absent key in all but listings": func(writer http.ResponseWriter, _ *http.Request) {
			e2e.WriteStoreError(writer, http.StatusNotFound, "NoSuchKey")
		},
	} {
		t.Run(strings.ReplaceAll(name, " ", "_"), func(t *testing.T) {
			const outageDuration = 3 * time.Second
			f, proxy := e2e.StartProxiedCluster(t)
			for _, key := range []string{"edited", "rewritten", "moving"} {
				f.ImportObject(key, "0123456789")
			}
			edited := f.Hosts[0].StartWrite("edited", os.O_WRONLY, "new")
			rewritten := f.Hosts[0].StartWrite("rewritten", os.O_WRONLY|os.O_TRUNC, "new")
			f.ApplyToGateways(control.Rule{
				Action: control.Throttle, Operations: []string{"GetObject", "PutObject", "CopyObject"},
			})
			require.NoError(t, edited.Close())
			require.NoError(t, rewritten.Close())
			require.NoError(t, f.Hosts[0].Rename("moving", "moved"))

			proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Query().Has("versions") && strings.HasSuffix(name, "listings") {
					proxy.Store.ServeHTTP(writer, request)
				} else {
					answer(writer, request)
				}
			})
			f.SetStoreFaults(control.Faults{})
			time.Sleep(outageDuration)
			proxy.ResetHandler()
			f.WaitForTree(e2e.Tree{"edited": "new3456789", "rewritten": "new", "moved": "0123456789"})
		})
	}
}

func TestStoreWithoutRequestIDsIsServed(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		proxy.Store.ServeHTTP(&headerEditor{writer, func(header http.Header) { header.Del("X-Amz-Request-Id") }}, request)
	})
	f.RestartFirstGateway()
	f.ImportObject("deleted", "object")
	f.Hosts[0].MustWriteFile("saved", "file")
	f.DeleteObject("deleted")
	f.WaitForTree(e2e.Tree{"saved": "file"})
}

// headerEditor changes the header of a response before it is sent.
type headerEditor struct {
	http.ResponseWriter
	editHeader func(http.Header)
}

func (e *headerEditor) WriteHeader(httpStatus int) {
	e.editHeader(e.Header())
	e.ResponseWriter.WriteHeader(httpStatus)
}
