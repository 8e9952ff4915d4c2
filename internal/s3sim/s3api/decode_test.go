package s3api

import (
	"encoding/xml"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/s3sim/objects"
)

func FuzzRequestDocuments(f *testing.F) {
	f.Add([]byte(`<Delete><Quiet>true</Quiet><Object><Key>a&amp;b</Key><ETag>"1"</ETag></Object></Delete>`))
	f.Add(
		[]byte(`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>00</ETag></Part></CompleteMultipartUpload>`))
	f.Add([]byte(`<Tagging><TagSet><Tag><Key>a</Key><Value/></Tag></TagSet></Tagging>`))
	upload := &objects.UploadResponse{
		Upload: &objects.Version{},
		Parts:  []*objects.Version{{Summary: objects.Summary{ETag: "00", Size: 7}, Parts: []objects.Part{{Number: 1}}}},
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		if request, err := parseDeleteRequest(document); err == nil {
			for _, object := range request.Objects {
				require.NotEmpty(t, object.Key)
				require.NotContains(t, object.Key, "\x00")
			}
		}
		if listed, err := parseCompleteRequest(document); err == nil {
			if version, err := assembleVersion(upload, listed); err == nil {
				require.EqualValues(t, 7, version.Summary.Size)
			}
		}
		tags, _ := parseTagDocument(document)
		require.LessOrEqual(t, len(tags), maxTagCount)
	})
}

func FuzzRange(f *testing.F) {
	for _, header := range []string{
		"bytes=0-0", "bytes=-5", "bytes=5-", "bytes=-0", "bytes=1-9223372036854775807", "bytes=1-2,4-5",
	} {
		f.Add(header, uint32(10))
	}
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		if selected, _ := parseRange(header, int64(size)); selected != nil {
			require.True(t, selected.offset >= 0 && selected.length > 0 &&
				selected.offset+selected.length <= int64(size), "%+v", selected)
		}
	})
}

func FuzzListedKeyRoundTrip(f *testing.F) {
	f.Add("a b+c/%2F<&>\x01é")
	f.Fuzz(func(t *testing.T, key string) {
		document := newXMLWriter("Entry", "").addText("Plain", key).addText("Encoded", objects.EncodeKey(key))
		defer document.release()
		document.finish()
		var entry struct{ Encoded string }
		require.NoError(t, xml.Unmarshal(document.Bytes(), &entry))
		decoded, err := url.QueryUnescape(entry.Encoded)
		require.NoError(t, err)
		require.Equal(t, key, decoded)
	})
}
