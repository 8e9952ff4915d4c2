package permissions

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"duplexfs.dev/duplexfs/internal/testing/admintest"
	"duplexfs.dev/duplexfs/internal/testing/verify/s3client"
)

type modelUser struct{ uid, gid int }

var modelUsers = []modelUser{{1001, 2001}, {1002, 2002}, {1003, 2001}}

type permissions struct {
	uid, gid int
	mode     uint32
}

func (p permissions) String() string { return fmt.Sprintf("%d:%d %o", p.uid, p.gid, p.mode) }

func (p permissions) formatMetadata() map[string]string {
	return map[string]string{
		"file-owner": strconv.Itoa(p.uid), "file-group": strconv.Itoa(p.gid),
		"file-permissions": fmt.Sprintf("0100%o", p.mode),
	}
}

// listUsers returns the users to whom p grants access, which has the bits of the class of other users.
func (p permissions) listUsers(access uint32) []modelUser {
	return slices.DeleteFunc(slices.Clone(modelUsers), func(user modelUser) bool {
		switch {
		case user.uid == p.uid:
			return p.mode>>6&access == 0
		case user.gid == p.gid:
			return p.mode>>3&access == 0
		}
		return p.mode&access == 0
	})
}

func (p permissions) listReaders() []modelUser { return p.listUsers(unix.R_OK) }

type modelOverwrite struct {
	file *os.File
	path string
	host int
}

// modelTree is one directory of the cluster, with the last acknowledged permissions of its entries.
type modelTree struct {
	t                           *testing.T
	fixture                     *admintest.Fixture
	name                        string
	random                      *rand.Rand
	expectedByPath, directories map[string]permissions
	overwrite                   *modelOverwrite
	nameCount                   int
}

func (m *modelTree) createDirectories() {
	m.directories = map[string]permissions{"a": {mode: 0o755}, "b": {mode: 0o755}}
	m.fixture.RunScript(0, `umask 022; mkdir -p "$1"/{a,b}`, m.name)
}

func (m *modelTree) getMountPath(host int, path string) string {
	return filepath.Join(m.fixture.Hosts[host].MountPath, m.name, path)
}

func (m *modelTree) listPaths() []string { return slices.Sorted(maps.Keys(m.expectedByPath)) }

func (m *modelTree) selectPath() string { return m.listPaths()[m.random.IntN(len(m.expectedByPath))] }

func (m *modelTree) selectDirectory() string { return []string{"a", "b"}[m.random.IntN(2)] }

func (m *modelTree) selectPermissions() permissions {
	modes := []uint32{0o600, 0o640, 0o660, 0o644, 0o604, 0o666}
	return permissions{1001 + m.random.IntN(3), 2001 + m.random.IntN(2), modes[m.random.IntN(len(modes))]}
}

func (m *modelTree) makeContent() string {
	m.nameCount++
	return fmt.Sprint("content ", m.nameCount)
}

func (m *modelTree) makeNewPath() string {
	m.nameCount++
	return fmt.Sprintf("%s/%d.txt", m.selectDirectory(), m.nameCount)
}

func (m *modelTree) syncTree() {
	_, err := m.fixture.RunCommand("sync", m.name)
	require.NoError(m.t, err)
}

func (m *modelTree) putObject(path, content string, metadata map[string]string) {
	m.t.Log("PUT", path, metadata)
	_, err := s3client.New(&m.fixture.Info, m.name+"/").PutWithMetadata(m.t.Context(), path, []byte(content), metadata)
	require.NoError(m.t, err)
}

func (m *modelTree) applyPermissions(host int, path string, requested permissions) {
	m.t.Log("host", host, "sets", path, requested)
	require.NoError(m.t, os.Chown(m.getMountPath(host, path), requested.uid, requested.gid))
	require.NoError(m.t, unix.Chmod(m.getMountPath(host, path), requested.mode))
}

func (m *modelTree) changePermissions(host int, path string) {
	m.expectedByPath[path] = m.selectPermissions()
	m.applyPermissions(host, path, m.expectedByPath[path])
}

func (m *modelTree) readPermissions(host int, path string) permissions {
	var stat unix.Stat_t
	require.NoError(m.t, unix.Stat(m.getMountPath(host, path), &stat), path)
	return permissions{int(stat.Uid), int(stat.Gid), stat.Mode & 0o7777}
}

func (m *modelTree) waitForPermissions(path string) {
	m.fixture.WaitForText(m.expectedByPath[path].String(), func() string { return m.readPermissions(0, path).String() })
}

// listOpeners returns the users who can open path with flags.
func (m *modelTree) listOpeners(host int, path string, flags int) []modelUser {
	root, err := os.Open(m.fixture.Hosts[host].MountPath)
	require.NoError(m.t, err)
	defer root.Close()
	return slices.DeleteFunc(slices.Clone(modelUsers), func(user modelUser) bool {
		result := make(chan error)
		go func() {
			runtime.LockOSThread() // The thread ends with the goroutine, and so do its ids.
			_, _ = unix.SetfsgidRetGid(user.gid)
			_, _ = unix.SetfsuidRetUid(user.uid)
			descriptor, err := unix.Openat(int(root.Fd()), m.name+"/"+path, flags|unix.O_CLOEXEC, 0)
			if err == nil {
				err = unix.Close(descriptor)
			}
			result <- err
		}()
		err := <-result
		require.Contains(m.t, []error{nil, syscall.EACCES}, err, path)
		return err != nil
	})
}

func (m *modelTree) listReaders(host int, path string) []modelUser {
	return m.listOpeners(host, path, unix.O_RDONLY)
}

func (m *modelTree) requireModel() {
	for path, expected := range m.expectedByPath {
		for host := range 2 {
			require.Equal(m.t, expected.String(), m.readPermissions(host, path).String(), path)
			require.Equal(m.t, expected.listReaders(), m.listReaders(host, path), path)
			require.Equal(m.t, expected.listUsers(unix.W_OK), m.listOpeners(host, path, unix.O_WRONLY), path)
		}
	}
}
