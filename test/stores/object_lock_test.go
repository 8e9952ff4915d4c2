package stores

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// objectLock is what a test observes of the protection of the current version of a key.
type objectLock struct {
	hasLegalHold bool
	mode         string
	retainUntil  int64
}

// lockedBucket is a bucket with Object Lock.
type lockedBucket interface {
	setLock(key string, lock objectLock)
	getLock(key string) objectLock
}

// externalLockedBucket is the bucket TEST_S3_LOCKED_BUCKET of the external store.
type externalLockedBucket struct{ *e2e.Fixture }

func (b externalLockedBucket) setLock(key string, lock objectLock) {
	_, err := b.Bucket.SDK.PutObjectLegalHold(b.T.Context(), &s3.PutObjectLegalHoldInput{
		Bucket: b.Bucket.Bucket, Key: b.Bucket.GetFullKey(key),
		LegalHold: &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatusOn},
	})
	require.NoError(b.T, err)
	_, err = b.Bucket.SDK.PutObjectRetention(b.T.Context(), &s3.PutObjectRetentionInput{
		Bucket: b.Bucket.Bucket, Key: b.Bucket.GetFullKey(key), Retention: &types.ObjectLockRetention{
			Mode: types.ObjectLockRetentionMode(lock.mode), RetainUntilDate: new(time.Unix(lock.retainUntil, 0)),
		},
	})
	require.NoError(b.T, err)
}

func (b externalLockedBucket) getLock(key string) objectLock {
	input := &s3.HeadObjectInput{Bucket: b.Bucket.Bucket, Key: b.Bucket.GetFullKey(key)}
	head, err := b.Bucket.SDK.HeadObject(b.T.Context(), input)
	require.NoError(b.T, err)
	retainUntil := cmp.Or(head.ObjectLockRetainUntilDate, new(time.Unix(0, 0)))
	hasLegalHold := head.ObjectLockLegalHoldStatus == types.ObjectLockLegalHoldStatusOn
	return objectLock{hasLegalHold, string(head.ObjectLockMode), retainUntil.Unix()}
}

// objectLockProxy adds Object Lock to the simulated store, as the S3 API reference describes it.
type objectLockProxy struct {
	*e2e.Fixture
	store http.Handler
	// lockByID maps version ids and upload ids to their objectLock.
	lockByID sync.Map
	// deniesReads and deniesWrites withhold the two Get and the two Put permissions.
	deniesReads, deniesWrites atomic.Bool
}

func (p *objectLockProxy) getCurrentVersion(key string) string {
	input := &s3.HeadObjectInput{Bucket: p.Bucket.Bucket, Key: p.Bucket.GetFullKey(key)}
	head, err := p.Bucket.SDK.HeadObject(p.T.Context(), input)
	require.NoError(p.T, err)
	return *head.VersionId
}

func (p *objectLockProxy) setLock(key string, lock objectLock) {
	p.lockByID.Store(p.getCurrentVersion(key), lock)
}

func (p *objectLockProxy) getLock(key string) objectLock { return p.loadLock(p.getCurrentVersion(key)) }

func (p *objectLockProxy) loadLock(id string) objectLock {
	lock, _ := p.lockByID.LoadOrStore(id, objectLock{})
	return lock.(objectLock)
}

// takeRequestedLock removes the headers that the simulated store refuses, and signs request again.
func (p *objectLockProxy) takeRequestedLock(request *http.Request) (lock objectLock) {
	header := request.Header
	lock.hasLegalHold, lock.mode = header.Get(legalHoldHeader) == "ON", header.Get(lockModeHeader)
	if lock.mode != "" {
		retainUntil, _ := time.Parse(time.RFC3339, header.Get(retainUntilHeader))
		lock.retainUntil = retainUntil.Unix()
	}
	if lock != (objectLock{}) {
		signWithoutHeaders(p.Fixture, request, legalHoldHeader, lockModeHeader, retainUntilHeader)
	}
	return lock
}

const (
	legalHoldHeader   = "X-Amz-Object-Lock-Legal-Hold"
	lockModeHeader    = "X-Amz-Object-Lock-Mode"
	retainUntilHeader = "X-Amz-Object-Lock-Retain-Until-Date"
)

func (p *objectLockProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	query, lock := request.URL.Query(), p.takeRequestedLock(request)
	isLockRead := query.Has("legal-hold") || query.Has("retention")
	writer.Header().Set("X-Amz-Request-Id", "1")
	switch {
	case query.Has("object-lock"):
		_, _ = io.WriteString(writer,
			"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
	case isLockRead && p.deniesReads.Load() || lock != (objectLock{}) && p.deniesWrites.Load():
		e2e.WriteStoreError(writer, http.StatusForbidden, "AccessDenied")
	case isLockRead: // The gateway asks only for a setting that its HEAD lacked.
		e2e.WriteStoreError(writer, http.StatusNotFound, "NoSuchObjectLockConfiguration")
	case lock.mode != "" && lock.retainUntil <= time.Now().Unix():
		e2e.WriteStoreError(writer, http.StatusBadRequest, "InvalidArgument")
	default:
		p.forwardRequest(writer, request, lock)
	}
}

func (p *objectLockProxy) forwardRequest(writer http.ResponseWriter, request *http.Request, lock objectLock) {
	response := httptest.NewRecorder()
	p.store.ServeHTTP(response, request)
	header, query := response.Header(), request.URL.Query()
	version := header.Get("X-Amz-Version-Id")
	switch {
	case request.Method == http.MethodHead && !p.deniesReads.Load():
		lock = p.loadLock(version)
		if lock.hasLegalHold {
			header.Set(legalHoldHeader, "ON")
		}
		if lock.mode != "" {
			header.Set(lockModeHeader, lock.mode)
			header.Set(retainUntilHeader, time.Unix(lock.retainUntil, 0).UTC().Format("2006-01-02T15:04:05.000Z"))
		}
	case request.Method == http.MethodPost && query.Has("uploads"):
		_, uploadID, _ := strings.Cut(response.Body.String(), "<UploadId>")
		uploadID, _, _ = strings.Cut(uploadID, "<")
		p.lockByID.Store(uploadID, lock)
	case request.Method == http.MethodPost && query.Has("uploadId"):
		p.lockByID.Store(version, p.loadLock(query.Get("uploadId")))
	case lock != objectLock{} && version != "":
		p.lockByID.Store(version, lock)
	}
	maps.Copy(writer.Header(), header)
	writer.WriteHeader(response.Code)
	_, _ = writer.Write(response.Body.Bytes())
}

// signWithoutHeaders gives request a new signature of the store's root key.
func signWithoutHeaders(f *e2e.Fixture, request *http.Request, names ...string) {
	for _, name := range append(names, "Authorization", "Accept-Encoding") {
		request.Header.Del(name)
	}
	query := request.URL.Query()
	maps.DeleteFunc(query, func(name string, _ []string) bool { return strings.HasPrefix(name, "X-Amz-") })
	request.URL.RawQuery = query.Encode()
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	info := &f.Cluster.Info
	credentials := aws.Credentials{AccessKeyID: info.AccessKey, SecretAccessKey: info.SecretKey}
	err := v4.NewSigner().SignHTTP(request.Context(), credentials, request,
		"UNSIGNED-PAYLOAD", "s3", info.Region, time.Now())
	assert.NoError(f.T, err)
}

func startObjectLockProxy(t *testing.T) (*e2e.Fixture, *objectLockProxy) {
	f, proxy := e2e.StartProxiedCluster(t)
	lockProxy := &objectLockProxy{Fixture: f, store: proxy.Store}
	proxy.SetHandler(lockProxy.ServeHTTP)
	f.RestartFirstGateway()
	return f, lockProxy
}

func startLockedCluster(t *testing.T) (*e2e.Fixture, lockedBucket) {
	store := e2e.GetExternalStore()
	if store == nil {
		return startObjectLockProxy(t)
	}
	if os.Getenv("TEST_S3_LOCKED_BUCKET") == "" {
		t.Skip("TEST_S3_LOCKED_BUCKET does not name a bucket with Object Lock")
	}
	unowned := e2e.UseUnownedPrefix(t)
	unowned.Bucket = os.Getenv("TEST_S3_LOCKED_BUCKET")
	f := e2e.NewFixture(t, devclustertest.Start(t, e2e.MakeClusterConfig(unowned, "")))
	return f, externalLockedBucket{f}
}

func makeLock(duration time.Duration) objectLock {
	return objectLock{true, "GOVERNANCE", time.Now().Add(duration).Unix()}
}

func TestLegalHoldAndRetentionSurviveRenamesAndAttributeChanges(t *testing.T) {
	f, bucket := startLockedCluster(t)
	host, lock := f.Hosts[0], makeLock(time.Hour)
	sizeByName := map[string]int{"empty": 0, "small": 5, "medium": 9 << 20, "large": 65 << 20}
	for name, size := range sizeByName {
		f.PutObject("old/"+name, strings.Repeat("x", size))
		bucket.setLock("old/"+name, lock)
	}
	f.RunTool("sync", f.Directory)
	host.RunScript("echo saved > old/saved; echo other > old/replaced")
	f.RunTool("sync", f.Directory)
	bucket.setLock("old/saved", lock)

	for _, step := range []struct{ script, keyFormat, savedKey string }{
		{"touch old/*", "old/%s", "old/saved"},
		{"chmod 600 old/*", "old/%s", "old/saved"},
		{"mv old/saved old/replaced", "old/%s", "old/replaced"},
		{"mv old new", "new/%s", "new/replaced"},
		{`for path in new/*; do mv $path $path.pdf; done`, "new/%s.pdf", "new/replaced.pdf"},
	} {
		host.RunScript(step.script)
		f.RunTool("sync", f.Directory)
		require.Equal(t, lock, bucket.getLock(step.savedKey), step.script)
		for name := range sizeByName {
			require.Equal(t, lock, bucket.getLock(fmt.Sprintf(step.keyFormat, name)), "%s after %s", name, step.script)
		}
	}

	host.RunScript("echo edited > new/small.pdf")
	f.WaitForObject("new/small.pdf", "edited\n")
	require.Equal(t, objectLock{}, bucket.getLock("new/small.pdf"), "the lock protects the old bytes")
}

func TestRenameOmitsARetentionThatHasEnded(t *testing.T) {
	f, proxy := startObjectLockProxy(t)
	f.ImportObject("scan", "body")
	proxy.setLock("scan", makeLock(-time.Hour))
	require.NoError(t, f.Hosts[0].Rename("scan", "renamed"))
	f.WaitForTree(e2e.Tree{"renamed": "body"})
	require.Equal(t, objectLock{hasLegalHold: true}, proxy.getLock("renamed"))
}

func TestObjectStaysCurrentWhileItsLockCannotBeCarried(t *testing.T) {
	for _, permission := range []string{"get", "put"} {
		t.Run(permission, func(t *testing.T) {
			f, proxy := startObjectLockProxy(t)
			denies := map[string]*atomic.Bool{"get": &proxy.deniesReads, "put": &proxy.deniesWrites}[permission]
			lock := makeLock(time.Hour)
			f.ImportObject("scan", "body")
			f.RunTool("sync", f.Directory)
			f.Cluster.WaitForBucketProbes(t.Context())
			proxy.setLock("scan", lock)
			denies.Store(true)
			require.NoError(t, f.Hosts[0].Rename("scan", "renamed"))
			f.WaitForClusterStatus(func(report *admin.Status) bool { return report.StuckCount > 0 })
			require.NoError(t, f.CompareBucket(e2e.Tree{"scan": "body"}))

			gateway := f.Cluster.Gateways[0]
			gateway.Kill()
			_ = gateway.Restart(t.Context()) // It can exit before it has answered.
			require.Eventually(t, func() bool { return !gateway.IsRunning() }, e2e.ConditionTimeout, e2e.PollInterval)
			require.Contains(t, gateway.ReadLogTail(5), "has Object Lock, so the gateway needs s3:GetObjectLegalHold")

			denies.Store(false)
			require.NoError(t, gateway.Restart(t.Context()))
			f.WaitForTree(e2e.Tree{"renamed": "body"})
			require.Equal(t, lock, proxy.getLock("renamed"))
		})
	}
}
