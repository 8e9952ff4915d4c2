package reconcile

import (
	"slices"
	"sync"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
)

// ownVersionCount is the size of a generation. It covers 10 minutes at 650 writes per second.
const ownVersionCount = 400_000

// ownVersions remembers the versions and delete markers that this process created. The record of a
// key knows only its last few, so a later event of an older one would cost a HEAD and an audit.
type ownVersions struct {
	mutex             sync.Mutex
	current, previous map[uint64]struct{}
}

func (o *ownVersions) addVersion(key string, version model.VersionID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.current == nil || len(o.current) >= ownVersionCount {
		o.current, o.previous = map[uint64]struct{}{}, o.current
	}
	o.current[hashKeyVersion(key, version)] = struct{}{}
}

// hasVersion reports whether this process has created version of key.
func (o *ownVersions) hasVersion(key string, version model.VersionID) bool {
	hash := hashKeyVersion(key, version)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	_, isCurrent := o.current[hash]
	_, isPrevious := o.previous[hash]
	return (isCurrent || isPrevious) && version != bucket.NullVersion
}

// isEcho reports whether hints only announce this process's own writes.
func (o *ownVersions) isEcho(key string, hints engine.Hints) bool {
	created, markers := hints.Created, hints.Markers
	if hints.Created, hints.Markers = nil, nil; !hints.IsEmpty() {
		return false
	}
	isForeign := func(version model.VersionID) bool { return !o.hasVersion(key, version) }
	return !slices.ContainsFunc(created, isForeign) && !slices.ContainsFunc(markers, isForeign)
}
