package process

import "golang.org/x/sys/unix"

// The kernel forgets the parent of an orphan, and does not show which processes adopt orphans. A marker makes an
// adoption visible. It is a value of the soft RLIMIT_LOCKS, which children inherit and which has limited nothing since
// Linux 2.4.25: markerBase plus two process ids.
const (
	markerBase  = 1 << 62
	processBits = 22 // PID_MAX_LIMIT
	processMask = 1<<processBits - 1
)

// marker is zero for a process without one.
type marker struct {
	// root is the process whose tree was marked. outerRoot is the root of the marker that it had inherited, or 0.
	root, outerRoot Thread
}

// MarkTree gives t's process and its descendants a marker of their own, if this process may set one. An orphan
// keeps the marker that shows its adoption.
func (t Thread) MarkTree() {
	root := t.GetProcess()
	if inherited := root.getMarker(); root != 0 && inherited.root != root && (inherited.root == 0 || !root.hasForeignMarker(root.readRelative("PPid"))) {
		root.setMarkers(marker{root, inherited.root}, maxAncestorCount)
	}
}

// setMarkers omits the orphans that the tree has adopted from other trees, and the subtrees with their own marker.
func (t Thread) setMarkers(added marker, maxDepth int) {
	switch current := t.getMarker(); {
	case t == 0 || maxDepth == 0:
	case current.root == added.outerRoot || current.root == 0:
		if t.storeMarker(added) {
			for _, child := range t.readChildren() {
				child.setMarkers(added, maxDepth-1)
			}
		}
	case current == marker{t, added.outerRoot}:
		t.storeMarker(marker{t, added.root})
	}
}

func (t Thread) storeMarker(stored marker) (isStored bool) {
	var limit unix.Rlimit
	if unix.Prlimit(int(t), unix.RLIMIT_LOCKS, nil, &limit) != nil {
		return false
	}
	limit.Cur = markerBase | uint64(stored.outerRoot)<<processBits | uint64(stored.root)
	return unix.Prlimit(int(t), unix.RLIMIT_LOCKS, &limit, nil) == nil
}

func (t Thread) getMarker() marker {
	var limit unix.Rlimit
	if t == 0 || unix.Prlimit(int(t), unix.RLIMIT_LOCKS, nil, &limit) != nil || limit.Cur>>(2*processBits) != markerBase>>(2*processBits) {
		return marker{}
	}
	return marker{Thread(limit.Cur & processMask), Thread(limit.Cur >> processBits & processMask)}
}

// getInheritedRoot returns the root of the marker that the process t had before it got its own, or 0.
func (t Thread) getInheritedRoot() Thread {
	current := t.getMarker()
	if current.root == t {
		return current.outerRoot
	}
	return current.root
}

// hasForeignMarker reports whether the process t has inherited its marker from another process than parent.
func (t Thread) hasForeignMarker(parent Thread) bool {
	root := t.getInheritedRoot()
	return root != 0 && root != parent.getMarker().root
}

// IsMarkedBy reports whether the process t descends from ancestor, whose tree MarkTree has marked. Unlike its
// ancestry, that outlasts the exit of its parent.
func (t Thread) IsMarkedBy(ancestor Thread) bool { return t.hasMarkerOf(ancestor) }

// hasMarkerOf reports whether markers show that the process t descends from ancestor.
func (t Thread) hasMarkerOf(ancestor Thread) bool {
	for range maxAncestorCount {
		current := t.getMarker()
		if current.root == 0 || ancestor == 0 {
			break
		}
		if current.root == ancestor || current.outerRoot == ancestor {
			return true
		}
		t = current.outerRoot
	}
	return false
}
