package s3api

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"duplexfs.dev/duplexfs/internal/s3sim/backend"
	"duplexfs.dev/duplexfs/internal/s3sim/checksum"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

const minPartSize = 5 << 20

func (x *exchange) getUploadRank() objects.Rank {
	selector, _ := objects.ParseID(x.key, x.query.Get("uploadId"))
	return objects.Rank(selector)
}

func (x *exchange) getUpload(partMarker, partLimit int) (*objects.UploadResponse, error) {
	name := objects.Name{Bucket: x.bucket.ID, Key: x.key}
	return x.Backend.GetUpload(x.ctx, &objects.UploadRequest{
		Name: name, Upload: x.getUploadRank(), PartMarker: partMarker, PartLimit: partLimit,
	})
}

func (x *exchange) mutateUpload(action objects.Action, version *objects.Version) (objects.Summary, error) {
	mutation := x.newMutation(action, x.key, objects.NoEvent)
	mutation.Version = version
	return x.Backend.Mutate(x.ctx, mutation)
}

func (x *exchange) parsePartNumber() (int, error) {
	number, err := strconv.Atoi(x.query.Get("partNumber"))
	if err != nil || number < 1 || number > objects.MaxPartNumber {
		return 0, s3error.InvalidArgument.Errorf("partNumber is %q, expected 1 to %d.", x.query.Get("partNumber"),
			objects.MaxPartNumber)
	}
	return number, nil
}

// parseUploadChecksum returns the algorithm and type that CreateMultipartUpload asks for.
func (x *exchange) parseUploadChecksum() (objects.Checksum, error) {
	algorithm, err := x.parseAlgorithm("X-Amz-Checksum-Algorithm")
	switch checksumType := x.getHeader("X-Amz-Checksum-Type"); {
	case err != nil || algorithm == nil && checksumType == "":
		return objects.Checksum{}, err
	case algorithm != nil && algorithm.CanCompose() && (checksumType == "" || checksumType == "COMPOSITE"):
		return objects.Checksum{Algorithm: algorithm.Name, IsComposite: true}, nil
	case algorithm != nil && algorithm.CanCombine() && (checksumType == "" || checksumType == "FULL_OBJECT"):
		return objects.Checksum{Algorithm: algorithm.Name}, nil
	default:
		return objects.Checksum{}, s3error.InvalidRequest.Errorf("The checksum type %q is not valid with the algorithm %q.",
			checksumType, x.getHeader("X-Amz-Checksum-Algorithm"))
	}
}

func (x *exchange) createUpload() error {
	upload, err := x.parseAttributes()
	if err != nil {
		return err
	}
	if upload.Checksum, err = x.parseUploadChecksum(); err != nil {
		return err
	}
	summary, err := x.mutateUpload(objects.CreateUpload, upload)
	if err != nil {
		return err
	}
	if upload.Checksum.Algorithm != "" {
		x.setHeader("x-amz-checksum-algorithm", upload.Checksum.Algorithm)
		x.setHeader("x-amz-checksum-type", getChecksumType(upload))
	}
	x.setEncryptionHeaders(upload)
	document := newXMLWriter("InitiateMultipartUploadResult", xmlNamespace).addText("Bucket", x.bucketName).addText("Key",
		x.key)
	return x.writeXML(http.StatusOK, document.addText("UploadId", objects.FormatID(x.key, summary.GetSelector())))
}

// preparePart returns the part that the request names, without content, and its upload's algorithm.
func (x *exchange) preparePart() (*objects.Version, *checksum.Algorithm, error) {
	number, err := x.parsePartNumber()
	if err != nil {
		return nil, nil, err
	}
	found, err := x.getUpload(0, 0)
	if err != nil {
		return nil, nil, err
	}
	x.setEncryptionHeaders(found.Upload)
	return &objects.Version{
		Upload: found.Upload.Upload, Parts: []objects.Part{{Number: number}},
	}, checksum.FindAlgorithm(found.Upload.Checksum.Algorithm), nil
}

func (x *exchange) uploadPart() error {
	part, expected, err := x.preparePart()
	if err != nil {
		return err
	}
	if declared, _ := x.getDeclaredAlgorithm(); expected != nil && declared != expected {
		return s3error.InvalidRequest.Errorf(
			"The upload was created with the checksum algorithm %s, so each part needs that checksum.", expected.Name)
	}
	if err := x.receiveContent(part, true); err != nil {
		return err
	}
	if _, err := x.mutateUpload(objects.PutPart, part); err != nil {
		return err
	}
	return x.writeUploadResponse(part)
}

func (x *exchange) abortUpload() error {
	if _, err := x.mutateUpload(objects.AbortUpload, &objects.Version{Upload: x.getUploadRank()}); err != nil {
		return err
	}
	return x.writeStatus(http.StatusNoContent)
}

func (x *exchange) listParts() error {
	limit, err := x.parseCount("max-parts", maxPageSize, maxPageSize)
	if err != nil {
		return err
	}
	marker, err := x.parseCount("part-number-marker", 0, objects.MaxPartNumber)
	if err != nil {
		return err
	}
	found, err := x.getUpload(marker, limit+1)
	if err != nil {
		return err
	}
	document := newXMLWriter("ListPartsResult", xmlNamespace).addText("Bucket", x.bucketName).addText("Key", x.key)
	document.addText("UploadId", x.query.Get("uploadId")).addOwner("Initiator").addOwner("Owner").
		addStorageClass(&found.Upload.Summary)
	document.addOptionalText("ChecksumAlgorithm", found.Upload.Checksum.Algorithm).addChecksumType(found.Upload)
	document.addNumber("PartNumberMarker", int64(marker)).addNumber("MaxParts", int64(limit)).addBool("IsTruncated",
		len(found.Parts) > limit)
	for _, part := range found.Parts[:min(limit, len(found.Parts))] {
		marker = part.Parts[0].Number
		document.openElement("Part").addNumber("PartNumber", int64(marker)).addTime("LastModified", part.Summary.Modified)
		document.addETag(part.Summary.ETag).addNumber("Size", part.Summary.Size).addChecksum(part).closeElement()
	}
	return x.writeXML(http.StatusOK, document.addNumber("NextPartNumberMarker", int64(marker)))
}

type listedPart struct {
	PartNumber int
	ETag       string
	// Checksums holds the elements ChecksumCRC32, ChecksumSHA256 and so on.
	Checksums []string `xml:",any"`
}

func parseCompleteRequest(document []byte) ([]listedPart, error) {
	var request struct {
		XMLName xml.Name     `xml:"CompleteMultipartUpload"`
		Parts   []listedPart `xml:"Part"`
	}
	if err := decodeXML(document, &request); err != nil {
		return nil, err
	}
	if len(request.Parts) == 0 {
		return nil, s3error.MalformedXML.Errorf("The request lists no part.")
	}
	for index, part := range request.Parts[1:] {
		if previous := request.Parts[index].PartNumber; part.PartNumber <= previous {
			return nil, s3error.InvalidPartOrder.Errorf("Part %d follows part %d.", part.PartNumber, previous)
		}
	}
	return request.Parts, nil
}

// assembleVersion validates listed against the uploaded parts and returns their concatenation.
func assembleVersion(found *objects.UploadResponse, listed []listedPart) (*objects.Version, error) {
	version := *found.Upload
	etagHash := md5.New()
	for _, expected := range listed {
		index, exists := slices.BinarySearchFunc(found.Parts, expected.PartNumber,
			func(part *objects.Version, number int) int {
				return cmp.Compare(part.Parts[0].Number, number)
			})
		if !exists || found.Parts[index].Summary.ETag != unquoteETag(expected.ETag) ||
			len(expected.Checksums) > 0 && expected.Checksums[0] != formatChecksum(found.Parts[index]) {
			return nil, backend.DescribeFailure(s3error.InvalidPart)
		}
		part := found.Parts[index]
		digest, _ := hex.DecodeString(part.Summary.ETag)
		etagHash.Write(digest)
		version.Summary.Size += part.Summary.Size
		version.Parts = append(version.Parts, objects.Part{
			Number: expected.PartNumber, Size: part.Summary.Size, Digest: part.Checksum.Digest, Rank: part.Parts[0].Rank,
		})
	}
	for _, part := range version.Parts[:len(listed)-1] {
		if part.Size < minPartSize {
			return nil, s3error.EntityTooSmall.Errorf("Part %d has %d bytes, expected at least %d.", part.Number,
				part.Size, minPartSize)
		}
	}
	version.Summary.ETag = fmt.Sprintf("%x-%d", etagHash.Sum(nil), len(listed))
	if algorithm := checksum.FindAlgorithm(version.Checksum.Algorithm); algorithm != nil {
		version.Checksum.Digest = combineDigests(algorithm, version.Parts, version.Checksum.IsComposite)
	}
	return &version, nil
}

func combineDigests(algorithm *checksum.Algorithm, parts []objects.Part, isComposite bool) (digest []byte) {
	if isComposite {
		hash := algorithm.NewHash()
		for _, part := range parts {
			hash.Write(part.Digest)
		}
		return hash.Sum(nil)
	}
	for _, part := range parts {
		digest = algorithm.Combine(digest, part.Digest, part.Size)
	}
	return digest
}

// verifyAssembledVersion compares version with the size and checksum that the request declares.
func (x *exchange) verifyAssembledVersion(version *objects.Version) error {
	if size := x.getHeader("X-Amz-Mp-Object-Size"); size != "" && size != strconv.FormatInt(version.Summary.Size, 10) {
		return s3error.InvalidRequest.Errorf("x-amz-mp-object-size is %q, but the parts have %d bytes.", size,
			version.Summary.Size)
	}
	algorithm, err := x.getDeclaredAlgorithm()
	if algorithm == nil || algorithm.Name != version.Checksum.Algorithm {
		return err
	}
	declared, _, _ := strings.Cut(x.getHeader(algorithm.Header), "-")
	return compareChecksum(algorithm, declared, encodeDigest(version.Checksum.Digest))
}

func (x *exchange) commitUpload(listed []listedPart) (*objects.Version, error) {
	found, err := x.getUpload(0, objects.MaxPartNumber)
	if err != nil {
		return nil, err
	}
	version, err := assembleVersion(found, listed)
	if err != nil {
		return nil, err
	}
	if err := x.verifyAssembledVersion(version); err != nil {
		return nil, err
	}
	for _, part := range listed {
		if version.Checksum.IsComposite && len(part.Checksums) == 0 {
			return nil, s3error.InvalidRequest.Errorf("Part %d is listed without its %s checksum.", part.PartNumber,
				version.Checksum.Algorithm)
		}
	}
	_, err = x.commitVersion(objects.CompleteUpload, objects.CreatedByUpload, version)
	return version, err
}

func (x *exchange) completeUpload() error {
	listed, err := parseCompleteRequest(x.document)
	if err != nil {
		return err
	}
	version, err := x.commitUpload(listed)
	if s3error.Is(err, s3error.NoSuchUpload) {
		// A repeated completion succeeds while its version is current.
		current, readError := x.Backend.GetVersion(x.ctx, &objects.GetRequest{Name: x.bucket.GetName(x.key)})
		if err = cmp.Or(readError, err); current != nil && current.Upload == x.getUploadRank() {
			version, err = current, nil
			x.setCreationHeaders(&current.Summary, current)
		}
	}
	if err != nil {
		return err
	}
	location := url.URL{Scheme: "http", Host: x.getHeader("Host"), Path: x.request.Path}
	document := newXMLWriter("CompleteMultipartUploadResult", xmlNamespace).addText("Location", location.String())
	document.addText("Bucket", x.bucketName).addText("Key", x.key).addETag(version.Summary.ETag)
	return x.writeXML(http.StatusOK, document.addChecksum(version).addChecksumType(version))
}
