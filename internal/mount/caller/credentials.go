package caller

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// IsInGroup reports whether gid is a supplementary group of t.
func (t Thread) IsInGroup(gid uint32) bool {
	return slices.Contains(parseLine(t.readFile("status"), "Groups"), strconv.FormatUint(uint64(gid), 10))
}

// IsCapable reports whether t has capability, a unix.CAP_ number, for a file whose owner is uid and gid. In a
// user namespace that needs a mapping of both ids.
func (t Thread) IsCapable(capability int, uid, gid uint32) bool {
	return t.hasCapability(capability) && t.isMapped("uid_map", uid) && t.isMapped("gid_map", gid)
}

// MayMount reports whether t may mount a file system in its user namespace.
func (t Thread) MayMount() bool { return t.hasCapability(unix.CAP_SYS_ADMIN) }

func (t Thread) hasCapability(capability int) bool {
	return parseMask(t.readFile("status"), "CapEff")&(1<<capability) != 0
}

// MayTraceCallers is false if Yama, or the lack of CAP_SYS_PTRACE beside root's other capabilities, hides the calls
// of the usual programs of this user.
var MayTraceCallers = sync.OnceValue(func() bool { return mayTrace && (os.Geteuid() != 0 || CheckTracing() == nil) })

// CheckTracing fails unless this process may inspect the processes of other users.
func CheckTracing() error {
	if !Thread(os.Getpid()).hasCapability(unix.CAP_SYS_PTRACE) {
		return errors.New("--allow-other needs CAP_SYS_PTRACE, without which the mount cannot keep the writes of " +
			"other users whole: add it, such as with --cap-add=SYS_PTRACE, or pass --allow-other=false")
	}
	return nil
}

// isMapped reports whether the id map of t in the file mapName contains id, an id of this process's namespace.
func (t Thread) isMapped(mapName string, id uint32) bool {
	for line := range strings.Lines(string(t.readFile(mapName))) {
		var inner, outer, count uint64
		_, err := fmt.Sscan(line, &inner, &outer, &count)
		if err == nil && outer <= uint64(id) && uint64(id) < outer+count {
			return true
		}
	}
	return false
}
