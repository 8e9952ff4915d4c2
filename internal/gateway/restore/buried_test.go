package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

func TestRestoreSkipsOnlyAnUploadThatWasNeverCurrent(t *testing.T) {
	t.Parallel()
	for expected, isBuried := range map[string]bool{"first": true, "upload": false} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			f := admintest.StartFixture(t, admintest.SmallCluster)
			f.PutObject("doc", "first")
			var moment string
			saveDamage := func() {
				moment = f.MarkTime()
				f.RunScript(0, "echo damage >doc")
				f.RequireCommand("sync", "/")
			}
			_, err := s3client.New(&f.Info, "").PutMultipart(t.Context(), "doc", []byte("upload"), func() {
				if isBuried {
					saveDamage()
				}
			})
			if require.NoError(t, err); !isBuried {
				saveDamage()
			}
			for range 2 {
				f.RequireCommand("restore", "doc", "--at", moment)
				require.Equal(t, expected, f.RunScript(0, "cat doc"))
			}
		})
	}
}
