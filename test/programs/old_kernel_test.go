package programs

import "testing"

// TestOldKernel repeats the tests on mounts without FUSE_HAS_EXPIRE_ONLY and FUSE_DIRECT_IO_ALLOW_MMAP.
func TestOldKernel(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"handles": TestHandles, "sharing": TestSharing, "programs": TestPrograms, "posix": TestPosixSuiteOfGoFuse,
	} {
		t.Run(name, test)
	}
}
