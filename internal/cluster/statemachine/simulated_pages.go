package statemachine

import (
	"errors"
	"fmt"

	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// fetchedPages is the PageSource of one simulated query, which starts without any page.
type fetchedPages map[uint64]*PageContent

func (p fetchedPages) GetContent(object *PageObject) *PageContent { return p[object.ID] }

// NewView returns the resident and the evicted rows of shard. It never faults.
func (s *Simulator) NewView(shard ShardID) *View {
	return s.registry.NewView(s.States[shard], shard, s.ShardCount(), fetchedPages(s.Pages), nil)
}

// Read runs read as a leader does: again after each fault, with the pages that it has missed.
func (s *Simulator) Read(shard ShardID, read func(*View)) {
	for fetched := fetchedPages(nil); ; s.FaultCount++ {
		faults := s.registry.NewView(s.States[shard], shard, s.ShardCount(), fetched, nil).RunRead(read)
		if len(faults) == 0 {
			return
		}
		if fetched == nil {
			fetched = fetchedPages{}
		}
		for _, fault := range faults {
			fetched[fault.Page.Object.ID] = s.getPage(fault.Page)
		}
	}
}

func (s *Simulator) getPage(page *Page) *PageContent {
	content := s.Pages[page.Object.ID]
	if content == nil {
		panic(fmt.Sprintf("object %d of the page from %q to %q is deleted", page.Object.ID, page.First, page.Last))
	}
	return content
}

// runCommand loads the rows that the command needs. All of that takes one log index, so that a run with evictions can
// be compared with one without.
func (s *Simulator) runCommand(shard ShardID, id OperationID, request wire.Message) (response wire.Message, err error) {
	for index := s.index; ; s.index = index {
		s.Update(shard, func(txn *Txn) { response, err = txn.Apply(id, wire.Encode(request)) })
		fault, isFault := errors.AsType[*FaultError](err)
		if !isFault {
			return response, err
		}
		s.FaultCount++
		batch := &LoadBatch{}
		for _, missed := range fault.Faults {
			batch.Pages = append(batch.Pages, missed.SelectLoadedRows(s.getPage(missed.Page)))
		}
		s.runPagingCommand(shard, LoadRows.ID, batch)
	}
}

func (s *Simulator) runPagingCommand(shard ShardID, id OperationID, request wire.Message) wire.Message {
	index := s.index
	response, err := s.runCommand(shard, id, request)
	if err != nil {
		panic(err)
	}
	s.index = index
	return response
}

// UploadRows runs the steps before EvictRows, for each row of shard that is neither used nor pinned.
func (s *Simulator) UploadRows(shard ShardID, pageBytes int64, isUsed func(key []byte) bool) *EvictionBatch {
	groups := s.NewView(shard).SelectUnusedRows(LeaderTime{s.Term, s.Uptime}, nil, -1, pageBytes, isUsed).Groups
	s.lastPageID++
	batch, reserved := &EvictionBatch{BarrierID: s.lastPageID}, &Reservation{Barrier: MakeBarrier(s.lastPageID, groups)}
	for _, group := range groups {
		var replaced *PageContent
		if group.Page != nil {
			replaced = s.getPage(group.Page)
		}
		eviction, contents := group.PlanEviction(replaced, pageBytes)
		for index := range contents {
			s.lastPageID++
			eviction.Pages[index].Object.ID, s.Pages[s.lastPageID] = s.lastPageID, &contents[index]
			reserved.Objects = append(reserved.Objects, eviction.Pages[index].Object)
		}
		batch.Evictions = append(batch.Evictions, eviction)
	}
	s.runPagingCommand(shard, ReservePages.ID, reserved)
	return batch
}

// EvictRows applies a result of UploadRows, and returns the number of rows that it has evicted. It then deletes the
// unreferenced objects of shard.
func (s *Simulator) EvictRows(shard ShardID, batch *EvictionBatch) (rowCount int) {
	rowCount = s.runPagingCommand(shard, EvictRows.ID, batch).(*EvictionResult).RowCount
	unreferenced := &PageObjects{ListUnreferencedPages(s.States[shard], s.Term, len(s.Pages)+1)}
	for _, object := range unreferenced.Objects {
		delete(s.Pages, object.ID)
	}
	s.runPagingCommand(shard, ForgetPages.ID, unreferenced)
	return rowCount
}
