package programs

import "testing"

// TestOldKernel repeats the tests on mounts without FUSE_DIRECT_IO_ALLOW_MMAP.
func TestOldKernel(t *testing.T) {
	sharing := listSharingScenarios(t)
	delete(sharing, "bind-mount-sizes") // It needs direct I/O for a reader, which such a kernel could not map.
	for name, test := range map[string]func(*testing.T){
		"handles": TestHandles, "programs": TestPrograms, "posix": TestPosixSuiteOfGoFuse,
		"sharing": func(t *testing.T) { runScenarios(t, sharing) },
	} {
		t.Run(name, test)
	}
}
