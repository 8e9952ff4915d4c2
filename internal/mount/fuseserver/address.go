package fuseserver

import (
	"encoding/json"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/api/model"
)

const (
	// addressAttribute is not listed. The kernel checks no permission for its namespace.
	addressAttribute = "system.duplexfs_address"
	maxAddressBytes  = 64 << 10
)

// Address identifies a directory or a file of a mount to the operator's commands.
// The kernel's paths can predate a rename.
type Address struct {
	// AuthorityPEM identifies the cluster.
	AuthorityPEM []byte
	// Directory is the parent of Name or, if that is empty, the directory itself.
	Directory model.InodeID
	Name      string
}

func (s *server) encodeAddress(id uint64, target []byte) (uint32, fuse.Status) {
	node := s.viewNode(id)
	address := Address{AuthorityPEM: s.remote.GetAuthorityPEM(), Directory: node.stat.Inode}
	if node.stat.Kind != model.KindDirectory {
		address.Directory, address.Name = node.ref.Location.Directory, node.ref.Location.Name
	}
	value, err := json.Marshal(address)
	if err != nil {
		return 0, fuse.EIO
	}
	return copyValue(target, value)
}

// ReadAddress follows symlinks. It returns a unix.Errno if path is not in a mount.
func ReadAddress(path string) (*Address, error) {
	value := make([]byte, maxAddressBytes)
	length, err := unix.Getxattr(path, addressAttribute, value)
	if err != nil {
		return nil, err
	}
	address := &Address{}
	return address, json.Unmarshal(value[:length], address)
}
