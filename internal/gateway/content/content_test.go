package content

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/clock"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/testing/buckettest"
)

func newTestService(t *testing.T) *Service {
	return NewService(buckettest.Open(t), nil, 1<<20, NewDiskCache(nil, "", 0))
}

// importObject writes random bytes to key, and returns them with the snapshot that refers to them.
func importObject(
	t *testing.T, service *Service, key string, size int, metadata *bucket.Metadata,
) ([]byte, *model.Snapshot) {
	data := make([]byte, size)
	rand.Read(data)
	object, err := service.bucket.Put(t.Context(), key, metadata, bucket.Condition{Unconditional: true}, data)
	require.NoError(t, err)
	stat := model.Stat{
		Kind: model.KindFile, Size: object.Size, Attributes: model.Attributes{Mode: 0o640, UID: 7, ModifyTime: 9},
	}
	return data, &model.Snapshot{Stat: stat, Extents: model.Extents{{Length: object.Size, Object: &object}}}
}

func TestEditAndRenameKeepBytesMetadataAndTags(t *testing.T) {
	service := newTestService(t)
	original := &bucket.Metadata{
		ContentType: "application/x-claim",
		User:        map[string]string{"claim": "a  b", "export": "old", "replaces": "old"},
		Headers:     map[string]string{"cache-control": "no-cache", "x-amz-storage-class": "REDUCED_REDUNDANCY"},
		Tags:        "line%20of=motor%2Bhome&year=2027",
	}
	for name, test := range map[string]struct {
		size   int
		isEdit bool
	}{
		"small edit": {1000, true}, "small rename": {1000, false}, "large edit": {24 << 20, true},
		"large rename": {9 << 20, false},
	} {
		t.Run(name, func(t *testing.T) {
			expected, snapshot := importObject(t, service, name, test.size, original)
			origin := snapshot.Extents[0].Object
			upload := &Upload{
				Key: name + ".txt", Snapshot: snapshot, Origin: origin,
				UserMetadata: map[string]string{"export": "new", "replaces": ""},
			}
			if test.isEdit {
				upload.Key, upload.Condition.ETag = origin.Key, origin.ETag
				snapshot.Extents = snapshot.Extents.Overlay(model.Extents{
					{Offset: origin.Size / 2, Length: 4, Data: []byte("edit")},
				})
				copy(expected[origin.Size/2:], "edit")
			}
			written, err := service.Upload(t.Context(), upload)
			require.NoError(t, err)

			object, actual, err := service.bucket.Get(t.Context(), upload.Key, "")
			require.NoError(t, err)
			require.Equal(t, written, object.ObjectRef)
			require.True(t, bytes.Equal(expected, actual))
			require.Equal(t, original.ContentType, object.Metadata.ContentType)
			require.Subset(t, object.Metadata.Headers, original.Headers)
			require.Subset(t, object.Metadata.User, map[string]string{"claim": "a  b", "export": "new"})
			require.Empty(t, object.Metadata.User["replaces"])
			_, attributes := object.GetAttributes(model.Attributes{})
			require.Equal(t, snapshot.Stat.Attributes, attributes)
			encodedTags, err := service.bucket.GetTags(t.Context(), upload.Key, written.Version)
			require.NoError(t, err)
			tags, err := url.ParseQuery(encodedTags)
			require.NoError(t, err)
			require.Equal(t, url.Values{"line of": {"motor+home"}, "year": {"2027"}}, tags)
		})
	}
}

func TestNewSparseFileGetsZerosAndContentType(t *testing.T) {
	service := newTestService(t)
	snapshot := &model.Snapshot{
		Stat: model.Stat{Kind: model.KindFile, Size: 6}, Extents: model.Extents{{Offset: 2, Length: 2, Data: []byte("ab")}},
	}
	temporary, err := service.Upload(t.Context(), &Upload{Key: "scan", Snapshot: snapshot})
	require.NoError(t, err)
	_, err = service.Upload(t.Context(), &Upload{Key: "scan.pdf", Snapshot: snapshot, Origin: &temporary})
	require.NoError(t, err)
	object, data, err := service.bucket.Get(t.Context(), "scan.pdf", "")
	require.NoError(t, err)
	require.Equal(t, "\x00\x00ab\x00\x00", string(data))
	require.Equal(t, "application/pdf", object.Metadata.ContentType)
}

func TestRefusedUploadCreatesNoVersion(t *testing.T) {
	service := newTestService(t)
	errDeposed := errors.New("deposed")
	for _, size := range []int{1000, 9 << 20} {
		_, snapshot := importObject(t, service, "source", size, nil)
		_, target := importObject(t, service, "target", 10, nil)
		for range 2 { // unchanged, then extended
			_, err := service.Upload(t.Context(), &Upload{Key: "target", Snapshot: snapshot})
			require.Equal(t, status.Stale, status.GetCode(err), "error: %v", err)
			_, err = service.Upload(t.Context(), &Upload{
				Key: "target", Snapshot: snapshot, Confirm: func(context.Context) error { return errDeposed },
				Condition: bucket.Condition{ETag: target.Extents[0].Object.ETag, IssuedAt: clock.Now() - 2*time.Second},
			})
			require.ErrorIs(t, err, errDeposed)
			snapshot.Stat.Size++
		}
		current, err := service.bucket.Head(t.Context(), "target", "")
		require.NoError(t, err)
		require.Equal(t, *target.Extents[0].Object, current.ObjectRef)
	}
}

func TestReadExtentNamesItsVersion(t *testing.T) {
	service := newTestService(t)
	const key = bucket.ReservedPrefix + "test"
	expected, snapshot := importObject(t, service, key, 1000, nil)
	importObject(t, service, key, 500, nil)
	extent := snapshot.Extents[0].Clip(400, 900)
	actual, err := service.ReadExtent(t.Context(), &extent)
	require.NoError(t, err)
	require.Equal(t, expected[400:900], actual)

	extent.Length = 601
	_, err = service.ReadExtent(t.Context(), &extent)
	require.Equal(t, status.InvalidArgument, status.GetCode(err))

	require.NoError(t, service.bucket.RemoveReservedVersion(t.Context(), key, extent.Object.Version))
	_, err = service.ReadExtent(t.Context(), &snapshot.Extents[0])
	require.Equal(t, status.DataLoss, status.GetCode(err))
}

func TestPlannedPartsCoverTheFileWithinTheLimits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		unit := rapid.SampledFrom([]uint64{1 << 20, 1<<20 + 1, 1 << 33}).Draw(t, "unit")
		var extents model.Extents
		var size uint64
		for _, count := range rapid.SliceOfN(rapid.Uint64Range(1, 30), 1, 20).Draw(t, "lengths") {
			if rapid.Bool().Draw(t, "isObject") {
				extents = append(extents, model.Extent{
					Offset: size, Length: count * unit, Object: &model.ObjectRef{}, SourceOffset: size + 7,
				})
			}
			size += count * unit
		}
		plans := planParts(extents, size)
		require.LessOrEqual(t, len(plans), bucket.MaxPartCount)
		var position uint64
		for _, plan := range plans {
			length := plan.end - plan.start
			require.True(t, plan.start == position && length <= bucket.MaxPartBytes &&
				(length >= bucket.MinPartBytes || plan.end == size))
			if plan.object != nil {
				source := extents.Clip(plan.start, plan.end)
				require.True(t, len(source) == 1 && source[0].Length == length && source[0].SourceOffset == plan.sourceOffset)
			}
			position = plan.end
		}
		require.Equal(t, size, position)
	})
}

func TestSmallEditOfLargeFileTransfersOnePart(t *testing.T) {
	const size = 4 << 30
	edit := model.Extents{{Offset: 1 << 30, Length: 4096, Data: make([]byte, 4096)}}
	var transferredBytes uint64
	for _, plan := range planParts(model.Extents{{Length: size, Object: &model.ObjectRef{}}}.Overlay(edit), size) {
		if plan.object == nil {
			transferredBytes += plan.end - plan.start
		}
	}
	require.EqualValues(t, bucket.MinPartBytes, transferredBytes)
}

func TestRenamedObjectKeepsItsOwnMetadataAndTags(t *testing.T) {
	service := newTestService(t)
	describe := func(customer string) *bucket.Metadata {
		return &bucket.Metadata{User: map[string]string{"customer": customer}, Tags: "customer=" + customer}
	}
	_, replaced := importObject(t, service, "target", 10, describe("baker"))
	for expected, own := range map[string]*bucket.Metadata{"adams": describe("adams"), "baker": nil} {
		_, snapshot := importObject(t, service, "source", 20, own)
		written, err := service.Upload(t.Context(), &Upload{
			Key: "target", Snapshot: snapshot, Origin: snapshot.Extents[0].Object, Replaced: replaced.Extents[0].Object,
			Condition: bucket.Condition{Unconditional: true},
		})
		require.NoError(t, err)
		object, err := service.bucket.Head(t.Context(), "target", written.Version)
		require.NoError(t, err)
		require.Equal(t, expected, object.Metadata.User["customer"])
		tags, err := service.bucket.GetTags(t.Context(), "target", written.Version)
		require.NoError(t, err)
		require.Equal(t, "customer="+expected, tags)
	}
}

func TestWriteWithLongHeadersAndTagsStaysWithinTheHeaderLimit(t *testing.T) {
	service, tags := newTestService(t), url.Values{}
	for index := range 10 {
		tags.Set(strings.Repeat("k", 118+index), strings.Repeat("v", 256))
	}
	_, tagged := importObject(t, service, "tagged", 10, &bucket.Metadata{Tags: tags.Encode()})
	_, snapshot := importObject(t, service, strings.Repeat("ü", 450), 10, nil)
	written, err := service.Upload(t.Context(), &Upload{
		Key: "target", Snapshot: snapshot, Replaced: tagged.Extents[0].Object,
		UserMetadata: map[string]string{"note": strings.Repeat("n", 1700)},
	})
	require.NoError(t, err)
	actual, err := service.bucket.GetTags(t.Context(), "target", written.Version)
	require.NoError(t, err)
	require.Equal(t, tags.Encode(), actual)
}
