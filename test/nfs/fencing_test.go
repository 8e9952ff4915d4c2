package nfs

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// lockHolderSource leaves a lock, a guarded file with committed and cached writes, and a temporary file.
const lockHolderSource = `
	set_user(1000)
	lock, data = os.open("lock", os.O_RDWR), os.open("data", os.O_RDWR)
	fcntl.flock(lock, fcntl.LOCK_EX)
	write_file("temporary", "stale")
	os.write(data, b"committed")
	os.fsync(data)
	os.write(data, b" cached")`

// fencedHolderSource expects the process of lockHolderSource to have lost its lock.
const fencedHolderSource = `
	assert_equal(get_errno(os.rename, "temporary", "data"), "EIO")
	assert_equal(get_errno(os.fsync, data), "EIO")
	assert_equal(get_errno(write_file, "data", "stale"), "EIO")
	get_errno(os.close, data)
	assert_equal(get_errno(os.unlink, "data"), "EIO")`

func TestSilentHostsLoseTheirLeases(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"lock", "data", "report"} {
		f.writeFile(name, "old")
	}
	holder, writer := f.mountHost(0), f.mountHost(1)
	otherUser := holder.startProcess()
	holder.runSource(lockHolderSource)
	writer.runSource(`
		report, created = os.open("report", os.O_WRONLY | os.O_TRUNC), os.open("created", os.O_WRONLY | os.O_CREAT)
		for descriptor in report, created:
			os.write(descriptor, b"first half")
		os.fsync(report)`)
	holder.Pause()
	writer.Pause()
	require.NoError(t, unix.Flock(int(f.openFile("lock").Fd()), unix.LOCK_EX))
	f.writeFile("data", "successor")
	f.waitForConflictCopy("committed")
	f.waitForConflictCopy("first half")
	f.requireContent("report", "old")
	holder.Resume()
	writer.Resume()

	holder.runSource(fencedHolderSource)
	otherUser.runSource(`write_file("unrelated", "saved")`)
	holder.runSource(`
		get_errno(os.close, lock)
		os.unlink("temporary")`)
	f.requireContent("data", "successor")

	// A host that held no lock loses no write.
	writer.runSource(`
		for descriptor in report, created:
			os.write(descriptor, b", second half")
			os.close(descriptor)`)
	f.requireContent("report", "first half, second half")
	f.requireContent("created", "first half, second half")
}

func TestAnotherGatewayFencesEachUserThatHasLostALockOrAnExclusiveName(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{"data", "first.lock", "second.lock"} {
		f.writeFile(name, "old")
	}
	h := f.mountHost(0)
	var holders []*process
	for index, source := range []string{
		`lock = os.open("first.lock", os.O_RDWR); fcntl.flock(lock, fcntl.LOCK_EX)`,
		`lock = os.open("second.lock", os.O_RDWR); fcntl.flock(lock, fcntl.LOCK_EX)`,
		`lock = os.open("created.lock", os.O_WRONLY | os.O_CREAT | os.O_EXCL)`,
	} {
		holders = append(holders, h.startProcess())
		holders[index].runSource(fmt.Sprintf("set_user(%d); %s", 1000+index, source))
	}
	h.SetTarget("")
	f.waitUntil(func() error { return os.Symlink("successor", f.getPath("created.lock")) })
	h.SetTarget(f.cluster.Info.NFSAddresses[1])
	for _, holder := range holders {
		holder.runSource(`
			assert_equal(get_errno(write_file, "data", "stale"), "EIO")
			assert_equal(get_errno(os.unlink, "created.lock"), "EIO")`)
	}
	f.requireContent("data", "old")
	for _, holder := range holders {
		holder.runSource(`
			get_errno(os.close, lock)
			write_file("data", "unfenced")`)
	}
}

// A daemon locks as root, and then changes its user.
func TestLostLockOfRootFencesEveryUser(t *testing.T) {
	for name, gatewayIndex := range map[string]int{"same gateway": 0, "another gateway": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.writeFile("lock", "")
			f.writeFile("data", "old")
			h := f.mountHost(0)
			h.runSource(`lock = os.open("lock", os.O_RDWR); fcntl.flock(lock, fcntl.LOCK_EX); set_user(1000)`)
			h.SetTarget("")
			require.NoError(t, unix.Flock(int(f.openFile("lock").Fd()), unix.LOCK_EX))
			f.writeFile("data", "successor")
			h.SetTarget(f.cluster.Info.NFSAddresses[gatewayIndex])
			h.runSource(`
		assert_equal(get_errno(write_file, "data", "stale"), "EIO")
		assert_equal(get_errno(os.unlink, "data"), "EIO")
		assert_equal(read_file("data"), "successor")
		get_errno(os.close, lock)
		write_file("data", "unfenced")`)
		})
	}
}
