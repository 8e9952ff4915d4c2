package stores

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

var (
	longestPortableName = strings.Repeat("n", keymap.MaxPortableNameBytes)
	unportableName      = longestPortableName + "n"
)

func TestLongDirectoryNameIsRefusedOnMinIO(t *testing.T) {
	f := e2e.StartMinIOCluster(t)
	host := f.Hosts[0]
	require.NoError(t, host.Mkdir(longestPortableName))
	require.ErrorIs(t, host.Mkdir(unportableName), syscall.ENAMETOOLONG)
	require.ErrorIs(t, host.Rename(longestPortableName, unportableName), syscall.ENAMETOOLONG)
	host.MustWriteFile(unportableName, "file")
}

func TestLongFileNameIsRefusedOnSeaweedFS(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(*e2e.Fixture) {})
	host := f.Hosts[0]
	host.MustWriteFile(longestPortableName, "file")
	require.ErrorIs(t, host.WriteFile(unportableName, []byte("file")), syscall.ENAMETOOLONG)
	require.ErrorIs(t, host.Rename(longestPortableName, unportableName), syscall.ENAMETOOLONG)
	require.Contains(t, host.RunScript("LC_ALL=C ln n* "+unportableName+" 2>&1 || true"), "too long")

	file := host.StartWrite(longestPortableName, os.O_WRONLY, "edit")
	f.PutObject(longestPortableName, "object")
	require.NoError(t, file.Close())
	f.RunTool("sync", f.Directory)
	require.Len(t, host.RunScript("ls *.conflict-*"), keymap.MaxPortableNameBytes)
	require.NoError(t, host.Mkdir(unportableName))
}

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

func TestNamesThatSeaweedFSDoesNotListAreRefused(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(*e2e.Fixture) {})
	host := f.Hosts[0]
	host.MustWriteFile("doc", "file")
	for _, name := range []string{".uploads", "a\x01b", "a\ufffeb"} {
		require.ErrorIs(t, host.Mkdir(name), syscall.ENOTSUP)
		require.ErrorIs(t, host.WriteFile(name, []byte("file")), syscall.ENOTSUP)
		require.ErrorIs(t, host.Rename("doc", name), syscall.ENOTSUP)
	}
	require.ErrorIs(t, host.Mkdir(".uploads-2027"), syscall.ENOTSUP)
	host.MustWriteFile(".uploads.tar.a1B2c3", "temporary")
	require.NoError(t, host.Rename(".uploads.tar.a1B2c3", "uploads\t.tar"))
}

func TestKnownBugObjectBelowUploadsIsNotListedOnSeaweedFS(t *testing.T) {
	f := e2e.StartSeaweedFSCluster(t, func(f *e2e.Fixture) {
		f.PutObject("index", "listed")
		f.PutObject(".uploads/doc", "hidden")
	})
	f.RunTool("sync", f.Directory)
	var violation error
	if f.Hosts[0].RunScript("find . -name doc") == "" {
		violation = errors.New("the mount does not list .uploads/doc")
	}
	devclustertest.ExpectViolation(t, "operations/02", violation)
}
