package fuseserver

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// These attributes cannot be changed. They are not listed, so that no program copies them.
const (
	stateAttribute   = userNamespace + "duplexfs.state"
	versionAttribute = userNamespace + "duplexfs.version"
)

func isSyncAttribute(name string) bool { return name == stateAttribute || name == versionAttribute }

func (s *server) getSyncAttribute(header *fuse.InHeader, name string, target []byte) (uint32, fuse.Status) {
	file := s.viewNode(header.NodeId)
	if file.stat.Kind != model.KindFile {
		return 0, fuse.ENODATA
	}
	state, err := s.session.GetSyncState(file.ref)
	switch {
	case err != nil:
		return 0, s.convertQueryError(header, err)
	case name == stateAttribute:
		return copyValue(target, []byte(state.State))
	case state.Version == "":
		return 0, fuse.ENODATA
	}
	return copyValue(target, []byte(state.Version))
}
