package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/mount/fuseserver"
)

// addPathCommand is addSystemCommand for a command whose arguments are paths. run receives them
// relative to the root of the file system.
func addPathCommand(
	group *cobra.Command, timeout time.Duration, run func(context.Context, systemCall) error, command *cobra.Command,
) *cobra.Command {
	command.Long = cmp.Or(command.Long, command.Short+".") +
		"\nA path that is not inside a mount of this machine is relative to the root of the file system."
	return addSystemCommand(group, timeout, func(ctx context.Context, call systemCall) (err error) {
		for index, argument := range call.arguments {
			if call.arguments[index], err = convertPathArgument(ctx, call.client.Router, argument); err != nil {
				return fmt.Errorf("resolve the path %q: %w", argument, err)
			}
		}
		return run(ctx, call)
	}, command)
}

// convertPathArgument returns the path below the root of the file system that argument names. The
// path need not exist. A symlink that is inside a mount and ends the path is not followed.
func convertPathArgument(ctx context.Context, router *membership.Router, argument string) (string, error) {
	address, rest, err := findLastAddress(argument)
	switch {
	case err != nil || address == nil:
		return argument, err
	case !sharesAuthority(address.AuthorityPEM, router.Credentials().AuthorityPEM()):
		return "", errors.New("it is in a mount of another cluster: pass the configuration of that cluster")
	case slices.Contains(rest, ".."):
		return "", fmt.Errorf("%q is not an accessible directory", rest[0])
	}
	directory, err := admin.NewClient(router).GetDirectoryPath(ctx, address.Directory)
	return filepath.Join("/", directory, address.Name, filepath.Join(rest...)), err
}

// findLastAddress lets the kernel resolve ever longer prefixes of path. It returns the address of the longest one in a
// mount, or nil, and the names after that prefix.
func findLastAddress(path string) (address *fuseserver.Address, rest []string, err error) {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("fuse.duplexfs"))
	if err != nil {
		return nil, nil, err
	}
	if !filepath.IsAbs(path) {
		path = "./" + path
	}
	names, exit := strings.Split(path, "/"), ""
	for index, name := range names {
		prefix := cmp.Or(strings.Join(names[:index+1], "/"), "/")
		absolute, _ := filepath.Abs(prefix) // Without a working directory, no mount point matches.
		isMountPoint := slices.ContainsFunc(mounts, func(mount *mountinfo.Info) bool { return mount.Mountpoint == absolute })
		if address != nil && index == len(names)-1 && name != ".." && !isMountPoint {
			break
		}
		next, err := fuseserver.ReadAddress(prefix)
		if err == nil {
			address, rest, exit = next, names[index+1:], ""
			continue
		}
		if isMountPoint || errors.Is(err, syscall.ENOTCONN) {
			return nil, nil, fmt.Errorf("query the mount at %q: %w", prefix, err)
		}
		if isOtherFileSystem := errors.Is(err, syscall.ENOTSUP) || errors.Is(err, syscall.ENODATA); !isOtherFileSystem {
			break
		}
		if address != nil {
			address, exit = nil, prefix
		}
	}
	if exit != "" {
		return nil, nil, fmt.Errorf("%q leads out of the mount", exit)
	}
	return address, rest, nil
}

// sharesAuthority is true for two machines of one cluster, also during a rotation.
func sharesAuthority(leftPEM, rightPEM []byte) bool {
	for block, rest := pem.Decode(leftPEM); block != nil; block, rest = pem.Decode(rest) {
		if bytes.Contains(rightPEM, pem.EncodeToMemory(block)) {
			return true
		}
	}
	return false
}
