package fusefs

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/mount/client"
	"duplexfs.dev/duplexfs/internal/mount/process"
)

// ListOtherHandles implements client.FrontEnd.
func (fs *fileSystem) ListOtherHandles(thread process.Thread, inode model.InodeID) (handles []*client.Handle, isComplete bool) {
	var descriptors []int
	numbers := fs.listOpenNumbers(inode)
	for _, number := range numbers {
		descriptors = append(descriptors, thread.ListDescriptors(number)...)
	}
	if len(descriptors) <= 1 { // One is the descriptor of the request, so an empty list means that thread cannot be inspected.
		return nil, len(descriptors) == 1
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
