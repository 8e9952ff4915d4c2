package keymap

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

func TestEncodePath(t *testing.T) {
	longComponent := strings.Repeat("x", 300)
	for key, expected := range map[string]string{
		"a/b/c.pdf":   "a/b/c.pdf",
		"100%/a%2Eb":  "100%/a%2Eb",
		"a//b":        "a/%s3key/b",
		"/c":          "%s3key/c",
		"d/../e":      "d/%2E%2E%s3key/e",
		"d/.":         "d/%2E%s3key",
		"f/":          "f/%s3object",
		"a\x00b":      "a%00b%s3key",
		"x%s3object":  "x%25s3object%s3key",
		longComponent: longComponent,
	} {
		require.Equal(t, expected, EncodePath(key), "key %q", key)
	}
}

func TestValidateName(t *testing.T) {
	for expected, names := range map[status.Code][]string{
		status.OK:              {"a.pdf", "50%", "é", "e\u0301", "%s3key", "%2E%s3key", strings.Repeat("x", 255)},
		status.InvalidArgument: {"", ".", "..", "a/b", "a\x00", "\xff", "out%s3object", "plain%s3key"},
		status.NameTooLong:     {strings.Repeat("x", 256)},
	} {
		for _, name := range names {
			require.Equal(t, expected, status.GetCode(ValidateName(name)), "name %q", name)
		}
	}
}

func FuzzNameRoundTrip(f *testing.F) {
	for _, seed := range []string{"", ".", "..", "a", "a\x00", "%s3key", "%s3object", "%25%s3key%s3object", "a//../b"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, key string) {
		if !utf8.ValidString(key) || len(key) > MaxKeyBytes {
			t.Skip()
		}
		prefix, component := SplitKey(key)
		require.Equal(t, prefix, DecodePrefix(EncodePrefix(prefix)))
		require.False(t, IsAlias(EncodeName(component)))
		for _, name := range []string{EncodeName(component), EncodeAlias(component)} {
			require.Equal(t, component, DecodeName(name))
			require.True(t, IsCanonical(name))
			require.NotContains(t, []string{"", ".", ".."}, name)
			require.NotContains(t, name, "\x00")
		}
	})
}
