package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/versionsfs"
)

// addVersions returns fs with the directories of package versionsfs.
func (fs *fileSystem) addVersions() fuse.RawFileSystem {
	getDirectory := func(nodeID uint64) model.InodeID {
		directory, _ := fs.findNode(nodeID)
		return directory.stat.Inode
	}
	return versionsfs.Wrap(fs, versionsfs.Config{
		Gateway: fs.client, GetDirectory: getDirectory, ConvertError: fs.convertError,
		Has32BitNumbers: fs.options.Has32BitNumbers,
	})
}
