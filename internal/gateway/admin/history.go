package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	keyversions "duplexfs.dev/duplexfs/internal/gateway/versions"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	maxHistoryLength     = 10_000
	fileSide, objectSide = "file", "object"
)

var historyMethod = rpc.NewMethod[historyRequest, History](711, "admin.file_history")

// GetHistory returns the newest limit versions of the file at path, which need not exist now.
func (c *Client) GetHistory(ctx context.Context, path string, limit int) (*History, error) {
	key, err := ParseKey(path)
	if err != nil {
		return nil, err
	}
	history, err := CallGateway(ctx, c, key, historyMethod, &historyRequest{key, limit})
	if err == nil && len(history.Versions) == 0 {
		return nil, status.Errorf(status.NotFound, "no version of a file %q exists", path)
	}
	return history, err
}

func (s *Server) serveHistory(ctx context.Context, _ *rpc.Conn, request *historyRequest) (*History, error) {
	return s.readHistory(ctx, request, 0)
}

// readHistory omits the versions that uid does not own, unless that is 0. Those still count toward the limit.
func (s *Server) readHistory(ctx context.Context, request *historyRequest, uid uint32) (*History, error) {
	if request.Limit < 1 || request.Limit > maxHistoryLength {
		return nil, status.Errorf(status.InvalidArgument, "--limit %d is not between 1 and %d", request.Limit,
			maxHistoryLength)
	}
	var versions []FileVersion
	_, entry, err := s.FindKey(ctx, request.Key)
	if err != nil {
		return nil, err
	}
	isVisible := entry != nil && (uid == 0 || entry.Stat.Attributes.UID == uid)
	if isVisible && !entry.Unsaved && !entry.Sync.HasExported(request.Key, entry.Change) {
		versions = []FileVersion{
			{
				Time: time.Unix(0, entry.Stat.ChangeTime), Size: entry.Stat.Size, Side: fileSide, Host: entry.Sync.Host,
				UID: entry.Sync.User.String(),
			},
		}
	}
	var stored []bucket.Version
	if err = s.Bucket.ScanHistory(ctx, request.Key, func(version *bucket.Version) bool {
		stored = append(stored, *version)
		return len(stored) <= request.Limit
	}); err == nil {
		err = RunConcurrently(ctx, stored, s.FetchMetadata)
	}
	isTruncated := len(stored) > request.Limit
	for index, described := range describeVersions(stored, !isTruncated) {
		if uid == 0 || !described.IsDelete && keyversions.GetOwner(&stored[index].Object) == uid {
			versions = append(versions, described)
		}
	}
	return &History{versions[:min(len(versions), request.Limit)], isTruncated || len(versions) > request.Limit}, err
}

func (s *Server) FetchMetadata(ctx context.Context, version *bucket.Version) error {
	if version.IsDeleteMarker {
		return nil
	}
	object, err := s.Bucket.Head(ctx, version.Key, version.Version)
	if err == nil {
		version.Metadata, version.Refusal = object.Metadata, object.Refusal
	} else if status.Is(err, status.NotFound) { // it has expired since the listing
		version.Refusal, err = err, nil
	}
	return err
}

// describeVersions attributes only the first version with the metadata of an export to its author,
// because object clients copy metadata. isComplete means that stored includes the oldest version.
func describeVersions(stored []bucket.Version, isComplete bool) []FileVersion {
	versions := make([]FileVersion, len(stored))
	olderExports, olderVersions := map[engine.Export]bool{}, map[model.VersionID]bool{}
	for index, version := range slices.Backward(stored) {
		described := FileVersion{
			ID: version.Version, Time: version.LastModified, IsDelete: version.IsDeleteMarker, Size: version.Size,
		}
		switch export := engine.DescribeExport(&version.Object); {
		case version.IsDeleteMarker:
			olderVersions[""] = true
		case version.Refusal != nil:
		case export.ID == "" || export.Host == namespace.BucketHost || olderExports[export] ||
			!isComplete && !olderVersions[export.Replaced]:
			described.Side, olderExports[export] = objectSide, true
		default:
			described.Side, described.Host, described.UID, olderExports[export] = fileSide, export.Host, export.UID, true
		}
		versions[index], olderVersions[version.Version] = described, true
	}
	return versions
}

// Print writes h as text.
func (h *History) Print(output io.Writer) {
	fmt.Fprintln(output, "TIME\tSIDE\tHOST\tUSER\tSIZE\tVERSION")
	for _, version := range h.Versions {
		size := strconv.FormatUint(version.Size, 10)
		if version.IsDelete {
			size = "deleted"
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\n", FormatTime(version.Time), QuoteText(version.Side),
			QuoteText(version.Host),
			formatUser(version.UID), size, QuoteText(cmp.Or(version.ID, "not exported yet")))
	}
	if h.IsTruncated {
		fmt.Fprintln(output, "Older versions exist; raise --limit.")
	}
}
