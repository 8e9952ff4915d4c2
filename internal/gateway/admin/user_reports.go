package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"path"
	"strings"

	"duplexfs.dev/duplexfs/internal/api/keymap"
	"duplexfs.dev/duplexfs/internal/api/mountrpc"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

const (
	// maxReportsPerHost is low because a list of conflicts reads the index of every shard.
	maxReportsPerHost = 2
	squashedUID       = 65534
)

// OwnConflicts is the protocol.ConflictsReport.
type OwnConflicts struct {
	Conflicts   []Conflict
	IsTruncated bool
}

func (s *Server) registerUserReports() {
	rpc.Handle(s.Node.Mux(), mountrpc.GetReport, pki.RoleHost, s.serveUserReport)
	s.Node.Mux().LimitHostConcurrency(mountrpc.GetReport.ID, maxReportsPerHost)
}

// serveUserReport follows the rule of the directory of versions: only unsquashed root sees the files of other users.
func (s *Server) serveUserReport(
	ctx context.Context, conn *rpc.Conn, request *protocol.ReportRequest,
) (*protocol.Bytes, error) {
	identity, subject := conn.Identity(), request.Subject
	name := subject.Location.Name
	if subject.User == 0 || name != "" && !keymap.IsCanonical(name) {
		return nil, status.Errorf(status.InvalidArgument, "a report names no user, or the invalid name %q", name)
	}
	prefix, err := s.Syncer.GetPrefix(ctx, subject.Location.Directory)
	origin := namespace.Origin{Host: identity.Name, Prefix: identity.Prefix}
	err = cmp.Or(err, origin.CheckPrefix(prefix))
	if err != nil {
		return nil, err
	}
	uid := uint32(subject.User - 1)
	if uid == 0 && identity.RootSquash {
		uid = squashedUID
	}
	switch {
	case request.Kind == protocol.HistoryReport && name != "":
		history, err := s.readHistory(ctx, &historyRequest{prefix + keymap.DecodeName(name), request.Limit}, uid)
		if err != nil {
			return nil, err
		}
		return encodeReport(history, &history.Versions, &history.IsTruncated)
	case request.Kind == protocol.ConflictsReport:
		report := &OwnConflicts{}
		root := path.Join(strings.Join(keymap.EncodePrefix(prefix), "/"), name)
		report.Conflicts, err = s.listOwnConflicts(ctx, root, uid)
		if err != nil {
			return nil, err
		}
		return encodeReport(report, &report.Conflicts, &report.IsTruncated)
	}
	return nil, status.Errorf(status.InvalidArgument, "there is no report %q about the name %q", request.Kind, name)
}

// listOwnConflicts returns the conflict copies of the file at root, or below that directory, that uid owns.
func (s *Server) listOwnConflicts(ctx context.Context, root string, uid uint32) ([]Conflict, error) {
	conflicts, err := NewClient(s.Node.Router()).ListConflicts(ctx, "")
	if err != nil {
		return nil, err
	}
	own := []Conflict{}
	for _, conflict := range conflicts {
		if root != "" && conflict.OriginalPath != root && !strings.HasPrefix(conflict.Path+"/", root+"/") {
			continue
		}
		entry, err := namespace.GetEntry.Call(ctx, s.Node, conflict.location.Directory.Home(), &conflict.location)
		switch {
		case status.Is(err, status.NotFound), status.Is(err, status.Stale): // It was resolved meanwhile.
		case err != nil:
			return nil, err
		case uid == 0 || entry.Stat.Attributes.UID == uid:
			own = append(own, conflict)
		}
	}
	return own, nil
}

// encodeReport drops the last rows of report until it fits.
func encodeReport[Row any](report any, rows *[]Row, isTruncated *bool) (*protocol.Bytes, error) {
	for {
		data, err := json.Marshal(report)
		if err != nil || len(data) <= protocol.MaxReportBytes {
			return &protocol.Bytes{Data: data}, err
		}
		*rows, *isTruncated = (*rows)[:len(*rows)*3/4], true
	}
}
