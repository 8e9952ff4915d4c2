package bucket

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"duplexfs.dev/duplexfs/internal/api/model"
)

const versionListing = `<?xml version="1.0" encoding="UTF-8"?>
<ListVersionsResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">
  <Prefix>served/</Prefix><KeyMarker/><IsTruncated>true</IsTruncated>
  <NextKeyMarker>served/a+b</NextKeyMarker><NextVersionIdMarker>v1</NextVersionIdMarker>
  <DeleteMarker><Key>served/a+b</Key><VersionId>v2</VersionId><IsLatest>true</IsLatest></DeleteMarker>
  <Version>
    <Key>served/a%20b</Key><VersionId>v1</VersionId><IsLatest>false</IsLatest><Owner><ID>1</ID></Owner>
    <LastModified>2027-01-07T18:49:27.000Z</LastModified><ETag>&quot;abc&#34;</ETag><Size>5</Size>
  </Version>
  <CommonPrefixes><Prefix>served/c%2B&amp;/</Prefix></CommonPrefixes>
  <EncodingType>url</EncodingType>
</ListVersionsResult>`

func TestDecodePage(t *testing.T) {
	page, err := decodePage([]byte(versionListing), "served/")
	require.NoError(t, err)
	require.Equal(t, &Page{
		Versions: []Version{
			{Object: Object{ObjectRef: model.ObjectRef{Key: "a b", Version: "v2"}}, IsLatest: true, IsDeleteMarker: true},
			{
				Object: Object{
					ObjectRef:    model.ObjectRef{Key: "a b", Version: "v1", ETag: `"abc"`, Size: 5},
					LastModified: time.Date(2027, 1, 7, 18, 49, 27, 0, time.UTC),
				},
			},
		},
		Prefixes: []string{"c+&/"}, IsTruncated: true, NextKeyMarker: "a b", NextVersionMarker: "v1",
	}, page)
}

func TestPartialListingIsAnError(t *testing.T) {
	for length := range len(versionListing) {
		_, err := decodePage([]byte(versionListing[:length]), "")
		require.Error(t, err, "length %d", length)
	}
}

func FuzzDecodePage(f *testing.F) {
	f.Add(versionListing)
	f.Add("<ListBucketResult><Contents><Key>a</Key></Contents><></ListBucketResult>")
	f.Fuzz(func(t *testing.T, document string) {
		if _, err := decodePage([]byte(document), ""); err == nil {
			require.Contains(t, document, "</List")
		}
	})
}
