package replication

import "errors"

// ReplicaDump is the content of one replica after the entry at Index.
type ReplicaDump struct {
	Status GroupStatus
	Index  uint64
	Rows   map[string][]byte
}

// DumpReplicas copies every replica of this node into memory, for tests.
func (rt *Runtime) DumpReplicas() ([]ReplicaDump, error) {
	var dumps []ReplicaDump
	for _, group := range rt.GetStatus() {
		r := rt.getReplicas()[group.Group]
		if r == nil {
			continue
		}
		snapshot, err := r.partition.NewSnapshot()
		if err != nil {
			return nil, err
		}
		rows, err := snapshot.ReadRows()
		err = errors.Join(err, snapshot.Close())
		if err != nil {
			return nil, err
		}
		dumps = append(dumps, ReplicaDump{group, snapshot.Metadata.Index, rows})
	}
	return dumps, nil
}
