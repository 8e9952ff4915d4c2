package process

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A caller needs a moment to block after it has sent its request.
	blockPollInterval = 100 * time.Microsecond
	maxBlockPollCount = 1000
)

// IsRequestingOFDLock reports whether t is blocked in F_OFD_SETLK or F_OFD_SETLKW. It is false if
// this process may not trace t.
func (t Thread) IsRequestingOFDLock() bool {
	for range maxBlockPollCount {
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", t))
		if fields := strings.Fields(string(content)); len(fields) > 2 {
			command, _ := strconv.ParseUint(fields[2], 0, 64)
			return command == unix.F_OFD_SETLK || command == unix.F_OFD_SETLKW
		} else if len(fields) == 0 {
			break
		}
		time.Sleep(blockPollInterval)
	}
	return false
}
