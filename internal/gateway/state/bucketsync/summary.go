package bucketsync

import (
	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/gateway/state/namespace"
	"duplexfs.dev/duplexfs/internal/platform/kv"
)

func (s *EntrySummaries) addEntry(reader kv.Reader, entry *namespace.Entry) {
	if entry.IsVisible() {
		s.Entries = append(s.Entries, EntrySummary{
			Location: entry.GetRef().Location, Stat: entry.Stat, Change: entry.Change, Sync: entry.Sync, Unsaved: entry.Unsaved,
			NeedsMetadata: entry.NeedsMetadata,
		})
	}
	if entry.IsVisible() && entry.NeedsMetadata {
		directory, err := namespace.LoadDirectory(reader, entry.GetRef().Location.Directory)
		s.Entries[len(s.Entries)-1].DefersMetadata = err == nil && directory.DefersMetadata(entry)
	}
}

func getSummary(view *statemachine.View, location *model.Location) (*EntrySummaries, error) {
	summaries := &EntrySummaries{}
	entry := &namespace.Entry{}
	if entry.Load(view, *location) && entry.IsVisible() {
		summaries.addEntry(view, entry)
		summaries.Entries[0].OtherNames = namespace.ListLinkNames(view, entry)
	}
	return summaries, nil
}

func listSummaries(view *statemachine.View, query *SummaryQuery) (*EntrySummaries, error) {
	return ReadSummaries(view, query), nil
}

// ReadSummaries answers query.
func ReadSummaries(view *statemachine.View, query *SummaryQuery) *EntrySummaries {
	summaries, visitCount := &EntrySummaries{}, 0
	if query.Directory == model.RootParent { // The scan skips the empty name.
		summaries.addEntry(view, namespace.LoadEntry(view, model.RootRef.Location))
	}
	namespace.ScanEntries(view, query.Directory, query.After, func(location model.Location, value []byte) bool {
		if !query.OnlyDirectories || kv.DecodeRecord[namespace.EntryHeader](value).Stat.Kind == model.KindDirectory {
			summaries.addEntry(view, namespace.DecodeEntry(location, value))
		}
		if visitCount++; visitCount == query.Limit {
			summaries.Next = location.Name
		}
		return visitCount < query.Limit
	})
	return summaries
}
