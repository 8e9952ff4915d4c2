package nfs

import (
	"crypto/sha256"
	_ "embed"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	//go:embed exerciser.py
	exerciserSource string
	operationCount  = flag.Int("exerciser-operations", 1000, "the length of each run of exerciser.py")
)

func TestExerciserFindsNoDifferenceFromItsModel(t *testing.T) {
	for index, options := range []string{mountOptions, "lookupcache=all,rsize=8192,wsize=8192", "noac"} {
		t.Run(options, func(t *testing.T) {
			f, seed := newFixture(t), rand.Uint32()
			t.Logf("seed %d", seed)
			h := f.mountWithOptions(index, options)
			h.runSource(exerciserSource)
			digest := h.runSource(fmt.Sprintf(`print(Exerciser("file", %d).run_operations(%d))`, seed, *operationCount))
			content, err := os.ReadFile(f.getPath("file"))
			require.NoError(t, err)
			require.Equal(t, digest, fmt.Sprintf("%x", sha256.Sum256(content)))
			f.waitForObject("file", string(content))
			require.Empty(t, f.listConflictCopies())
		})
	}
}
