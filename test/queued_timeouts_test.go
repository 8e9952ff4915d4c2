package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The kernel runs the creates one after another. With a whole timeout of 2 s for each, they would need over 120 s.
func TestTimeoutsOfCallsInOneDirectoryDoNotAddUp(t *testing.T) {
	f, setPartitioned := startClusterWithShortTimeout(t, nil)
	program := f.startSuspendedPython(`
suspend_program()
run_threads(*[lambda index=index: require_equal(get_errno(os.open, str(index), os.O_CREAT), errno.EIO) for index in range(60)])`)
	f.waitUntil(func() error { return f.hosts[0].WriteFile("before", nil) })
	setPartitioned(true)
	require.NoError(t, program.finishScript())
	setPartitioned(false)
	f.waitUntil(func() error { return f.hosts[0].WriteFile("after", nil) })
}
