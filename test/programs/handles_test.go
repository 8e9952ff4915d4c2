package programs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestHandles(t *testing.T) { runScenarios(t, listHandleScenarios()) }

func listHandleScenarios() map[string]func(scenario) {
	return map[string]func(scenario){
		"lock-advances-one-handle": checkLockAdvancesOnlyItsHandle,
		"unsaved-visibility":       checkVisibilityOfUnsavedBytes,
		"local-appenders":          checkLocalAppendersKeepTheirOrder,
		"concurrent-opens":         checkConcurrentOpensSeeWholeRevisions,
		"growing-log":              checkReadersOfGrowingLog,
		"long-lived-lockers":       checkLongLivedHandlesFollowLocks,
		"replaced-name":            checkReplacedNameAlwaysOpens,
		"shared-mapping":           checkSharedMappingIsSaved,
		"scattered-writes":         checkScatteredWrites,
		"unlinked":                 checkUnlinkedFileStaysUsable,
		"extended-attributes":      checkExtendedAttributes,
		"rename-flags":             checkRenameFlags,
		"listing-during-changes":   checkListingDuringChanges,
	}
}

func checkLockAdvancesOnlyItsHandle(s scenario) {
	s.writeFile(s.getPath(0, "f"), "old")
	unlocked, locked := s.openFile(s.getPath(1, "f"), os.O_RDONLY), s.openFile(s.getPath(1, "f"), os.O_RDONLY)
	require.Equal(s, "old", s.readHandle(locked))
	s.writeFile(s.getPath(0, "f"), "new and longer")
	require.NoError(s, unix.Flock(int(locked.Fd()), unix.LOCK_SH))
	require.Equal(s, "new and longer", s.readHandle(locked))
	require.Equal(s, "old", s.readHandle(unlocked))
}

func checkVisibilityOfUnsavedBytes(s scenario) {
	local, remote := s.getPath(0, "f"), s.getPath(1, "f")
	writer := s.openFile(local, os.O_CREATE|os.O_RDWR)
	s.writeAt(writer, "one", 0)
	reader := s.openFile(local, os.O_RDONLY)
	require.Equal(s, "one", s.readHandle(reader))
	require.Empty(s, s.readFile(remote))
	require.NoError(s, writer.Sync())

	s.writeAt(writer, "two", 3)
	require.Equal(s, "one", s.readHandle(reader))
	require.Equal(s, "one", s.readFile(remote))
	s.writeAt(writer, "ONE", 0)
	require.Equal(s, "one", s.readFile(local))
	require.NoError(s, writer.Close())
	require.Equal(s, "one", s.readHandle(reader))
	require.Equal(s, "ONEtwo", s.readFile(remote))
}

func checkLocalAppendersKeepTheirOrder(s scenario) {
	const flags, expected = os.O_CREATE | os.O_WRONLY | os.O_APPEND, "abcdefg"
	appenders := []*os.File{s.openFile(s.getPath(0, "f"), flags), s.openFile(s.getPath(0, "f"), flags)}
	for index := range expected {
		_, err := appenders[index%2].WriteString(expected[index : index+1])
		require.NoError(s, err)
	}
	require.Eventually(s, func() bool { return s.readFile(s.getPath(1, "f")) == expected }, timeout, pollInterval)
	require.Equal(s, []string{"f"}, s.listNames())
}

// makeContent returns content whose first byte determines its size and every other byte.
func makeContent(sequence int) []byte {
	return bytes.Repeat([]byte{byte(sequence)}, 1+sequence*7919%50000)
}

// advanceSequence checks the content of file under a lock and, with LOCK_EX, writes the next one.
func advanceSequence(file *os.File, mode int) error {
	if err := unix.Flock(int(file.Fd()), mode); err != nil {
		return err
	}
	content, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<20))
	if len(content) == 0 || !bytes.Equal(content, makeContent(int(content[0]))) {
		err = errors.Join(err, fmt.Errorf("read %d bytes that start with %.1x", len(content), content))
	} else if mode == unix.LOCK_EX {
		content = makeContent(int(content[0]) + 1)
		_, err = file.WriteAt(content, 0)
		err = errors.Join(err, file.Truncate(int64(len(content))))
	}
	return errors.Join(err, unix.Flock(int(file.Fd()), unix.LOCK_UN))
}

func checkLongLivedHandlesFollowLocks(s scenario) {
	const turnCount = 50
	s.writeFile(s.getPath(0, "f"), string(makeContent(0)))
	var lockers errgroup.Group
	for index := range 4 {
		for flags, mode := range map[int]int{os.O_RDONLY: unix.LOCK_SH, os.O_RDWR: unix.LOCK_EX} {
			file := s.openFile(s.getPath(index%2, "f"), flags)
			lockers.Go(func() (err error) {
				for turn := 0; turn < turnCount && err == nil; turn++ {
					err = advanceSequence(file, mode)
				}
				return err
			})
		}
	}
	require.NoError(s, lockers.Wait())
	require.Equal(s, makeContent(4*turnCount), []byte(s.readFile(s.getPath(2, "f"))))
	require.Equal(s, []string{"f"}, s.listNames())
}

func checkConcurrentOpensSeeWholeRevisions(s scenario) {
	const lastSequence = 120
	s.writeFile(s.getPath(0, "f"), string(makeContent(0)))
	var saved atomic.Int64
	readers, ctx := errgroup.WithContext(s.Context())
	for range 6 {
		readers.Go(func() error {
			for oldest := int64(0); oldest < lastSequence && ctx.Err() == nil; oldest = saved.Load() {
				content, err := os.ReadFile(s.getPath(1, "f"))
				if err != nil {
					return err
				}
				if len(content) == 0 || int64(content[0]) < oldest || !bytes.Equal(content, makeContent(int(content[0]))) {
					return fmt.Errorf("read %d bytes that start with %.1x after save %d", len(content), content, oldest)
				}
			}
			return nil
		})
	}
	for sequence := 1; sequence <= lastSequence; sequence++ {
		if hostIndex := sequence % 2; sequence%3 == 0 {
			s.writeFile(s.getPath(hostIndex, "tmp"), string(makeContent(sequence)))
			require.NoError(s, os.Rename(s.getPath(hostIndex, "tmp"), s.getPath(hostIndex, "f")))
		} else {
			s.writeFile(s.getPath(hostIndex, "f"), string(makeContent(sequence)))
		}
		saved.Store(int64(sequence))
	}
	require.NoError(s, readers.Wait())
	require.Equal(s, []string{"f"}, s.listNames())
}

func checkReplacedNameAlwaysOpens(s scenario) {
	content := make([]byte, 40_000) // too large for the reply to a lookup
	s.writeFile(s.getPath(0, "f"), string(content))
	var workers errgroup.Group
	for index := range 12 {
		workers.Go(func() (err error) {
			for turn := 0; turn < 60 && err == nil; turn++ {
				temporary, path := s.getPath(index%3, fmt.Sprint("tmp", index)), s.getPath(index%3, "f")
				_, err = os.ReadFile(path)
				err = errors.Join(err, os.WriteFile(temporary, content, 0o644), os.Rename(temporary, path))
			}
			return err
		})
	}
	require.NoError(s, workers.Wait())
}

// checkReadersOfGrowingLog fails if the kernel's size or last page lags behind a handle.
func checkReadersOfGrowingLog(s scenario) {
	const record, recordCount = "record\n", 300
	s.writeFile(s.getPath(0, "log"), record)
	var savedCount atomic.Int64
	readers, ctx := errgroup.WithContext(s.Context())
	for index := range 6 {
		follower := s.openFile(s.getPath(0, "log"), os.O_RDONLY)
		readers.Go(func() (err error) {
			for content := []byte{}; len(content) < recordCount*len(record) && err == nil && ctx.Err() == nil; {
				var minCount int64
				var tail []byte
				if index%2 == 0 {
					minCount = savedCount.Load()
					content, err = os.ReadFile(s.getPath(0, "log"))
				} else {
					tail, err = io.ReadAll(follower)
					content = append(content, tail...)
				}
				if count := bytes.Count(content, []byte(record)); count*len(record) != len(content) || int64(count) < minCount {
					return errors.Join(err,
						fmt.Errorf("read %d records in %d bytes after %d were saved", count, len(content), minCount))
				}
			}
			return err
		})
	}
	for count := 2; count <= recordCount; count++ {
		appender := s.openFile(s.getPath(count%2, "log"), os.O_WRONLY|os.O_APPEND)
		_, err := appender.WriteString(record)
		require.NoError(s, errors.Join(err, appender.Close()))
		savedCount.Store(int64(count))
	}
	require.NoError(s, readers.Wait())

	// One read must suffice once the handle's attributes have timed out.
	follower := s.openFile(s.getPath(2, "log"), os.O_RDONLY)
	size := int64(len(s.readHandle(follower)))
	s.runScript(`printf x >> $H0/log; sleep 0.2`)
	_, err := follower.ReadAt(make([]byte, 1), size)
	require.NoError(s, err)
}

func checkSharedMappingIsSaved(s scenario) {
	s.writeFile(s.getPath(0, "f"), "......")
	file := s.openFile(s.getPath(0, "f"), os.O_RDWR)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 6, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(s, err)
	copy(mapping, "ab")
	require.NoError(s, unix.Msync(mapping, unix.MS_SYNC))
	require.Equal(s, "ab....", s.readFile(s.getPath(1, "f")))

	require.NoError(s, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	copy(mapping[2:], "cd")
	require.NoError(s, unix.Flock(int(file.Fd()), unix.LOCK_UN))
	require.Equal(s, "abcd..", s.readFile(s.getPath(1, "f")))

	require.NoError(s, file.Close())
	copy(mapping[4:], "ef")
	require.NoError(s, unix.Munmap(mapping))
	require.Eventually(s, func() bool { return s.readFile(s.getPath(1, "f")) == "abcdef" }, timeout, pollInterval)
}

// checkScatteredWrites spans several chunks, and has more extents than a handle keeps.
func checkScatteredWrites(s scenario) {
	expected := make([]byte, 9<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	file := s.openFile(s.getPath(0, "f"), os.O_CREATE|os.O_RDWR)
	s.writeAt(file, string(expected), 0)
	for index := range 18000 {
		offset := index * 1000003 % len(expected)
		expected[offset] = 'x'
		s.writeAt(file, "x", int64(offset))
	}
	require.True(s, s.readHandle(file) == string(expected))
	require.NoError(s, file.Close())
	require.True(s, s.readFile(s.getPath(1, "f")) == string(expected))
}

func checkUnlinkedFileStaysUsable(s scenario) {
	content := strings.Repeat("x", 300_000)
	s.writeFile(s.getPath(0, "f"), content)
	file := s.openFile(s.getPath(0, "f"), os.O_RDWR)
	require.NoError(s, os.Remove(s.getPath(0, "f")))
	s.writeAt(file, "y", 0)
	require.NoError(s, file.Sync())
	require.NoError(s, file.Chmod(0o600))
	require.True(s, s.readHandle(file) == "y"+content[1:])
	require.NoError(s, file.Close())
	require.Empty(s, s.listNames())
}

func checkExtendedAttributes(s scenario) {
	local, remote, buffer := s.getPath(0, "f"), s.getPath(1, "f"), make([]byte, 100)
	s.writeFile(local, "x")
	require.NoError(s, unix.Setxattr(local, "user.claim", []byte("42"), unix.XATTR_CREATE))
	require.ErrorIs(s, unix.Setxattr(remote, "user.claim", nil, unix.XATTR_CREATE), unix.EEXIST)
	length, err := unix.Getxattr(remote, "user.claim", buffer)
	require.NoError(s, err)
	require.Equal(s, "42", string(buffer[:length]))
	length, err = unix.Listxattr(remote, buffer)
	require.NoError(s, err)
	require.Equal(s, "user.claim\x00", string(buffer[:length]))
	require.NoError(s, unix.Removexattr(remote, "user.claim"))
	_, err = unix.Getxattr(local, "user.claim", buffer)
	require.ErrorIs(s, err, unix.ENODATA)
}

func checkRenameFlags(s scenario) {
	s.writeFile(s.getPath(0, "a"), "a")
	s.writeFile(s.getPath(1, "b"), "b")
	renameTo := func(name string, flags uint) error {
		return unix.Renameat2(unix.AT_FDCWD, s.getPath(0, "a"), unix.AT_FDCWD, s.getPath(0, name), flags)
	}
	require.ErrorIs(s, renameTo("b", unix.RENAME_NOREPLACE), unix.EEXIST)
	require.ErrorIs(s, renameTo("b", unix.RENAME_EXCHANGE), unix.EINVAL)
	require.NoError(s, renameTo("c", unix.RENAME_NOREPLACE))
	require.Equal(s, []string{"b", "c"}, s.listNames())
}

func checkListingDuringChanges(s scenario) {
	const entryCount = 1200 // more than one page
	var expected []string
	var creators errgroup.Group
	creators.SetLimit(len(s.directories))
	for index := range entryCount {
		name := fmt.Sprintf("entry-%04d", index)
		expected = append(expected, name)
		creators.Go(func() error { return os.Symlink("target", s.getPath(index%len(s.directories), name)) })
	}
	require.NoError(s, creators.Wait())
	directory := s.openFile(s.directories[0], os.O_RDONLY)
	var listed []string
	for len(listed) < entryCount {
		names, err := directory.Readdirnames(100)
		require.NoError(s, err)
		listed = append(listed, names...)
		require.NoError(s, os.Remove(s.getPath(1, names[0])))
	}
	require.Equal(s, expected, listed)
}
