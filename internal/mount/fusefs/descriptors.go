package fusefs

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// ListOtherHandles implements client.FrontEnd.
func (fs *fileSystem) ListOtherHandles(thread process.Thread, inode model.InodeID) ([]*client.Handle, bool) {
	return fs.identifyHandles(thread, inode, 1) // One is the descriptor of the request.
}

// ListHandles implements client.FrontEnd.
func (fs *fileSystem) ListHandles(thread process.Thread, inode model.InodeID) ([]*client.Handle, bool) {
	return fs.identifyHandles(thread, inode, 0)
}

// identifyHandles returns the handles of thread's descriptors of inode, of which it is known to have knownCount.
func (fs *fileSystem) identifyHandles(
	thread process.Thread, inode model.InodeID, knownCount int,
) (handles []*client.Handle, isComplete bool) {
	var descriptors []int
	numbers := fs.listOpenNumbers(inode)
	for _, number := range numbers {
		descriptors = append(descriptors, thread.ListDescriptors(number)...)
	}
	if len(descriptors) <= knownCount { // Fewer mean that thread cannot be inspected.
		return nil, len(descriptors) == knownCount
	}
	isComplete = true
	for _, descriptor := range descriptors {
		// Another mount of the cluster has the same inode numbers, and can be paused.
		if !thread.MayBeOnDevice(descriptor, fs.device.GetNumber()) {
			continue
		}
		if opened := identifyDescription(thread, descriptor); opened != nil {
			handles = append(handles, opened.handle)
		} else if slices.Contains(numbers, thread.GetInode(descriptor)) {
			isComplete = false
		}
	}
	return handles, isComplete
}
