package keymap

import (
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func TestRetainedKeyIsTheSourceDirectoryAndAConflictName(t *testing.T) {
	copyTime := time.Date(2027, 1, 7, 18, 49, 27, 0, time.UTC).UnixNano()
	key := MakeRetainedKeys("a/b/scan.pdf", MaxKeyBytes).FormatKey(copyTime, "host.12", 0x7f3a)
	require.Equal(t, ".duplexfs/retained/a/b/scan.conflict-20270107T184927Z-host-12-0000000000007f3a.pdf", key)
}

func TestRetainedKeysFitAndBelongToOneSource(t *testing.T) {
	const keyLimit = MaxKeyBytes - 100
	deepDirectory := strings.Repeat("directory/", 90)
	sources := []string{
		"scan", "scan.", "scan.pdf", "scan.txt", "scan.pdf.txt", ".pdf", "d/", "d/..", "d/a\x00b", "d/ab", "d/ab%s3",
		"scan.conflict-20270107T184927Z-host-0000000000000001.pdf", "scan.conflict-20270107T184927Z-h-0000000000000001",
		strings.Repeat("é", 127), strings.Repeat("é", 126), strings.Repeat("x", keyLimit),
		deepDirectory + "a.pdf", deepDirectory + "b.pdf", deepDirectory + "c/a.pdf",
	}
	for _, source := range sources {
		key := MakeRetainedKeys(source, keyLimit).FormatKey(0, strings.Repeat("h", 64), 1)
		_, name := SplitKey(key)
		require.LessOrEqual(t, len(key), keyLimit, "source %q", source)
		require.LessOrEqual(t, len(name), MaxPortableNameBytes, "source %q", source)
		require.True(t, utf8.ValidString(key) && IsRetainedKey(key) && name == EncodeName(name), "key %q", key)
		uniqueID, isValid := ParseRetainedID(key)
		require.True(t, isValid && uniqueID == 1, "key %q", key)
		for _, other := range sources {
			isContained := MakeRetainedKeys(other, keyLimit).Contains(key)
			require.Equal(t, other == source, isContained, "key %q, source %q", key, other)
		}
	}
}
