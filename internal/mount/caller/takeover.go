package caller

import "os"

// RegistryState passes a LockRegistry to the process that takes its mount over. Both then have the same open file,
// so its flock never lapses.
type RegistryState struct {
	// descriptor is -1 if the registry has no file.
	descriptor  int
	path        string
	freeIndexes []int
	addedCount  int
}

// GetState requires that no Add or Remove runs until the takeover has ended.
func (r *LockRegistry) GetState() RegistryState {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.own == nil {
		return RegistryState{descriptor: -1}
	}
	return RegistryState{int(r.own.file.Fd()), r.own.path, r.freeIndexes, r.addedCount}
}

// Restore precedes Open. It does not change the file.
func (r *LockRegistry) Restore(state RegistryState) (err error) {
	if state.descriptor >= 0 {
		r.freeIndexes, r.addedCount = state.freeIndexes, state.addedCount
		r.own, err = mapRegistryFile(os.NewFile(uintptr(state.descriptor), state.path), state.path)
	}
	if r.own != nil && os.Geteuid() != 0 {
		r.mirror, _ = r.own.openMirror() // Open creates a missing one.
	}
	return err
}
