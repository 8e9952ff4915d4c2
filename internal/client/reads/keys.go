package reads

import (
	"encoding/binary"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"duplexfs.dev/duplexfs/internal/api/model"
)

// key is the hash of a keyKind and its subject. Among the 2^21 entries of a full table, an absent key matches one with
// a probability of 2^-43.
type key uint64

type keyKind uint8

// The kinds of keys. Each comment names the subject and the value.
const (
	kindLocation       keyKind = iota // location: the import index that was read. It follows directory renames.
	kindPath                          // path: the same. It outlasts the directory.
	kindAncestor                      // path of a directory: nothing. A file below it was read.
	kindReadRevision                  // inode: the revision that was last read. It follows renames and links.
	kindKnownRevision                 // inode: the revision of protocol.LastRead.Known
	kindSuspicion                     // inode: the suspicion of its last read
	kindMovedInode                    // location: the inode that the actor has renamed away from it, or 0
	kindMovedRevision                 // the same: the revision of that inode at the rename
	kindFormerLocation                // inode that the actor has renamed: the key of the source's location
	kindFormerPath                    // the same: the source's path
	kindFormerIndex                   // the same: the source's import index
)

// keySeed passes to the process that takes a Table over, which that of package maphash could not.
var keySeed = rand.Uint64()

func makeKey(kind keyKind, number uint64, name string) key {
	var prefix [9]byte
	binary.LittleEndian.PutUint64(prefix[:], number)
	prefix[8] = byte(kind)
	var digest xxhash.Digest
	digest.ResetWithSeed(keySeed)
	_, _ = digest.Write(prefix[:]) // never fails
	_, _ = digest.WriteString(name)
	return key(digest.Sum64())
}

func makeInodeKey(kind keyKind, inode model.InodeID) key { return makeKey(kind, uint64(inode), "") }

func makeLocationKey(location model.Location) key {
	return makeKey(kindLocation, uint64(location.Directory), location.Name)
}

func makeMovedKey(kind keyKind, location model.Location) key {
	return makeKey(kind, uint64(location.Directory), location.Name)
}

func makeAncestorKey(directory Path) key { return makeKey(kindAncestor, uint64(directory), "") }

// Path is the hash of a path. The zero value is the root.
type Path uint64

// Join returns the path of name in the directory p.
func (p Path) Join(name string) Path { return Path(makeKey(kindPath, uint64(p), name)) }

// Name is a name in a directory.
type Name struct {
	Location model.Location
	// Directories has the names of the directories from the root to Location.Directory, as far as the host knows.
	Directories []string
}

// GetPath returns the path of n.
func (n *Name) GetPath() Path {
	var path Path
	for _, directory := range n.Directories {
		path = path.Join(directory)
	}
	return path.Join(n.Location.Name)
}
