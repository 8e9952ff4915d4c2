package objects

import (
	"bytes"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

const (
	keyHeaderSize = 9 // table and bucket
	orderSize     = 9 // NUL and rank

	// maxSkippedKeys is the number of keys under a common prefix after which a seek is cheaper
	// than stepping over the rest.
	maxSkippedKeys = 32
)

var listingTables = [...]byte{CurrentObjects: tableCurrent, AllVersions: tableVersions, Uploads: tableUploads}

// MakePositionAfter returns the ListRequest.Start that follows the version or upload rank of key.
func MakePositionAfter(listing Listing, key string, rank Rank) string {
	if listing == AllVersions {
		rank = ^rank
	}
	return string(append(appendOrder([]byte(key), rank), 0))
}

func listEntries(view *statemachine.View, request *ListRequest) *ListResponse {
	response := &ListResponse{}
	if GetHomeShard(request.Prefix, view.ShardCount) == view.Shard {
		response.IsSpread = getDirectory(view, request.Bucket, request.Prefix) != nil
	}
	response.Next = scanEntries(view, request, func(entry ListEntry) bool {
		response.Entries = append(response.Entries, entry)
		return len(response.Entries) < request.Limit
	})
	return response
}

// scanEntries visits the entries of request in order, ignoring its Limit. If visit returns false,
// it returns the position at which to continue.
func scanEntries(reader kv.Reader, request *ListRequest, visit func(ListEntry) bool) string {
	table := listingTables[request.Listing]
	scan := entryScan{request: request, delimiter: []byte(request.Delimiter), visit: visit}
	end := kv.PrefixEnd(makeKey(table, request.Bucket, request.Prefix))
	start := makeKey(table, request.Bucket, max(request.Start, request.Prefix))
	for bytes.Compare(start, end) < 0 {
		scan.skippedCount = 0
		reader.Scan(start, end, scan.visitRecord)
		if scan.skippedCount < maxSkippedKeys {
			break
		}
		start = kv.PrefixEnd(makeKey(table, request.Bucket, scan.pending.Key))
	}
	scan.flushPending()
	return scan.next
}

type entryScan struct {
	request   *ListRequest
	delimiter []byte
	visit     func(ListEntry) bool

	// pending is the entry of the last record. Further records can belong to it if it is a prefix.
	pending      ListEntry
	skippedCount int
	next         string
}

func (s *entryScan) flushPending() bool {
	entry := s.pending
	s.pending, s.skippedCount = ListEntry{}, 0
	return entry.Key == "" || s.visit(entry)
}

func (s *entryScan) visitRecord(recordKey, value []byte) bool {
	key := recordKey[keyHeaderSize:]
	if s.request.Listing != CurrentObjects {
		key = key[:len(key)-orderSize]
	}
	if prefix := s.pending.Key; s.pending.IsPrefix && len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix {
		switch {
		case s.pending.HiddenCount == 0:
			s.skippedCount++
		case s.isHidden(decodeSummary(value)):
			s.pending.HiddenCount++
		default:
			s.pending.HiddenCount = 0
		}
		return s.skippedCount < maxSkippedKeys
	}
	if !s.flushPending() {
		s.next = string(recordKey[keyHeaderSize:])
		return false
	}

	summary := decodeSummary(value)
	if s.isHidden(summary) {
		s.pending.HiddenCount = 1
	}
	prefixLength := len(s.request.Prefix)
	if index := bytes.Index(key[prefixLength:], s.delimiter); len(s.delimiter) > 0 && index >= 0 {
		s.pending.Key, s.pending.IsPrefix = string(key[:prefixLength+index+len(s.delimiter)]), true
	} else {
		s.pending.Key, s.pending.Summary = string(key), summary
	}
	return true
}

func (s *entryScan) isHidden(summary Summary) bool {
	return summary.Kind == Erased || summary.Kind == DeleteMarker && s.request.Listing == CurrentObjects
}

// decodeSummary decodes the first field of a stored Version.
func decodeSummary(value []byte) (summary Summary) {
	_, fields, err := msgp.ReadArrayHeaderBytes(value)
	if err == nil {
		_, err = summary.UnmarshalMsg(fields)
	}
	if err != nil {
		panic(fmt.Sprintf("stored version: %v", err))
	}
	return summary
}
