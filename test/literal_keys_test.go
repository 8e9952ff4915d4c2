package test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
)

func TestBackslashReachesNoOtherKeyOnAStoreThatResolvesIt(t *testing.T) {
	f, proxy := startProxiedCluster(t)
	f.importObject("east/secret", "secret")
	var isSecretRequested atomic.Bool
	proxy.setHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead && strings.Contains(request.URL.Path, `\`) { // as SeaweedFS does
			key := strings.ReplaceAll(strings.TrimPrefix(request.URL.Path, "/"+*f.bucket.Bucket+"/"), `\`, "/")
			isSecretRequested.CompareAndSwap(false, strings.HasSuffix(key, "east/secret"))
			signed, err := s3.NewPresignClient(f.bucket.SDK).PresignHeadObject(request.Context(), &s3.HeadObjectInput{Bucket: f.bucket.Bucket, Key: &key})
			if err == nil {
				request, err = http.NewRequestWithContext(request.Context(), http.MethodHead, signed.URL, nil)
			}
			if err != nil {
				panic(http.ErrAbortHandler)
			}
		}
		proxy.store.ServeHTTP(writer, request)
	})
	f.restartFirstGateway()
	host, err := f.cluster.AddRestrictedHost(t.Context(), pki.Identity{}, "--consistency=strict")
	require.NoError(t, err)
	_, err = f.startProcessOnMount(host.MountPath).tryScript(`LC_ALL=C stat 'east\secret'`)
	require.ErrorContains(t, err, "No such file")
	require.False(t, isSecretRequested.Load())
}
