package operations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// The erasure in docs/recovery.md finds a copy with a shortened name only through this listing.
func TestRemovedFileWithALongNameListsItsRetainedCopy(t *testing.T) {
	f := e2e.StartMinimalCluster(t)
	stem := strings.Repeat("L", 240)
	f.ImportObject(stem+".pdf", "object")
	f.Hosts[0].RunScript("printf edit > " + stem + ".pdf; cat " + stem + ".pdf; rm " + stem + ".pdf")
	f.RunTool("sync", f.Directory)
	listing := f.RunTool("conflicts", "list", f.Directory+"/"+stem+".pdf")
	key := gjson.Get(listing, `#(cause=="unread-object").path`).String()
	require.True(t, keymap.IsRetainedKey(key), listing)
	require.NotContains(t, key, stem)
}
