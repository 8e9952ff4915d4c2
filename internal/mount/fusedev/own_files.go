package fusedev

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// A process must not use the mount that it takes over: its call would wait for the process itself. Even a fork closes
// each descriptor, which is a request, and a descriptor would keep the flock of the shell that has passed it on.

// LeaveMount closes the descriptors that this process has inherited on the mount with the st_dev device. It fails if
// a file that the process needs is there, such as one of pathsByRole. An empty path is ignored.
func LeaveMount(device uint64, pathsByRole map[string]string) error {
	pathsByRole["the working directory"], pathsByRole["the executable"] = "/proc/self/cwd", "/proc/self/exe"
	for descriptor, role := range []string{"standard input", "standard output", "standard error"} {
		pathsByRole[role] = fmt.Sprint("/proc/self/fd/", descriptor)
	}
	for role, path := range pathsByRole {
		if path != "" && readDeviceNumber(path) == device {
			return fmt.Errorf("%s must not be on the mount, which cannot serve its own process", role)
		}
	}
	entries, err := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		if readDeviceNumber("/proc/self/fd/"+entry.Name()) == device {
			descriptor, _ := strconv.Atoi(entry.Name())
			_ = unix.Close(descriptor) // An error is that of the program which has written the file.
		}
	}
	return err
}
