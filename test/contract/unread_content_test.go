package contract

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/testing/e2e"
)

func TestWriterOfEmptyFileIsNotMixedWithUnreadSave(t *testing.T) {
	const lockOther, lockFile = "fcntl.flock(lock, fcntl.LOCK_SH); ", "fcntl.flock(doc, fcntl.LOCK_EX); "
	both := e2e.Tree{"doc": "AAAA", "doc.conflict": "bb"}
	for name, variant := range map[string]struct {
		calls    string
		expected e2e.Tree
	}{
		"other-lock": {lockOther + `os.write(doc, b"bb")`, both},
		"own-lock":   {lockFile + `os.write(doc, b"bb")`, both},
		"seek":       {`wait_for_size(); os.pwrite(doc, b"bb", 0)`, both},
		"preallocation": {
			`wait_for_size(); os.ftruncate(doc, 5); os.pwrite(doc, b"bb", 0)`,
			e2e.Tree{"doc": "AAAA", "doc.conflict": "bb\x00\x00\x00"},
		},
		"header-last": {
			`wait_for_size(); os.pwrite(doc, b"b", 4); os.pwrite(doc, b"bbbb", 0)`,
			e2e.Tree{"doc": "AAAA", "doc.conflict": "bbbbb"},
		},
		"replacement": {lockFile + `os.write(doc, b"bb"); os.write(doc, b"bb")`, e2e.Tree{"doc": "bbbb"}},
		"extension":   {lockFile + `os.pwrite(doc, b"bb", 4)`, e2e.Tree{"doc": "AAAAbb"}},
		"no-advance":  {lockOther + `os.pwrite(doc, b"b", 1)`, e2e.Tree{"doc": "AAAA", "doc.conflict": "\x00b"}},
		"edit":        {lockFile + `os.read(doc, 4); os.pwrite(doc, b"bb", 0)`, e2e.Tree{"doc": "bbAA"}},
	} {
		for origin, preparation := range map[string]string{"created": "", "truncated": `write_file(remote + "doc", b"")`} {
			t.Run(origin+"-"+name, func(t *testing.T) {
				f := e2e.UseSharedCluster(t)
				f.RunPython(preparation + `
def wait_for_size():
    while os.lseek(doc, 0, os.SEEK_END) != 4:
        time.sleep(0.01)

lock, doc = (os.open(local + name, os.O_RDWR | os.O_CREAT | os.O_TRUNC) for name in ("lock", "doc"))
write_file(remote + "doc", b"AAAA")
` + variant.calls + `
os.close(doc)
os.unlink(local + "lock")`)
				f.WaitForTree(variant.expected)
			})
		}
	}
}

func TestLockOfCreatorKeepsUnreadPut(t *testing.T) {
	for _, content := range []string{"ff", "longer than the object"} {
		t.Run(content, func(t *testing.T) {
			f := e2e.UseSharedCluster(t)
			file := f.Hosts[0].OpenFile("doc", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
			f.ImportObject("doc", "object")
			require.NoError(t, errors.Join(file.Lock(e2e.ExclusiveFlock), file.WriteRange(0, []byte(content)), file.Close()))
			f.WaitForTree(e2e.Tree{"doc": "object", "doc.conflict": content})
		})
	}
}
