package fuseserver

import (
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// A file gets its plain name back as soon as no directory has that name. A program such as `rm -r` has listed
// the alias before, so the alias resolves to the plain name for a while after this host has removed the directory.

const (
	formerAliasLifetime = time.Minute
	maxAliasCount       = 4096
)

// aliasTable holds the aliases that this host has seen. It does not require server.mutex.
type aliasTable struct {
	mutex   sync.Mutex
	aliases map[model.Location]knownAlias
}

type knownAlias struct {
	inode model.InodeID
	// expiry is on clock.Now. It is 0 until this host vacates the plain name.
	expiry time.Duration
}

// recordName notes that location, which need not be an alias, names inode.
func (t *aliasTable) recordName(location model.Location, inode model.InodeID) {
	if !keymap.IsAlias(location.Name) {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.aliases == nil || len(t.aliases) == maxAliasCount {
		t.aliases = map[model.Location]knownAlias{}
	}
	t.aliases[location] = knownAlias{inode: inode}
}

// recordVacatedName follows this host's removal or rename of location.
func (t *aliasTable) recordVacatedName(location model.Location) {
	location.Name = keymap.EncodeAlias(keymap.DecodeName(location.Name))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if alias, exists := t.aliases[location]; exists && alias.expiry == 0 {
		t.aliases[location] = knownAlias{alias.inode, clock.Now() + formerAliasLifetime}
	}
}

// findPlainName returns the location of the file that had the alias location, for which a call has failed with err.
func (s *server) findPlainName(location model.Location, err error) (plain model.Location, isFound bool) {
	if !status.Is(err, status.NotFound) || !keymap.IsAlias(location.Name) {
		return location, false
	}
	s.aliases.mutex.Lock()
	alias := s.aliases.aliases[location]
	s.aliases.mutex.Unlock()
	if clock.Now() >= alias.expiry {
		return location, false
	}
	location.Name = keymap.EncodeFileName(keymap.DecodeName(location.Name))
	stat, err := s.lookupStat(location)
	return location, err == nil && stat.Inode == alias.inode
}
