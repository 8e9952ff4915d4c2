// Package sessionhost owns the hosts that a benchmark runs inside its own process. Each has its own certificate,
// connections and lease, and calls the client core as a mount would. Without FUSE, a few cores can load the gateways.
package sessionhost

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/remote"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const (
	// cacheBytes is less than that of a mount, because hundreds of hosts share one heap.
	cacheBytes         = 2 << 20
	maxDirectoryCount  = 4096
	connectWorkerCount = 32
)

// Host implements bench.Host. It is safe for concurrent use.
type Host struct {
	name    string
	router  *membership.Router
	session *session.Session

	mutex sync.Mutex
	// directories is emptied when it reaches maxDirectoryCount. Each path walk adds the entries that it needs.
	directories map[model.InodeID]directory
}

type directory struct {
	location   model.Location
	attributes model.Attributes
}

// WithHosts connects count hosts to the development cluster of info, calls use, and closes them.
func WithHosts(ctx context.Context, info *devcluster.Info, count int, use func([]bench.Host) error) error {
	authority, err := info.LoadAuthority()
	if err != nil {
		return fmt.Errorf("load the authority that signs the certificates of in-process hosts: %w", err)
	}
	tlsDirectory, err := os.MkdirTemp("", "duplexfs-hosts-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(tlsDirectory)
	hosts, namePrefix := make([]bench.Host, count), "bench-"+strings.ToLower(rand.Text()[:6])
	defer closeHosts(hosts)
	err = bench.RunParallel(ctx, "connecting hosts", connectWorkerCount, count, func(_, index int) error {
		identity := pki.Identity{Role: pki.RoleHost, Name: fmt.Sprint(namePrefix, "-", index)}
		hostDirectory := filepath.Join(tlsDirectory, identity.Name)
		err := authority.IssueDirectory(identity, hostDirectory)
		if err == nil {
			hosts[index], err = connectHost(ctx, info, hostDirectory)
		}
		return err
	})
	if err != nil {
		return err
	}
	return use(hosts)
}

func connectHost(ctx context.Context, info *devcluster.Info, tlsDirectory string) (bench.Host, error) {
	credentials, err := pki.LoadCredentials(tlsDirectory)
	if err != nil {
		return nil, err
	}
	mux := rpc.NewMux()
	host := &Host{
		name:        credentials.Identity().Name,
		router:      membership.NewRouter(info.GetGatewayAddresses(), credentials, mux),
		directories: map[model.InodeID]directory{},
	}
	config := session.Config{Config: remote.Config{
		Timeout: time.Minute, CacheBytes: cacheBytes, DirectHandover: true, SimulatedRoundTrip: info.RoundTrip,
	}}
	host.session, err = session.Connect(ctx, host.router, mux, config, singleProgram{})
	if err != nil {
		host.router.Close()
		return nil, fmt.Errorf("connect host %s: %w", host.name, err)
	}
	client := host.session.Remote()
	client.SetDirectoryObserver(host)
	client.Go(func() { host.router.PollTopology(client.Context()) })
	return host, nil
}

func closeHosts(hosts []bench.Host) {
	var closers sync.WaitGroup
	for _, connected := range hosts {
		if connected != nil {
			host := connected.(*Host)
			closers.Go(func() {
				host.session.Close()
				host.router.Close()
			})
		}
	}
	closers.Wait()
}

// GetRoot implements bench.Host.
func (h *Host) GetRoot() string { return h.name + ":/" }

// RecallDirectory implements remote.DirectoryObserver. Each path walk asks the client core, so nothing is dropped.
func (*Host) RecallDirectory(model.InodeID) {}

// DescribeDirectory implements remote.DirectoryObserver.
func (h *Host) DescribeDirectory(id model.InodeID) (model.Location, model.Attributes, bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	known, isKnown := h.directories[id]
	return known.location, known.attributes, isKnown
}

func (h *Host) recordDirectory(location model.Location, stat *model.Stat) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.directories) >= maxDirectoryCount {
		clear(h.directories)
	}
	h.directories[stat.Inode] = directory{location, stat.Attributes}
}

// resolveParent looks up each directory of key, and returns the location of its last name.
func (h *Host) resolveParent(key string) (model.Location, error) {
	location := model.Location{Directory: h.session.Remote().Root().Inode}
	for {
		var isDirectory bool
		location.Name, key, isDirectory = strings.Cut(key, "/")
		if !isDirectory {
			return location, nil
		}
		entry, err := h.session.LookupName(location, remote.LookupOptions{})
		if err != nil {
			return location, err
		}
		h.recordDirectory(location, &entry.Stat)
		location.Directory = entry.Stat.Inode
	}
}

// singleProgram is the session.FrontEnd of a host on which one program runs from start to end.
type singleProgram struct{}

func (singleProgram) ListAncestors(session.ActorID) []session.ActorID   { return nil }
func (singleProgram) IsKilled(session.Caller) bool                      { return false }
func (singleProgram) MayActFor(session.ActorID, session.Claim) bool     { return true }
func (singleProgram) HasDescriptor(session.ActorID, session.Claim) bool { return false }

func (singleProgram) SelectInheritedClaims(session.ActorID, []session.Claim) []session.Claim {
	return nil
}
func (singleProgram) HasEnded(session.ActorID) bool        { return false }
func (singleProgram) PrecedesSession(session.ActorID) bool { return false }
