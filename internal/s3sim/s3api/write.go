package s3api

import (
	"encoding/xml"
	"net/http"

	"duplexfs.dev/duplexfs/internal/s3sim/backend"
	"duplexfs.dev/duplexfs/internal/s3sim/objects"
	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

const maxDeleteCount = 1000

// commitVersion makes version the content of the request's key, under the request's condition.
func (x *exchange) commitVersion(
	action objects.Action, event objects.EventName, version *objects.Version,
) (summary objects.Summary, err error) {
	mutation := x.newMutation(action, x.key, event)
	mutation.Version = version
	if mutation.Condition, err = x.parseCondition(); err != nil {
		return summary, err
	}
	if summary, err = x.Backend.Mutate(x.ctx, mutation); err == nil {
		x.setCreationHeaders(&summary, version)
	}
	return summary, err
}

func (x *exchange) putObject() error {
	version, err := x.parseAttributes()
	if err != nil {
		return err
	}
	if err := x.receiveContent(version, false); err != nil {
		return err
	}
	if _, err := x.commitVersion(objects.Put, objects.CreatedByPut, version); err != nil {
		return err
	}
	return x.writeUploadResponse(version)
}

func (x *exchange) writeUploadResponse(version *objects.Version) error {
	x.setETagHeader(version.Summary.ETag)
	x.setChecksumHeaders(version, formatChecksum(version))
	return x.writeStatus(http.StatusOK)
}

func (x *exchange) deleteObject() (err error) {
	mutation := x.newMutation(objects.Delete, x.key, objects.Removed)
	mutation.Condition.IfMatch = parseIfMatch(x.getHeader("If-Match"))
	if mutation.Selector, err = parseSelector(x.key, x.query); err != nil {
		return err
	}
	summary, err := x.Backend.Mutate(x.ctx, mutation)
	if err != nil {
		return err
	}
	if summary.Kind == objects.DeleteMarker {
		x.setHeader("x-amz-delete-marker", "true")
		x.setVersionHeader(&summary)
	} else if mutation.Selector != objects.CurrentVersion {
		x.setHeader("x-amz-version-id", x.query.Get("versionId"))
	}
	return x.writeStatus(http.StatusNoContent)
}

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Objects []struct {
		Key, ETag string
		VersionID string `xml:"VersionId"`
		// Only directory buckets support these two conditions.
		Size, LastModifiedTime string
	} `xml:"Object"`
}

func parseDeleteRequest(document []byte) (*deleteRequest, error) {
	request := &deleteRequest{}
	if err := decodeXML(document, request); err != nil {
		return nil, err
	}
	if count := len(request.Objects); count < 1 || count > maxDeleteCount {
		return nil, s3error.MalformedXML.Errorf("The request lists %d objects, expected 1 to %d.", count, maxDeleteCount)
	}
	for _, object := range request.Objects {
		if object.Key == "" {
			return nil, s3error.MalformedXML.Errorf("An Object element has no Key.")
		}
		if object.Size != "" || object.LastModifiedTime != "" {
			return nil, s3error.NotImplemented.Errorf("A general purpose bucket has no conditions on Size or LastModifiedTime.")
		}
		if err := validateKey(object.Key); err != nil {
			return nil, err
		}
	}
	return request, nil
}

func (x *exchange) deleteObjects() error {
	if err := x.readDocument(); err != nil {
		return err
	}
	if algorithm, _ := x.getDeclaredAlgorithm(); algorithm == nil && x.getHeader("Content-Md5") == "" {
		return s3error.InvalidRequest.Errorf("Missing required header for this request: Content-MD5 or x-amz-checksum-*.")
	}
	request, err := parseDeleteRequest(x.document)
	if err != nil {
		return err
	}
	keys := make([]string, len(request.Objects))
	for index, object := range request.Objects {
		keys[index] = object.Key
	}
	if err := x.injectFaults(keys...); err != nil {
		return err
	}
	mutations := make([]objects.Mutation, len(request.Objects))
	for index, object := range request.Objects {
		mutations[index] = x.newMutation(objects.Delete, object.Key, objects.Removed)
		mutations[index].Condition.IfMatch = parseIfMatch(object.ETag)
		if object.VersionID != "" {
			mutations[index].Selector, _ = objects.ParseID(object.Key, object.VersionID)
		}
	}
	results, err := x.Backend.MutateAll(x.ctx, mutations)
	if err != nil {
		return err
	}

	document := newXMLWriter("DeleteResult", xmlNamespace)
	for index, result := range results {
		object := request.Objects[index]
		switch {
		case result.Code != "":
			document.openElement("Error").addText("Key", object.Key).addOptionalText("VersionId", object.VersionID)
			document.addText("Code", string(result.Code)).addText("Message",
				s3error.Convert(backend.DescribeFailure(result.Code)).Message).closeElement()
		case !request.Quiet:
			document.openElement("Deleted").addText("Key", object.Key).addOptionalText("VersionId", object.VersionID)
			if result.Summary.Kind == objects.DeleteMarker {
				document.addBool("DeleteMarker", true).addText("DeleteMarkerVersionId",
					objects.FormatID(object.Key, result.Summary.GetSelector()))
			}
			document.closeElement()
		}
	}
	return x.writeXML(http.StatusOK, document)
}
