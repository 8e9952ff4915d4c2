package test

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

func TestFalseNotFoundDeletesNothing(t *testing.T) {
	for name, answer := range map[string]func(http.ResponseWriter, *http.Request){
		"error page of a proxy": http.NotFound,
		"store without the bucket": func(writer http.ResponseWriter, _ *http.Request) {
			writeStoreError(writer, http.StatusNotFound, "NoSuchBucket")
		},
		"absent key in all but listings": func(writer http.ResponseWriter, _ *http.Request) {
			writeStoreError(writer, http.StatusNotFound, "NoSuchKey")
		},
	} {
		t.Run(strings.ReplaceAll(name, " ", "_"), func(t *testing.T) {
			const outageDuration = 3 * time.Second
			f, proxy := startProxiedCluster(t)
			for _, key := range []string{"edited", "rewritten", "moving"} {
				f.importObject(key, "0123456789")
			}
			edited, rewritten := f.hosts[0].startWrite("edited", os.O_WRONLY, "new"), f.hosts[0].startWrite("rewritten", os.O_WRONLY|os.O_TRUNC, "new")
			f.applyToGateways(control.Rule{Action: control.Throttle, Operations: []string{"GetObject", "PutObject", "CopyObject"}})
			require.NoError(t, edited.Close())
			require.NoError(t, rewritten.Close())
			require.NoError(t, f.hosts[0].Rename("moving", "moved"))

			proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Query().Has("versions") && strings.HasSuffix(name, "listings") {
					proxy.store.ServeHTTP(writer, request)
				} else {
					answer(writer, request)
				}
			})
			f.setStoreFaults(control.Faults{})
			time.Sleep(outageDuration)
			proxy.resetHandler()
			f.waitForTree(tree{"edited": "new3456789", "rewritten": "new", "moved": "0123456789"})
		})
	}
}

func TestStoreWithoutRequestIDsIsServed(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		proxy.store.ServeHTTP(&headerEditor{writer, func(header http.Header) { header.Del("X-Amz-Request-Id") }}, request)
	})
	f.restartFirstGateway()
	f.importObject("deleted", "object")
	f.hosts[0].writeFile("saved", "file")
	f.deleteObject("deleted")
	f.waitForTree(tree{"saved": "file"})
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
