// Package testbuild builds the executable on which the checker can inject every fault: one with
// the failpoint switches and with a wall clock that another process can shift.
//
// The shift is compiled into the time package through `go build -overlay`, so it reaches every
// library, needs no hook in product code, and never changes the machine's clock.
package testbuild

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"
)

// ClockVariable names the environment variable that holds the directory of clock offset files.
// At its start, a process of a test build creates the file named after its process id and maps it.
const ClockVariable = "DUPLEXFS_CLOCK_DIRECTORY"

const (
	clockRead    = "sec, nsec, mono := runtimeNow()\n"
	offsetSource = `package time

import (
	"syscall"
	"unsafe"
)

var clockOffsetSeconds = new(int64)

func init() {
	directory, isSet := syscall.Getenv("` + ClockVariable + `")
	if !isSet {
		return
	}
	path := directory + "/" + string(appendInt(nil, syscall.Getpid(), 0))
	descriptor, err := syscall.Open(path, syscall.O_RDWR|syscall.O_CREAT|syscall.O_TRUNC, 0o600)
	if err == nil {
		defer syscall.Close(descriptor)
		err = syscall.Ftruncate(descriptor, 8)
	}
	var mapping []byte
	if err == nil {
		mapping, err = syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	}
	if err != nil {
		panic("map clock offset " + path + ": " + err.Error())
	}
	clockOffsetSeconds = (*int64)(unsafe.Pointer(&mapping[0]))
}
`
)

// BuildPackage compiles the main package packagePath to outputPath. It needs the Go toolchain.
func BuildPackage(ctx context.Context, packagePath, outputPath string) error {
	directory, err := os.MkdirTemp("", "duplexfs-overlay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := writeOverlay(ctx, directory)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-tags", "failpoint", "-overlay", overlayPath,
		"-o", outputPath, packagePath)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go build %s: %w: %s", packagePath, err, output)
	}
	return nil
}

func writeOverlay(ctx context.Context, directory string) (string, error) {
	goRoot, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	packageDirectory := filepath.Join(string(bytes.TrimSpace(goRoot)), "src", "time")
	source, err := os.ReadFile(filepath.Join(packageDirectory, "time.go"))
	if err != nil {
		return "", err
	}
	if count := bytes.Count(source, []byte(clockRead)); count != 1 {
		return "", fmt.Errorf("time.go of this Go version has %d lines %q, expected 1", count, clockRead)
	}
	replacements := map[string]string{}
	for name, content := range map[string][]byte{
		"time.go":   bytes.Replace(source, []byte(clockRead), []byte(clockRead+"sec += *clockOffsetSeconds\n"), 1),
		"offset.go": []byte(offsetSource),
	} {
		replacements[filepath.Join(packageDirectory, name)] = filepath.Join(directory, name)
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600))
}

// SetClockOffset shifts the wall clock of process pid by offset, in whole seconds. It returns
// fs.ErrNotExist if that process is not a test build.
func SetClockOffset(clockDirectory string, pid int, offset time.Duration) error {
	file, err := os.OpenFile(filepath.Join(clockDirectory, strconv.Itoa(pid)), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(offset/time.Second)), file.Close())
}
