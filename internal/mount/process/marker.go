package process

import "golang.org/x/sys/unix"

// The kernel forgets the parent of an orphan, and does not show which processes adopt orphans. A marker makes an
// adoption visible. It is a value of the soft RLIMIT_LOCKS, which children inherit and which has limited nothing since
// Linux 2.4.25: markerBase plus the id of the process whose tree was marked.
const markerBase = 1 << 62

// MarkTree gives t's process and its descendants one marker, unless t has a marker or this process may not set one.
func (t Thread) MarkTree() {
	if t != 0 && t.getMarker() == 0 {
		root := t.GetProcess()
		root.setMarkers(root, maxAncestorCount)
	}
}

func (t Thread) setMarkers(root Thread, maxDepth int) {
	var limit unix.Rlimit
	if t == 0 || maxDepth == 0 || unix.Prlimit(int(t), unix.RLIMIT_LOCKS, nil, &limit) != nil {
		return
	}
	if limit.Cur = markerBase + uint64(root); unix.Prlimit(int(t), unix.RLIMIT_LOCKS, &limit, nil) == nil {
		for _, child := range t.readChildren() {
			child.setMarkers(root, maxDepth-1)
		}
	}
}

// getMarker returns the process that t's marker names, or 0.
func (t Thread) getMarker() Thread {
	var limit unix.Rlimit
	if t == 0 || unix.Prlimit(int(t), unix.RLIMIT_LOCKS, nil, &limit) != nil || limit.Cur>>32 != markerBase>>32 {
		return 0
	}
	return Thread(limit.Cur)
}

// hasForeignMarker reports whether t has inherited its marker from another process than parent.
func (t Thread) hasForeignMarker(parent Thread) bool {
	root := t.getMarker()
	return root != 0 && root != t.GetProcess() && root != parent.getMarker()
}
