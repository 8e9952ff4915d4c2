package mountserver

import (
	"context"
	"maps"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/status"
)

// progressTable gives a file with unsaved writes the modification time that its writer last reported.
// It is not replicated: a new leader learns it from the next reports.
type progressTable struct {
	mutex         sync.RWMutex
	files         map[model.InodeID]fileProgress
	nextSweepTime time.Time
}

type fileProgress struct {
	// changeTime is that of the stored entry. Any later change of the entry supersedes the report.
	changeTime int64
	modifyTime int64
	expiry     time.Time
	// revision is the base of the unsaved writes, which a rename or a chmod does not end.
	revision model.Revision
}

func (p *progressTable) recordProgress(stat *model.Stat, modifyTime int64, lifetime time.Duration) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.files == nil {
		p.files = map[model.InodeID]fileProgress{}
	}
	if now.After(p.nextSweepTime) {
		maps.DeleteFunc(p.files, func(_ model.InodeID, progress fileProgress) bool { return now.After(progress.expiry) })
		p.nextSweepTime = now.Add(lifetime)
	}
	if previous, found := p.files[stat.Inode]; found && !now.After(previous.expiry) {
		if previous.revision > stat.Revision {
			return
		}
		if previous.changeTime == stat.ChangeTime && modifyTime == protocol.NoModifyTime {
			modifyTime = previous.modifyTime
		}
	}
	p.files[stat.Inode] = fileProgress{stat.ChangeTime, modifyTime, now.Add(lifetime), stat.Revision}
}

func (p *progressTable) applyProgress(stat *model.Stat) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	progress, found := p.files[stat.Inode]
	if found && time.Now().Before(progress.expiry) && progress.changeTime == stat.ChangeTime {
		stat.Attributes.ModifyTime = max(stat.Attributes.ModifyTime, progress.modifyTime)
	}
}

func (c *call) reportProgress(ctx context.Context, report *protocol.ProgressReport) (*protocol.ProgressReport, error) {
	if err := checkWritable(c.identity); err != nil {
		return nil, err
	}
	if len(report.Files) > protocol.MaxProgressFiles {
		return nil, status.Errorf(status.InvalidArgument, "a progress report has %d files; the limit is %d",
			len(report.Files), protocol.MaxProgressFiles)
	}
	renamed := &protocol.ProgressReport{}
	for _, progress := range report.Files {
		if err := c.checkLocation(progress.File.Location); err != nil {
			return nil, err
		}
		query := &namespace.FileQuery{Origin: makeOrigin(c.identity), File: progress.File}
		switch result, err := namespace.GetFile.Call(ctx, c.term.leader, report.Shard, query); {
		case err != nil: // The file has no name that the host may use.
		case result.Step == namespace.StepRetry:
			progress.File.Location = result.Reply.Location
			renamed.Files = append(renamed.Files, progress)
		case result.Reply.Snapshot.Stat.Kind == model.KindFile && result.Reply.Snapshot.Stat.Revision == progress.Base:
			c.term.progress.recordProgress(&result.Reply.Snapshot.Stat, progress.ModifyTime, c.LeaseDuration)
			c.term.writers.recordWriter(&result.Reply.Snapshot.Stat, c.conn)
			c.term.leader.EndVersion(statemachine.Scope(result.Reply.Location.Directory))
		}
	}
	return renamed, nil
}
