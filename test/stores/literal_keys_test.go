package stores

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestBackslashReachesNoOtherKeyOnAStoreThatResolvesIt(t *testing.T) {
	f, proxy := e2e.StartProxiedCluster(t)
	f.ImportObject("east/secret", "secret")
	var isSecretRequested atomic.Bool
	proxy.SetHandler(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodHead && strings.Contains(request.URL.Path, `\`) { // as SeaweedFS does
			key := strings.ReplaceAll(strings.TrimPrefix(request.URL.Path, "/"+*f.Bucket.Bucket+"/"), `\`, "/")
			isSecretRequested.CompareAndSwap(false, strings.HasSuffix(key, "east/secret"))
			signed, err := s3.NewPresignClient(f.Bucket.SDK).PresignHeadObject(request.Context(),
				&s3.HeadObjectInput{Bucket: f.Bucket.Bucket, Key: &key})
			if err == nil {
				request, err = http.NewRequestWithContext(request.Context(), http.MethodHead, signed.URL, nil)
			}
			if err != nil {
				panic(http.ErrAbortHandler)
			}
		}
		proxy.Store.ServeHTTP(writer, request)
	})
	f.RestartFirstGateway()
	host, err := f.Cluster.AddRestrictedHost(t.Context(), pki.Identity{}, "--consistency=strict")
	require.NoError(t, err)
	_, err = f.StartProcessOnMount(host.MountPath).TryScript(`LC_ALL=C stat 'east\secret'`)
	require.ErrorContains(t, err, "No such file")
	require.False(t, isSecretRequested.Load())
}
