package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
)

// addPathCommand is addSystemCommand for a command whose arguments are paths. run receives them
// relative to the root of the file system.
func addPathCommand(group *cobra.Command, timeout time.Duration, run func(context.Context, systemCall) error, command *cobra.Command) *cobra.Command {
	command.Long = cmp.Or(command.Long, command.Short+".") + "\nA path that is not inside a mount of this machine is relative to the root of the file system."
	return addSystemCommand(group, timeout, func(ctx context.Context, call systemCall) (err error) {
		for index, argument := range call.arguments {
			if call.arguments[index], err = convertPathArgument(ctx, admin.NewClient(call.client.Router), argument); err != nil {
				return fmt.Errorf("resolve the path %q: %w", argument, err)
			}
		}
		return run(ctx, call)
	}, command)
}

// convertPathArgument returns the path below the root of the file system that argument names. The
// path need not exist. A symlink that is inside a mount and ends the path is not followed.
func convertPathArgument(ctx context.Context, client *admin.Client, argument string) (string, error) {
	path := filepath.Clean(argument)
	if !filepath.IsAbs(path) {
		workingDirectory, err := syscall.Getwd()
		if err != nil {
			return "", err
		}
		path = filepath.Join(workingDirectory, path)
	}
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("fuse.duplexfs"))
	converted, isInside, ancestor := argument, false, "/"
	names := strings.Split(path[1:], "/")
	for index, name := range names {
		rest := filepath.Join(names[index+1:]...)
		ancestor = filepath.Join(ancestor, name)
		mount := findMount(mounts, ancestor)
		if mount == nil && (!isInside || rest != "") {
			if resolved, err := filepath.EvalSymlinks(ancestor); err == nil && resolved != ancestor {
				target := filepath.Join(resolved, rest)
				if converted, err := convertPathArgument(ctx, client, target); converted != target {
					return converted, err
				}
				if isInside {
					return "", fmt.Errorf("the symlink %q leads out of the mount", ancestor)
				}
				break
			}
		} else if mount != nil {
			root, err := getMountRoot(ctx, client, mount)
			if err != nil {
				return "", err
			}
			converted, isInside = filepath.Join("/", root, rest), true
		}
	}
	return converted, err
}

// getMountRoot returns the current path of what mount shows. The mount table has the path that a subdirectory had when it was mounted.
func getMountRoot(ctx context.Context, client *admin.Client, mount *mountinfo.Info) (string, error) {
	if _, subdirectory, _ := strings.Cut(mount.Source, ":/"); subdirectory == "" {
		return mount.Root, nil
	}
	var stat syscall.Stat_t
	if err := syscall.Stat(mount.Mountpoint+"/", &stat); err != nil {
		return "", fmt.Errorf("find the directory of the mount %q: %w", mount.Mountpoint, err)
	}
	return client.GetDirectoryPath(ctx, model.InodeID(stat.Ino))
}

func findMount(mounts []*mountinfo.Info, mountPoint string) (found *mountinfo.Info) {
	for _, mount := range mounts {
		if mount.Mountpoint == mountPoint {
			found = mount
		}
	}
	return found
}
