package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/pki"
)

const (
	fusermountProgram = "fusermount3"
	mountsDirectory   = "mnt"
)

// AddHost starts one more mount, with extraArgs after Config.MountArgs.
func (c *Cluster) AddHost(ctx context.Context, extraArgs ...string) (*Process, error) {
	return c.AddRestrictedHost(ctx, pki.Identity{}, extraArgs...)
}

// AddRestrictedHost is AddHost with the Prefix, ReadOnly and RootSquash of restrictions in the
// host's certificate.
func (c *Cluster) AddRestrictedHost(
	ctx context.Context, restrictions pki.Identity, extraArgs ...string,
) (*Process, error) {
	host, err := c.defineHost(restrictions, extraArgs)
	if err != nil {
		return nil, err
	}
	return host, host.Restart(ctx)
}

func (c *Cluster) defineHost(identity pki.Identity, extraArgs []string) (*Process, error) {
	identity.Role, identity.Name = pki.RoleHost, fmt.Sprintf("h%d", c.hostCount.Add(1)-1)
	host, err := c.defineProcess("mount", c.Authority, identity)
	if err != nil {
		return nil, err
	}
	host.MountPath = c.joinPath(mountsDirectory, host.Name)
	host.environment = append(host.environment, "DUPLEXFS_MOUNT_SIMULATED_ROUND_TRIP="+c.Config.RoundTrip.String())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	addresses := (&Info{Gateways: describeNodes(c.Gateways)}).GetGatewayAddresses()
	host.Args = slices.Concat(host.Args, []string{
		host.MountPath, "--gateways", strings.Join(addresses, ","),
	}, c.Config.MountArgs, extraArgs)
	c.Hosts = append(c.Hosts, host)
	return host, os.MkdirAll(host.MountPath, 0o755)
}

// checkMounted reads the mount table instead of calling stat, which blocks on a paused mount.
func checkMounted(path string) error {
	mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(path))
	if err == nil && len(mounts) == 0 {
		return fmt.Errorf("nothing is mounted on %s", path)
	}
	return err
}

// checkServing waits for the first answer of the mount on path, which exists before it has reached a gateway.
func checkServing(ctx context.Context, path string) error {
	err := checkMounted(path)
	if err != nil {
		return err
	}
	answered := make(chan error, 1)
	go func() { answered <- unix.Statfs(path, &unix.Statfs_t{}) }() // It ends with the mount's process.
	select {
	case err = <-answered:
		return cmp.Or(err, checkMounted(path)) // A mount that fails to start uncovers the local directory.
	case <-ctx.Done():
		return ctx.Err()
	}
}

// DetachMount lazily unmounts the FUSE file systems at or below path.
func DetachMount(path string) error {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(path))
	for _, mount := range mounts {
		if !strings.HasPrefix(mount.FSType, "fuse") {
			continue
		}
		var unmountErr error
		if os.Geteuid() == 0 {
			unmountErr = unix.Unmount(mount.Mountpoint, unix.MNT_DETACH)
		} else {
			unmountErr = exec.Command(fusermountProgram, "-uz", mount.Mountpoint).Run()
		}
		if unmountErr != nil && checkMounted(mount.Mountpoint) == nil {
			err = errors.Join(err, fmt.Errorf("unmount %s: %w", mount.Mountpoint, unmountErr))
		}
	}
	return err
}
