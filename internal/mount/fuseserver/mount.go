package fuseserver

import (
	"context"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/client/session"
	"duplexfs.dev/duplexfs/internal/mount/caller"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
	"duplexfs.dev/duplexfs/internal/mount/versionsfs"
)

// Mount presents a session on a device. Attach or Restore gives it that.
type Mount struct {
	server    *server
	versions  *versionsfs.FileSystem
	processes *Processes
	claims    *claimRegistry
}

// NewMount does no I/O. processes is the front end of host.
func NewMount(host *session.Session, processes *Processes, config Config) *Mount {
	s := &server{
		RawFileSystem: fuse.NewDefaultRawFileSystem(),
		config:        config,
		session:       host,
		remote:        host.Remote(),
		errorLogging:  rate.Sometimes{First: 10, Interval: time.Second},
		pageCachers:   map[*node]struct{}{},
		activeReaders: setByOpener[*node]{},
		mappers:       setByOpener[*description]{},
		appenders:     setByOpener[*description]{},
		editors:       setByOpener[*description]{},
		descriptions:  map[uint64]*description{},
		listings:      map[uint64]*listing{},
	}
	host.SetAccessCheck(s.checkOpenerAccess)
	claims := &claimRegistry{
		refusalLogging: rate.Sometimes{Interval: time.Minute}, registrationByID: map[uint64]caller.Registration{},
	}
	host.SetClaimRegistry(claims)
	versions := versionsfs.Wrap(s, versionsfs.Config{
		Gateway:         s.remote,
		GetDirectory:    func(id uint64) model.InodeID { return s.makeLocation(id, "").Directory },
		ConvertError:    s.convertError,
		Has32BitNumbers: config.Has32BitNumbers,
	})
	return &Mount{server: s, versions: versions, processes: processes, claims: claims}
}

// Attach gives m a new device. Its session must be connected.
func (m *Mount) Attach(device *fusedev.Device) {
	s := m.server
	s.device, s.isRootSquashed = device, s.remote.Terms().RootSquash
	s.addRoot(s.remote.Root().Location, s.remote.GetInitialRootStat())
}

// GetDevice follows Attach or Restore.
func (m *Mount) GetDevice() *fusedev.Device { return m.server.device }

// ShareClaims makes m fence the programs that have lost a lock on the earlier and concurrent mounts of identity, and
// lets those fence its own. stop must precede the Close of the session, even after an error.
func (m *Mount) ShareClaims(identity caller.Host) (stop func(), err error) {
	return m.claims.shared.Close, m.claims.shared.Open(identity, m.server.device.GetNumber())
}

// Serve answers requests until the device is unmounted or ctx ends, or fails with fusedev.ErrTakenOver.
func (m *Mount) Serve(ctx context.Context) error {
	s := m.server
	s.remote.SetLockDeadlineObserver(m.claims.shared.SetDeadline)
	s.remote.SetDirectoryObserver(s)
	s.device.SetCachedLookup(s.answerLeasedLookup)
	return s.device.Serve(ctx, m.versions, fuse.MountOptions{
		Name:               "duplexfs",
		Debug:              s.config.LogsRequests,
		MaxBackground:      maxBackgroundCount,
		EnableLocks:        true,
		DisableReadDirPlus: true,
		ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DIRECT_IO_ALLOW_MMAP |
			fuse.CAP_NO_EXPORT_SUPPORT,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH,
	})
}
