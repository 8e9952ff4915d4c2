package namespace

import (
	"slices"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/api/protocol"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/status"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// The home of an NFS host's lease stores the snapshots that the host has had open for long, so that another gateway can
// go on serving them after their files were replaced. The records hold no chunks; the host's pins do.

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple StoreViewsCommand

const tableStoredView = 0x7c // epoch: the Sequence of the last command; epoch, handle: protocol.StoredView

// StoreViewsCommand is the request of StoreViews.
type StoreViewsCommand struct {
	Host    string
	Request protocol.StoreViewsRequest
}

// StoreViews changes the stored views of a lease.
var StoreViews = statemachine.NewCommand[StoreViewsCommand, wire.Empty](1341, "namespace.store_views")

func storeViews(txn *statemachine.Txn, command *StoreViewsCommand) (*wire.Empty, error) {
	request := &command.Request
	prefix := kv.MakeKey(tableStoredView, uint64(request.Epoch))
	err := checkRequestLease(txn, &model.RequestID{Epoch: request.Epoch, Sequence: request.Sequence}, command.Host)
	if err != nil {
		return nil, err
	}
	if request.Sequence < kv.GetUint64(txn, prefix) {
		return nil, status.Errorf(status.InvalidArgument, "a request after sequence %d has applied", request.Sequence)
	}
	kv.SetUint64(txn, prefix, request.Sequence)
	for _, handle := range request.RemovedHandles {
		txn.Delete(slices.Concat(prefix, handle))
	}
	for index := range request.Added {
		kv.SetRecord(txn, slices.Concat(prefix, request.Added[index].Handle), &request.Added[index])
	}
	return nil, nil
}

func listStoredViews(reader kv.Reader, epoch model.LeaseEpoch) (views []protocol.StoredView) {
	prefix := kv.MakeKey(tableStoredView, uint64(epoch))
	kv.ScanPrefix(reader, prefix, func(key, value []byte) bool {
		if len(key) > len(prefix) {
			views = append(views, *kv.DecodeRecord[protocol.StoredView](slices.Clone(value)))
		}
		return true
	})
	return views
}

func deleteStoredViews(txn *statemachine.Txn, epoch model.LeaseEpoch) {
	kv.DeletePrefix(txn, kv.MakeKey(tableStoredView, uint64(epoch)), protocol.MaxStoredViewCount+1)
}
