package process

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// IsInGroup reports whether gid is a supplementary group of t.
func (t Thread) IsInGroup(gid uint32) bool {
	return slices.Contains(t.readStatusLine("Groups"), strconv.FormatUint(uint64(gid), 10))
}

// IsCapable reports whether t has capability, a unix.CAP_ number, for a file whose owner is uid and gid. In a
// user namespace that needs a mapping of both ids.
func (t Thread) IsCapable(capability int, uid, gid uint32) bool {
	return t.hasCapability(capability) && t.isMapped("uid_map", uid) && t.isMapped("gid_map", gid)
}

func (t Thread) hasCapability(capability int) bool {
	effective, _ := strconv.ParseUint(strings.Join(t.readStatusLine("CapEff"), ""), 16, 64)
	return effective&(1<<capability) != 0
}

func (t Thread) readStatusLine(name string) []string {
	_, rest, _ := bytes.Cut(t.readFile("status"), []byte("\n"+name+":"))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	return strings.Fields(string(line))
}

// isMapped reports whether the id map of t with the file name mapName contains id, an id of this process's namespace.
func (t Thread) isMapped(mapName string, id uint32) bool {
	for line := range strings.Lines(string(t.readFile(mapName))) {
		var inner, outer, count uint64
		if _, err := fmt.Sscan(line, &inner, &outer, &count); err == nil && outer <= uint64(id) && uint64(id) < outer+count {
			return true
		}
	}
	return false
}
