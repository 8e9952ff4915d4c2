package contract

import (
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

// movedDirectoryPrelude defines move_directory, which has another host move a directory that is open on this one.
const movedDirectoryPrelude = `
import subprocess

def move_directory():
    name = os.path.basename(tempfile.mkdtemp(dir=local + "inbox"))
    os.open(f"{local}inbox/{name}", os.O_DIRECTORY)
    os.rename(f"{remote}inbox/{name}", f"{remote}done/{name}")
    return name

directories = {}
for name in ("inbox", "done", "left", "right"):
    os.mkdir(local + name)
    directories[name] = os.open(local + name, os.O_DIRECTORY)
`

// formatMovesDuringRenames returns a program that finds moved directories, while another process runs renameDocument in
// a loop.
func formatMovesDuringRenames(renameDocument string) string {
	return movedDirectoryPrelude + `
def rename_repeatedly():
    while not is_finished[0]:
        for source, target in (("left", "right"), ("right", "left")):
            ` + renameDocument + `

write_file(local + "left/document", b"content")
is_finished = mmap.mmap(-1, 1)
renamer = start_process(rename_repeatedly)
try:
    for _ in range(8):
        os.stat(f"{local}done/{move_directory()}")
        os.stat(move_directory(), dir_fd=directories["done"])
finally:
    is_finished[0] = 1
join_processes([renamer])`
}

func TestMovedDirectoryIsFoundDuringRenamesByPath(t *testing.T) {
	e2e.StartDistantCluster(t).
		RunPython(formatMovesDuringRenames(`os.rename(f"{local}{source}/document", f"{local}{target}/document")`))
}

func TestMovedDirectoryIsFoundDuringRenamesByDescriptor(t *testing.T) {
	e2e.StartDistantCluster(t).RunPython(formatMovesDuringRenames(
		`os.rename("document", "document", src_dir_fd=directories[source], dst_dir_fd=directories[target])`))
}

func TestMovedDirectoryIsFoundDuringRenamesByNewProcesses(t *testing.T) {
	e2e.StartDistantCluster(t).
		RunPython(formatMovesDuringRenames(`subprocess.run(["mv", f"{source}/document", target], cwd=local, check=True)`))
}

func TestRenameFindsAMovedDirectoryThatIsInUse(t *testing.T) {
	e2e.StartDistantCluster(t).RunPython(movedDirectoryPrelude + `
for _ in range(10):
    name = move_directory()
    os.rename(f"{local}done/{name}", f"{local}left/{name}")
    name = move_directory()
    os.rename(name, name, src_dir_fd=directories["done"], dst_dir_fd=directories["left"])
    name = move_directory()
    os.rename(f"{local}done/{name}", f"{local}done/{name}.renamed")
require_equal([len(os.listdir(remote + name)) for name in ("inbox", "done", "left")], [0, 10, 20])`)
}

// The kernel does not repeat these calls after ESTALE. A process that starts after the mount's reply is not delayed.
func TestCreateAtAMovedDirectoryReturnsEEXISTDuringRenames(t *testing.T) {
	e2e.SkipUnlessRoot(t)
	e2e.StartDistantCluster(t).RunPython(movedDirectoryPrelude + `
import random

def rename_with_pauses():
    while not is_finished[0]:
        for source, target in (("left", "right"), ("right", "left")):
            time.sleep(random.uniform(0.015, 0.025))
            join_processes([start_process(lambda: os.rename("document", "document", src_dir_fd=directories[source],
                dst_dir_fd=directories[target]))])

for path in ("left/document", "source"):
    write_file(local + path, b"content")
is_finished = mmap.mmap(-1, 1)
renamer = start_process(rename_with_pauses)
try:
    for create_name in (os.mkdir, os.mkfifo, lambda path: os.symlink("source", path),
            lambda path: os.link(local + "source", path)) * 10:
        path = f"{local}done/{move_directory()}"
        try:
            create_name(path)
            raise AssertionError(f"created {path}, expected EEXIST")
        except FileExistsError:
            os.mkdir(path + "/child")
finally:
    is_finished[0] = 1
join_processes([renamer])`)
}

func TestMkdirBelowAMovedDirectoryCanRepeatItsName(t *testing.T) {
	e2e.UseSharedCluster(t).RunPython(movedDirectoryPrelude + `
name = move_directory()
os.mkdir(f"{local}done/{name}/{name}")
name = move_directory()
os.symlink(f"done/{name}", local + "link")
os.mkdir(f"{local}link/{name}")`)
}

func TestHostsTakeTurnsToMoveOneDirectory(t *testing.T) {
	f := e2e.UseSharedCluster(t)
	for _, directory := range []string{"inbox", "review", "done", "inbox/claim", "inbox/claim/scans"} {
		require.NoError(t, f.Hosts[0].Mkdir(directory))
	}
	f.Hosts[1].MustWriteFile("inbox/claim/scans/a.pdf", "scan")
	_, err := f.Hosts[0].Stat("inbox/claim/scans/a.pdf")
	require.NoError(t, err)
	require.NoError(t, f.Hosts[1].Rename("inbox/claim", "review/claim"))
	require.NoError(t, f.Hosts[0].Rename("review/claim", "done/claim"))
	f.Hosts[0].RequireContent("done/claim/scans/a.pdf", "scan")
}
