package fusedev

import "golang.org/x/sys/unix"

// GetNumber returns the st_dev of the files of the mount, or 0 if it is unknown.
func (d *Device) GetNumber() uint64 { return d.number }

// readDeviceNumber sends no request to the mount on directory.
func readDeviceNumber(directory string) uint64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, directory, unix.AT_STATX_DONT_SYNC, 0, &stat) != nil {
		return 0
	}
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor)
}
