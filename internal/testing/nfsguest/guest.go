// Package nfsguest boots Linux in QEMU, so that tests have the kernel's NFS client without privileges. The processor is
// emulated, since not every machine has KVM. The guest runs this machine's programs from a read-only /usr.
//
// One guest serves many tests. Each of its mounts is a separate NFS client, with a host name and a link of its own.
package nfsguest

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"syscall"
)

// machineAddress is how the guest reaches 127.0.0.1 of this machine.
const machineAddress = "10.0.2.2"

var (
	//go:embed init.sh
	initScript []byte
	//go:embed agent.py
	agentScript []byte
)

// Guest is a running virtual machine. It is safe for concurrent use.
type Guest struct {
	directory string
	control   net.Listener
	emulator  *exec.Cmd
	// ended is closed once emulator has exited.
	ended chan struct{}

	mutex sync.Mutex
	links []*Link
}

// Start boots a guest that keeps its files in directory. It returns before the boot has ended.
func Start(directory string, processorCount int) (*Guest, error) {
	cacheDirectory := cmp.Or(os.Getenv("XDG_CACHE_HOME"), filepath.Join(cmp.Or(os.Getenv("HOME"), "/tmp"), ".cache"))
	kernelDirectory := filepath.Join(cacheDirectory, "duplexfs-ci", "nfs-guest-1")
	archivePath := filepath.Join(directory, "initramfs")
	err := writeArchive(archivePath, kernelDirectory)
	if err != nil {
		return nil, fmt.Errorf("assemble the guest (run test/install-prerequisites): %w", err)
	}
	g := &Guest{directory: directory, ended: make(chan struct{})}
	g.control, err = net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	// The kernel's checks of its timers, and its watchdogs, assume a processor that is not shared.
	parameters := "console=ttyS0 loglevel=5 panic=-1 mitigations=off cryptomgr.notests no_timer_check tsc=reliable " +
		fmt.Sprintf("nowatchdog control_port=%d", getPort(g.control))
	g.emulator = exec.Command("qemu-system-x86_64",
		"-accel", "tcg", "-smp", strconv.Itoa(processorCount), "-m", "768",
		"-nodefaults", "-display", "none", "-no-reboot", "-serial", "stdio",
		"-kernel", filepath.Join(kernelDirectory, "kernel"), "-initrd", archivePath, "-append", parameters,
		"-netdev", "user,id=network,ipv6=off", "-device", "virtio-net-pci,netdev=network,romfile=",
		"-virtfs", "local,path=/usr,mount_tag=usr,security_model=none,readonly=on,multidevs=remap")
	g.emulator.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	go g.runEmulator(started)
	return g, <-started
}

// runEmulator keeps its thread, whose end would send the emulator its Pdeathsig.
func (g *Guest) runEmulator(started chan<- error) {
	runtime.LockOSThread()
	defer close(g.ended)
	defer g.control.Close()
	console, err := os.Create(filepath.Join(g.directory, "console"))
	if err == nil {
		defer console.Close()
		g.emulator.Stdout, g.emulator.Stderr = console, console
		err = g.emulator.Start()
	}
	started <- err
	if err == nil {
		_ = g.emulator.Wait() // Stop kills it. Any other end shows in the calls that then fail.
	}
}

// Stop turns the guest off.
func (g *Guest) Stop() {
	_ = g.emulator.Process.Kill() // It can have ended.
	<-g.ended
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, link := range g.links {
		link.close()
	}
}

// ReadConsole returns the messages of the kernel and of the emulator.
func (g *Guest) ReadConsole() string {
	console, _ := os.ReadFile(filepath.Join(g.directory, "console")) // It only adds to the report of a failure.
	return string(console)
}

func getPort(listener net.Listener) int { return listener.Addr().(*net.TCPAddr).Port }

// Host is one mount of the guest.
type Host struct {
	// Path is the mount point in the guest.
	Path string
	*Link
}

// Mount mounts the root of the export at serverAddress, which is on loopback. name must be unique in the guest.
func (g *Guest) Mount(ctx context.Context, name, serverAddress, options string) (*Host, error) {
	link, err := newLink(serverAddress)
	if err != nil {
		return nil, err
	}
	// The link lasts as long as the guest, which could otherwise reach a later owner of its port.
	g.mutex.Lock()
	g.links = append(g.links, link)
	g.mutex.Unlock()
	process, err := g.StartProcess()
	if err != nil {
		return nil, err
	}
	defer process.Close()
	host := &Host{Path: "/mnt/" + name, Link: link}
	// The client names itself after the host name of the namespace that mounts.
	options = fmt.Sprintf("vers=4.1,addr=%s,clientaddr=10.0.2.15,port=%d,%s", machineAddress, getPort(link.listener),
		options)
	script := fmt.Sprintf("hostname %s && mkdir %s && mount -t nfs4 -o %s %s:/ %[2]s",
		name, host.Path, options, machineAddress)
	_, err = process.Run(ctx, fmt.Sprintf(`
result = subprocess.run(["/busybox/unshare", "-u", "sh", "-c", %q], env={"PATH": "/busybox"}, stderr=subprocess.PIPE)
assert result.returncode == 0, result.stderr`, script))
	return host, err
}

// writeArchive writes the root file system in the format "newc" of cpio.
func writeArchive(path, kernelDirectory string) error {
	var archive bytes.Buffer
	add := func(name string, mode int, content []byte) {
		fields := []int{archive.Len() + 1, mode, 0, 0, 1, 0, len(content), 0, 0, 0, 0, len(name) + 1, 0}
		archive.WriteString("070701")
		for _, field := range fields {
			fmt.Fprintf(&archive, "%08x", field)
		}
		for _, part := range [][]byte{[]byte(name + "\x00"), content} {
			archive.Write(part)
			archive.Write(make([]byte, -archive.Len()&3))
		}
	}
	const directoryMode, fileMode = syscall.S_IFDIR | 0o755, syscall.S_IFREG | 0o755
	modules, err := os.ReadDir(filepath.Join(kernelDirectory, "modules"))
	busybox, busyboxErr := os.ReadFile("/bin/busybox")
	add("init", fileMode, initScript)
	add("agent.py", fileMode, agentScript)
	add("busybox", directoryMode, nil)
	add("busybox/busybox", fileMode, busybox)
	add("modules", directoryMode, nil)
	for _, module := range modules {
		content, readErr := os.ReadFile(filepath.Join(kernelDirectory, "modules", module.Name()))
		add("modules/"+module.Name(), fileMode, content)
		err = errors.Join(err, readErr)
	}
	add("TRAILER!!!", 0, nil)
	return errors.Join(err, busyboxErr, os.WriteFile(path, archive.Bytes(), 0o600))
}
