package main

import (
	"path"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/mount/fstab"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
	"duplexfs.dev/duplexfs/internal/platform/pki"
)

// mountDevice needs no gateway, so that calls wait for one instead of reaching the local directory.
func mountDevice(directory string, identity pki.Identity, options *mountFlags) (*fusedev.Device, error) {
	subdirectory := path.Clean("/" + options.client.Subdirectory)[1:]
	if subdirectory == "" {
		subdirectory = strings.Join(keymap.EncodePrefix(identity.Prefix), "/")
	}
	options.kernel.Source = fstab.FormatSource(options.gateways, subdirectory)
	options.kernel.ReadOnly = options.kernel.ReadOnly || identity.ReadOnly
	return fusedev.Mount(directory, options.kernel)
}
