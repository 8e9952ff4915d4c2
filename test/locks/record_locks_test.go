package locks

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

func TestRecordSaveMergesAfterManyWritesOfOtherLockHolders(t *testing.T) {
	const recordCount = 600 // The gateway remembers 512 ranges.
	base, others := strings.Repeat("..", recordCount), strings.Repeat("B.", recordCount-1)
	for name, test := range map[string]struct {
		isLocked bool
		offset   int64
		expected e2e.Tree
	}{
		"disjoint":    {true, 2, e2e.Tree{"claims": "A." + others}},
		"overlapping": {true, 0, e2e.Tree{"claims": "B." + others, "claims.conflict": "A" + base[1:]}},
		"unlocked":    {false, 2, e2e.Tree{"claims": ".." + others, "claims.conflict": "A" + base[1:]}},
	} {
		t.Run(name, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			f.Hosts[0].MustWriteFile("claims", base)
			slow, fast := f.Hosts[0].OpenFile("claims", os.O_RDWR), f.Hosts[1].OpenFile("claims", os.O_RDWR)
			require.NoError(t, slow.Lock(fileagent.Lock{Kind: fileagent.POSIX, Length: 2}))
			if test.isLocked {
				require.NoError(t, fast.Lock(fileagent.Lock{Kind: fileagent.POSIX, Offset: 2, Length: 2 * recordCount}))
			}
			for offset := test.offset; offset < 2*recordCount; offset += 2 {
				require.NoError(t, fast.WriteRange(offset, []byte("B")))
			}
			require.NoError(t, errors.Join(fast.Close(), slow.WriteRange(0, []byte("A"))))
			if test.expected.HasConflictCopy() {
				require.ErrorIs(t, slow.Close(), syscall.EIO)
			} else {
				require.NoError(t, slow.Close())
			}
			f.WaitForTree(test.expected)
		})
	}
}
