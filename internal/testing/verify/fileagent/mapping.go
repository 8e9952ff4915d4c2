package fileagent

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// StoreMapped maps the first len(data) bytes of the file with MAP_SHARED, and copies data there.
// The mapping lasts until Close. A SIGBUS is reported as EFAULT.
func (f *File) StoreMapped(data []byte) error {
	return f.executeCall(request{Call: callMmap, Data: data})
}

// SyncMapping calls msync(2) on the mapping of StoreMapped.
func (f *File) SyncMapping() error { return f.executeCall(request{Call: callMsync}) }

func (s *server) storeMapped(descriptor int, data []byte) (err error) {
	s.removeMapping(descriptor)
	mapping, err := unix.Mmap(descriptor, 0, len(data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	s.mappings[descriptor] = mapping
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = unix.EFAULT
		}
	}()
	copy(mapping, data)
	return nil
}

func (s *server) removeMapping(descriptor int) {
	if mapping, exists := s.mappings[descriptor]; exists {
		_ = unix.Munmap(mapping) // It fails only for an invalid address.
		delete(s.mappings, descriptor)
	}
}
