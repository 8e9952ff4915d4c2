package caller

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// IsInGroup reports whether gid is a supplementary group of t.
func (t Thread) IsInGroup(gid uint32) bool {
	return slices.Contains(parseLine(t.readFile("status"), "Groups"), strconv.FormatUint(uint64(gid), 10))
}

// IsCapable reports whether t has capability, a unix.CAP_ number, for a file whose owner is uid and gid. In a
// user namespace that needs a mapping of both ids.
func (t Thread) IsCapable(capability int, uid, gid uint32) bool {
	effective := parseMask(t.readFile("status"), "CapEff")
	return effective&(1<<capability) != 0 && t.isMapped("uid_map", uid) && t.isMapped("gid_map", gid)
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
