// Package fstab owns the interface to mount(8), which runs this program as mount.duplexfs for
// `mount -t duplexfs` and for /etc/fstab.
package fstab

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"
)

const (
	// HelperName is the program name under which mount(8) runs the helper.
	HelperName     = "mount.duplexfs"
	defaultLogPath = "/var/log/duplexfs-mount.log"
)

// ignoredOptions are for mount(8) itself, or state what always holds.
var ignoredOptions = []string{
	"defaults", "auto", "noauto", "nofail", "_netdev", "user", "users", "nouser", "comment",
	"rw", "exec", "async", "nosuid", "nodev", "noatime", "nodiratime", "relatime",
}

// FormatSource returns the first column of the mount table: GATEWAYS:/SUBDIRECTORY.
func FormatSource(gateways []string, subdirectory string) string {
	return strings.Join(gateways, ",") + ":/" + subdirectory
}

// ConvertArguments turns `SOURCE DIRECTORY [-sfnv] [-o OPTIONS]` into the arguments of `duplexfs
// mount`. Each option is a flag of that command without its dashes. The result is nil for a dry run.
func ConvertArguments(arguments []string) ([]string, error) {
	flags := pflag.NewFlagSet(HelperName, pflag.ContinueOnError)
	options := flags.StringSliceP("options", "o", nil, "flags of duplexfs mount, without their dashes")
	isDryRun := flags.BoolP("fake", "f", false, "do not mount")
	flags.StringP("types", "t", "", "ignored")
	for _, name := range []string{"sloppy", "no-mtab", "verbose"} {
		flags.BoolP(name, name[:1], false, "ignored")
	}
	if err := flags.Parse(arguments); err != nil || *isDryRun {
		return nil, err
	}
	if flags.NArg() != 2 {
		return nil, fmt.Errorf("usage: %s GATEWAY[,GATEWAY...][:/SUBDIRECTORY] DIRECTORY [-o OPTIONS]", HelperName)
	}
	converted := []string{"mount", "--log-file=" + defaultLogPath}
	gateways, subdirectory, _ := strings.Cut(flags.Arg(0), ":/")
	// mount(8) makes the source absolute if the working directory has a file of that name.
	if filepath.Base(gateways) != "duplexfs" && gateways != "" { // otherwise the configuration file names them
		converted = append(converted, "--gateways="+gateways)
	}
	if subdirectory != "" {
		converted = append(converted, "--subdirectory="+subdirectory)
	}
	for _, option := range *options {
		switch name, _, _ := strings.Cut(option, "="); {
		case name == "ro":
			converted = append(converted, "--read-only")
		case name != "" && !slices.Contains(ignoredOptions, name) && !strings.HasPrefix(name, "x-"):
			converted = append(converted, "--"+option)
		}
	}
	return append(converted, "--notify-parent", "--", flags.Arg(1)), nil
}

// RunHelper starts the mount in its own session, and returns once it serves or has failed.
func RunHelper(arguments []string) error {
	converted, err := ConvertArguments(arguments)
	if converted == nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	mount := exec.Command(executable, converted...)
	mount.Args[0], mount.Stderr, mount.SysProcAttr = "duplexfs", os.Stderr, &syscall.SysProcAttr{Setsid: true}
	output, err := mount.StdoutPipe()
	if err == nil {
		err = mount.Start()
	}
	if err != nil {
		return err
	}
	if notification, _ := io.ReadAll(output); len(notification) > 0 {
		return nil
	}
	return errors.Join(errors.New("the mount did not start"), mount.Wait())
}

// OpenLog opens path, and returns the function that makes it the standard error of this process.
func OpenLog(path string) (redirect func() error, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("--log-file: %w", err)
	}
	return func() error { return errors.Join(unix.Dup2(int(file.Fd()), unix.Stderr), file.Close()) }, nil
}

// NotifyParent lets RunHelper return.
func NotifyParent() error {
	_, err := fmt.Println("mounted")
	return errors.Join(err, unix.Dup2(unix.Stderr, unix.Stdout))
}
