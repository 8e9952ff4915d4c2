// Package fusedev owns one connection to the kernel's FUSE driver: mounting, the request loop and
// notifications. go-fuse decodes all but the most frequent requests.
//
// It replaces go-fuse's own loop, which blocks one thread per reader and so cannot order a RELEASE
// before the next request, and which cannot expire a directory entry without unhashing it.
package fusedev

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	subtype           = "duplexfs"
	devicePath        = "/dev/fuse"
	fusermountProgram = "fusermount3"
)

// Options holds the options of the kernel's mount.
type Options struct {
	// Source is the first column of the mount table.
	Source     string
	ReadOnly   bool
	NoExec     bool
	AllowOther bool
	// EmulatesOldKernel withholds optionalCapabilities, for tests.
	EmulatesOldKernel bool
	// EmulatesRingDefect adds FUSE_ASYNC_DIO, with which more kernels have RingPositionRepeats, for tests.
	EmulatesRingDefect bool
	isGuard            bool
}

// Mount mounts a file system on directory. Its requests wait until Serve is called.
func Mount(directory string, options Options) (*Device, error) {
	directory, err := resolveDirectory(directory)
	if err != nil {
		return nil, err
	}
	if err := prepareDirectory(directory); err != nil {
		return nil, err
	}
	predecessorID, mountDevice := findPredecessor(directory), mountWithHelper
	if os.Geteuid() == 0 {
		mountDevice = mountDirectly
	}
	descriptor, err := mountDevice(directory, options)
	if err != nil {
		return nil, fmt.Errorf("mount %s: %w", directory, err)
	}
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return nil, errors.Join(err, detachMount(directory), unix.Close(descriptor))
	}
	device, err := newDevice(directory, os.NewFile(uintptr(descriptor), devicePath), options)
	device.predecessorID = predecessorID
	return device, err
}

func (o Options) listDriverOptions() []string {
	options := []string{"default_permissions", fmt.Sprintf("max_read=%d", MaxTransferBytes)}
	if o.AllowOther {
		options = append(options, "allow_other")
	}
	return options
}

func mountDirectly(directory string, options Options) (int, error) {
	descriptor, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("FUSE is required: open %s: %w", devicePath, err)
	}
	flags := uintptr(unix.MS_NOSUID | unix.MS_NODEV)
	if options.ReadOnly {
		flags |= unix.MS_RDONLY
	}
	if options.NoExec {
		flags |= unix.MS_NOEXEC
	}
	data := append(options.listDriverOptions(),
		fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=%d", descriptor, unix.S_IFDIR, os.Getegid()))
	fileSystemType := "fuse." + subtype
	if options.isGuard {
		fileSystemType = "fuse." + guardSubtype
	}
	if err := unix.Mount(options.Source, directory, fileSystemType, flags, strings.Join(data, ",")); err != nil {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

// mountWithHelper receives the device's descriptor from the setuid helper of libfuse.
func mountWithHelper(directory string, options Options) (int, error) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(sockets[0])
	helperSocket := os.NewFile(uintptr(sockets[1]), "helper socket")
	defer helperSocket.Close()
	data := append(options.listDriverOptions(),
		"fsname="+strings.NewReplacer(`\`, `\\`, ",", `\,`).Replace(options.Source), "subtype="+subtype)
	if options.ReadOnly {
		data = append(data, "ro")
	}
	if options.NoExec {
		data = append(data, "noexec")
	}
	helper := exec.Command(fusermountProgram, "-o", strings.Join(data, ","), "--", directory)
	helper.Env, helper.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{helperSocket}
	if err := runHelper(helper); err != nil {
		return 0, err
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, controlLength, _, _, err := unix.Recvmsg(sockets[0], make([]byte, 1), control,
		unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	if err != nil {
		return 0, fmt.Errorf("receive the descriptor from %s: %w", fusermountProgram, err)
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:controlLength]); len(messages) == 1 {
		if descriptors, _ := unix.ParseUnixRights(&messages[0]); len(descriptors) == 1 {
			return descriptors[0], nil
		}
	}
	return 0, fmt.Errorf("%s sent no descriptor", fusermountProgram)
}

// raiseReadAhead lets the kernel send this mount full-sized READs instead of 128 KiB ones. Only root can.
func raiseReadAhead(directory string) {
	mounts, _ := listOwnMounts(directory)
	if len(mounts) > 0 {
		top := mounts[len(mounts)-1]
		path := fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", top.Major, top.Minor)
		_ = os.WriteFile(path, fmt.Append(nil, 2*MaxTransferBytes>>10), 0)
	}
}

func runHelper(helper *exec.Cmd) error {
	if output, err := helper.CombinedOutput(); err != nil {
		return fmt.Errorf("%s (package fuse3): %w: %s", fusermountProgram, err, bytes.TrimSpace(output))
	}
	return nil
}

func detachMount(directory string) error {
	if os.Geteuid() != 0 {
		return runHelper(exec.Command(fusermountProgram, "-u", "-z", "--", directory))
	}
	if err := unix.Unmount(directory, unix.MNT_DETACH); err != nil {
		return fmt.Errorf("unmount %s: %w", directory, err)
	}
	return nil
}
