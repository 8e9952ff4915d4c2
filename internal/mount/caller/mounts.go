package caller

import (
	"bytes"
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// HasMountAt reports whether something is mounted on or below an entry of the file system device that is called name.
// It reads the mount table of the thread mounter. If that is 0 or has ended, it reads those of all processes.
func HasMountAt(mounter Thread, device uint64, name string) bool {
	if table := mounter.readFile("mountinfo"); len(table) > 0 {
		return hasMountInTable(table, device, name)
	}
	isSearched := map[string]bool{}
	for _, process := range listProcesses() {
		namespace, err := os.Readlink(process.getPath("ns/mnt"))
		if err == nil && isSearched[namespace] {
			continue
		}
		table := process.readFile("mountinfo")
		if hasMountInTable(table, device, name) {
			return true
		}
		isSearched[namespace] = len(table) > 0
	}
	return false
}

func hasMountInTable(table []byte, device uint64, name string) bool {
	mounts, _ := mountinfo.GetMountsFromReader(bytes.NewReader(table), nil)
	ownByID := map[int]*mountinfo.Info{}
	for _, mount := range mounts {
		if unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == device {
			ownByID[mount.ID] = mount
		}
	}
	return slices.ContainsFunc(mounts, func(mount *mountinfo.Info) bool {
		parent := ownByID[mount.Parent]
		if parent == nil {
			return false
		}
		path := parent.Root + "/" + strings.TrimPrefix(mount.Mountpoint, parent.Mountpoint)
		return slices.Contains(strings.Split(path, "/"), name)
	})
}
