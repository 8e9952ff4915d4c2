package main

import (
	"path/filepath"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// convertPathArgument returns the path below the root of the file system that argument names. That is
// argument itself, unless it is an absolute path inside a mount of this machine.
func convertPathArgument(argument string) (string, error) {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("fuse.duplexfs"))
	for _, mount := range mounts {
		if relative, isInside := strings.CutPrefix(filepath.Clean(argument)+"/", mount.Mountpoint+"/"); isInside {
			_, subdirectory, _ := strings.Cut(mount.Source, ":/")
			return filepath.Join("/", subdirectory, mount.Root, relative), nil
		}
	}
	return argument, err
}
