package bucket

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

func TestAttributesUseTheHeadersOfAWSFileProducts(t *testing.T) {
	expected := model.Attributes{Mode: 0o4755, UID: 1000, GID: 50, ModifyTime: 1_700_000_000_123_456_789, AccessTime: -5}
	object := Object{ObjectRef: model.ObjectRef{Key: "link", Size: 6}}
	object.Metadata.SetAttributes(model.KindSymlink, expected)
	require.Equal(t, map[string]string{
		"file-permissions": "0124755", "file-owner": "1000", "file-group": "50", "file-mtime": "1700000000123456789ns",
		"file-atime": "-5ns",
	}, object.Metadata.User)
	kind, actual := object.GetAttributes(model.Attributes{})
	require.Equal(t, model.KindSymlink, kind)
	require.Equal(t, expected, actual)
}

func TestMalformedAttributesGetDefaults(t *testing.T) {
	object := Object{ObjectRef: model.ObjectRef{Key: "a"}, LastModified: time.Unix(100, 0)}
	object.Metadata.User = map[string]string{
		"file-permissions": "rwx", "file-owner": "-1", "file-mtime": "99999999999999999",
	}
	kind, actual := object.GetAttributes(model.Attributes{Mode: 0o640, UID: 7, GID: 8})
	require.Equal(t, model.KindFile, kind)
	require.Equal(t, model.Attributes{Mode: 0o600, UID: 7, GID: 8, ModifyTime: 100e9, AccessTime: 100e9}, actual)
}

func TestModeIsOctalOrPrivate(t *testing.T) {
	for text, expected := range map[string]uint32{
		"0100640": 0o640, "640": 0o640, "0o100640": 0o640, "0o640": 0o640, "": 0o644,
		"384": 0o600, "33152": 0o600, "-rw-r-----": 0o600, "1000644": 0o600,
	} {
		object := Object{ObjectRef: model.ObjectRef{Key: "a"}, Metadata: Metadata{User: map[string]string{}}}
		object.Metadata.User["file-permissions"] = text
		_, actual := object.GetAttributes(model.Attributes{Mode: 0o644})
		require.Equal(t, expected, actual.Mode, text)
	}
}

func TestAttributesYieldToExistingMetadata(t *testing.T) {
	metadata := Metadata{User: map[string]string{"note": strings.Repeat("x", 2000)}}
	metadata.SetAttributes(model.KindFile, model.Attributes{Mode: 0o600})
	encoded := metadata.encodeOverflow(0)
	require.Len(t, encoded.User, 1)
	// An object client copies the object and states an owner.
	encoded.User[ownerName], metadata.User[ownerName] = "1001", "1001"
	encoded.decodeOverflow()
	require.Equal(t, metadata.User, encoded.User)
	require.Empty(t, encoded.Headers)
}
