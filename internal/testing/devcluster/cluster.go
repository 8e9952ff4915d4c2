// Package devcluster runs a complete cluster on one machine, each node and each mount in its own
// process, and injects faults into it. `duplexfs dev`, the benchmarks and the end-to-end tests use it.
//
// Starting a process flushes the caller's open files, so a caller must not start one while it has
// a file open on a paused mount.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

const (
	logsDirectory       = "logs"
	maxConcurrentMounts = 32
)

// Cluster is a set of running processes. It restarts none of them by itself.
type Cluster struct {
	// Config has its defaults filled in.
	Config Config
	// Info is the content of cluster.json when Start returned. The file also follows Restart and AddHost.
	Info Info
	// Authority signs the certificates of gateways, hosts and administrators.
	Authority *pki.Authority

	Gateways, Stores, Hosts []*Process

	relays    []*Process
	hostCount atomic.Int64
	stopOnce  sync.Once
	lockFile  *os.File

	mutex           sync.Mutex // Guards appends to Hosts, the fields below and cluster.json.
	state           *savedState
	reservedSockets []int
}

// Start runs the cluster that config describes and returns once it serves. ctx bounds only the startup.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	config.StoreProfile = cmp.Or(config.StoreProfile, "local")
	if err := config.validate(); err != nil {
		return nil, err
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	config.Binary = cmp.Or(config.Binary, executable)
	cluster := &Cluster{Config: config}
	if err := cluster.lockDirectory(); err != nil {
		return nil, err
	}
	if err = cluster.defineProcesses(); err == nil {
		err = cluster.RestartAll(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	cluster.Info = cluster.describeProcesses()
	return cluster, nil
}

// WithCluster calls use between Start and Stop. If config.Directory is empty, the cluster runs in a
// temporary directory that is deleted afterwards.
func WithCluster(ctx context.Context, config Config, use func(*Cluster) error) (err error) {
	if config.Directory == "" {
		if config.Directory, err = os.MkdirTemp("", "duplexfs-"); err != nil {
			return err
		}
		defer os.RemoveAll(config.Directory)
	}
	cluster, err := Start(ctx, config)
	if err != nil {
		return err
	}
	return errors.Join(use(cluster), cluster.Stop())
}

// InfoPath returns the path of cluster.json.
func (c *Cluster) InfoPath() string { return c.joinPath(InfoFile) }

// StoreAdmin returns a client of the simulated store's admin API.
func (c *Cluster) StoreAdmin() *control.Client { return c.Info.StoreAdmin() }

// ListProcesses returns the stores, the gateways and the mounts.
func (c *Cluster) ListProcesses() []*Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Concat(c.Stores, c.Gateways, c.Hosts)
}

// KillAll kills all processes at the same time.
func (c *Cluster) KillAll() { runOnEach(c.ListProcesses(), (*Process).Kill) }

// RestartAll starts each process that is not running, and returns once every node is healthy, so that
// the cluster tolerates the next fault.
func (c *Cluster) RestartAll(ctx context.Context) error {
	if len(c.Stores) > 0 {
		if err := startProcesses(ctx, c.Stores, len(c.Stores)); err != nil {
			return err
		}
		if err := waitUntilReady(ctx, "the store", c.Stores, c.StoreAdmin().CheckReady); err != nil {
			return err
		}
	}
	if err := startProcesses(ctx, c.relays, 1); err != nil {
		return err
	}
	if err := startProcesses(ctx, c.Gateways, len(c.Gateways)); err != nil {
		return err
	}
	nodes := slices.Concat(c.Stores, c.Gateways)
	for _, node := range nodes {
		if err := c.awaitNode(ctx, node, nodes); err != nil {
			return err
		}
	}
	if err := startProcesses(ctx, c.Hosts, maxConcurrentMounts); err != nil {
		return err
	}
	return c.publishInfo()
}

// Stop unmounts, stops all processes and removes cluster.json. The data stays. Later calls do nothing.
func (c *Cluster) Stop() (err error) {
	c.stopOnce.Do(func() {
		for _, processes := range [][]*Process{c.Hosts, c.Gateways, c.Stores, c.relays} {
			runOnEach(processes, (*Process).Stop)
		}
		err = c.removeRuntimeFiles()
		for _, socket := range c.reservedSockets {
			err = errors.Join(err, unix.Close(socket))
		}
		// An explicit unlock also covers a descriptor that a concurrent fork has not closed yet.
		err = errors.Join(err, unix.Flock(int(c.lockFile.Fd()), unix.LOCK_UN), c.lockFile.Close())
	})
	return err
}

func (c *Cluster) joinPath(elements ...string) string {
	return filepath.Join(c.Config.Directory, filepath.Join(elements...))
}

// lockDirectory creates the directory, resolves its path to the form that the mount table uses,
// and excludes a second cluster from it.
func (c *Cluster) lockDirectory() (err error) {
	if err := os.MkdirAll(c.joinPath(logsDirectory), 0o755); err != nil {
		return err
	}
	if c.Config.Directory, err = filepath.Abs(c.Config.Directory); err != nil {
		return err
	}
	if c.Config.Directory, err = filepath.EvalSymlinks(c.Config.Directory); err != nil {
		return err
	}
	if c.lockFile, err = os.Open(c.Config.Directory); err != nil {
		return err
	}
	if err := unix.Flock(int(c.lockFile.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		c.lockFile.Close()
		return fmt.Errorf("another cluster is running in %s: %w", c.Config.Directory, err)
	}
	return nil
}

func (c *Cluster) removeRuntimeFiles() error {
	return errors.Join(DetachMount(c.joinPath(mountsDirectory)), os.RemoveAll(c.InfoPath()))
}

func (c *Cluster) defineProcesses() (err error) {
	if err := c.removeRuntimeFiles(); err != nil {
		return err
	}
	if c.state, err = loadState(&c.Config); err != nil {
		return err
	}
	if err := c.defineStores(); err != nil {
		return err
	}
	if err := c.defineGateways(); err != nil {
		return err
	}
	if err := c.defineNetwork(); err != nil {
		return err
	}
	for range c.Config.Hosts {
		if _, err := c.defineHost(pki.Identity{}, nil); err != nil {
			return err
		}
	}
	return c.saveState()
}

func (c *Cluster) publishInfo() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writeJSON(InfoFile, c.describeProcesses())
}

func (c *Cluster) describeProcesses() Info {
	info := c.Info
	info.Gateways, info.Stores, info.Mounts = describeNodes(c.Gateways), describeNodes(c.Stores), []MountInfo{}
	for _, host := range c.Hosts {
		info.Mounts = append(info.Mounts, MountInfo{
			Host: host.Name, Path: host.MountPath, PID: host.PID(), DebugAddress: host.DebugAddress,
		})
	}
	return info
}

func describeNodes(nodes []*Process) []NodeInfo {
	infos := []NodeInfo{}
	for _, node := range nodes {
		infos = append(infos, NodeInfo{
			ID: node.ID, PID: node.PID(), Address: node.Address, HTTPAddress: node.HTTPAddress, DebugAddress: node.DebugAddress,
		})
	}
	return infos
}

func startProcesses(ctx context.Context, processes []*Process, concurrency int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, process := range processes {
		if !process.IsRunning() {
			group.Go(func() error { return process.start(ctx) })
		}
	}
	return group.Wait()
}

func runOnEach(processes []*Process, action func(*Process)) {
	var group sync.WaitGroup
	for _, process := range processes {
		group.Go(func() { action(process) })
	}
	group.Wait()
}
