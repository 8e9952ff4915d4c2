package process

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// IsMount reports whether c attaches a mount to a path.
func (c Call) IsMount() bool { return c[0] == unix.SYS_MOUNT || c[0] == unix.SYS_MOVE_MOUNT }

// MayMount reports whether t has CAP_SYS_ADMIN in its user namespace.
func (t Thread) MayMount() bool { return t.hasCapability(unix.CAP_SYS_ADMIN) }

// HasMountAt reports whether the mount namespace of t has a mount on a file or directory of device whose path has the
// component name. isKnown is false if t has ended.
func (t Thread) HasMountAt(device uint64, name string) (hasMount, isKnown bool) {
	mounts, _ := mountinfo.GetMountsFromReader(bytes.NewReader(t.readFile("mountinfo")), nil)
	parentByID := map[int]*mountinfo.Info{}
	for _, mount := range mounts {
		if unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == device {
			parentByID[mount.ID] = mount
		}
	}
	return slices.ContainsFunc(mounts, func(mount *mountinfo.Info) bool {
		parent := parentByID[mount.Parent]
		if parent == nil {
			return false
		}
		path := parent.Root + "/" + strings.TrimPrefix(mount.Mountpoint, parent.Mountpoint)
		return slices.Contains(strings.Split(path, "/"), name)
	}), len(mounts) > 0
}

// HasMountInAnyNamespace is Thread.HasMountAt for each mount namespace that has a process.
func HasMountInAnyNamespace(device uint64, name string) bool {
	isChecked := map[string]bool{}
	return slices.ContainsFunc(listProcesses(), func(member Thread) bool {
		namespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", member))
		if err == nil && isChecked[namespace] {
			return false
		}
		hasMount, isKnown := member.HasMountAt(device, name)
		isChecked[namespace] = isKnown
		return hasMount
	})
}
