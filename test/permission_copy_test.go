package test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

// uploadAcrossPermissionCopy overwrites the private file "doc" with a multipart upload of "upload", which
// ranks below the permission copy. It calls beforeCompletion once that copy exists.
func (f *fixture) uploadAcrossPermissionCopy(beforeCompletion func()) {
	f.overwritePrivateFile("doc")
	_, err := f.bucket.PutMultipart(f.t.Context(), "doc", []byte("upload"), func() {
		f.runTool("drain")
		f.waitForStoredMode("doc")
		beforeCompletion()
	})
	require.NoError(f.t, err)
}

func TestUploadBelowAPermissionCopyKeepsItsName(t *testing.T) {
	f := startSmallCluster(t)
	f.uploadAcrossPermissionCopy(func() {})
	f.waitForTree(tree{"doc": "upload"})
	f.startSuccessorCluster()
	f.requirePermissions(map[string]string{"doc": "1001:1001 600"})
}

func TestChangeDuringTheExportOfAnUploadBelowAPermissionCopy(t *testing.T) {
	t.Parallel()
	for name, applyChange := range map[string]func(f *fixture, release func()) (expected tree){
		"PUT": func(f *fixture, _ func()) tree {
			f.putObject("doc", "next")
			return tree{"doc": "next"}
		},
		"multipart upload": func(f *fixture, release func()) tree {
			_, err := f.bucket.PutMultipart(f.t.Context(), "doc", []byte("next"), func() {
				release()
				f.waitForObject("doc", "upload")
			})
			require.NoError(f.t, err)
			return tree{"doc": "next"}
		},
		"append": func(f *fixture, _ func()) tree {
			f.hosts[0].runScript("echo -n ed >> doc")
			return tree{"doc": "uploaded"}
		},
		"rename": func(f *fixture, _ func()) tree {
			f.hosts[0].runScript("mv doc moved")
			return tree{"moved": "upload"}
		},
		"unlink": func(f *fixture, _ func()) tree {
			f.hosts[0].runScript("rm doc")
			return tree{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startSmallCluster(t)
			var release func()
			f.uploadAcrossPermissionCopy(func() { release = f.holdExports("doc") })
			f.waitForHeldRequests(true)
			expected := applyChange(f, release)
			release()
			f.waitForTree(expected)
		})
	}
}

func TestPutOfEqualBytesBelowAPermissionCopyKeepsItsMetadata(t *testing.T) {
	f := startSmallCluster(t)
	f.hosts[0].runScript("mkdir -m 700 opened")
	f.importObject("opened/doc", "body")
	release := f.holdExports("opened/doc")
	f.hosts[0].runScript("chmod 755 opened")
	f.waitForHeldRequests(true)
	f.putObjectWithUserMetadata("opened/doc", "body", map[string]string{"state": "approved"})
	release()
	f.waitForStoredMode("opened/doc")
	f.waitUntil(func() error {
		object, err := f.bucket.SDK.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey("opened/doc")})
		if err != nil {
			return err
		}
		return compareContent("approved", []byte(object.Metadata["state"]))
	})
	require.Equal(t, "opened/doc 600", f.hosts[0].runScript("stat -c '%n %a' opened/*"))
}

func TestKnownBugPermissionCopyOutlivesTheDeleteOfItsSourceVersion(t *testing.T) {
	f := startSmallCluster(t)
	f.overwritePrivateFile("doc")
	version := f.putObject("doc", "withdrawn")
	f.waitForOutput(f.hosts[0], "cat doc", "withdrawn")
	f.runTool("drain")
	f.waitForStoredMode("doc")
	_, err := f.bucket.SDK.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket.Bucket, Key: f.bucket.GetFullKey("doc"), VersionId: &version})
	require.NoError(t, err)
	f.runTool("sync", f.directory)
	devclustertest.ExpectViolation(t, "retest-gateway/02", compareContent("newer", []byte(f.hosts[0].runScript("cat doc"))))
}
