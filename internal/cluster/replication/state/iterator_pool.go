package state

import "github.com/cockroachdb/pebble/v2"

const maxIdleIterators = 2

// iteratorPool keeps database iterators open between reads, because opening one opens a table
// iterator on every level. The stored data of a partition changes only when it flushes, so its
// iterators are current until then.
type iteratorPool struct {
	store *Store
	idle  chan *pebble.Iterator
}

func newIteratorPool(store *Store) iteratorPool {
	return iteratorPool{store, make(chan *pebble.Iterator, maxIdleIterators)}
}

// acquire returns an iterator that has the bounds of the partition, or those that its last user set.
func (p iteratorPool) acquire(partition uint32) *pebble.Iterator {
	select {
	case iterator := <-p.idle:
		return iterator
	default:
	}
	bounds := getKeyRange(partition)
	// Most lookups that miss the read cache are for absent keys, so the filters of the last level pay off.
	iterator, err := p.store.database.NewIter(&pebble.IterOptions{
		LowerBound: bounds.Start, UpperBound: bounds.End, UseL6Filters: true,
	})
	p.store.failOnError(err)
	return iterator
}

func (p iteratorPool) release(iterator *pebble.Iterator) {
	p.store.failOnError(iterator.Error())
	select {
	case p.idle <- iterator:
	default:
		p.store.failOnError(iterator.Close())
	}
}

// closeIdle releases the memtables and files that the iterators hold. No iterator may be in use.
func (p iteratorPool) closeIdle() {
	for len(p.idle) > 0 {
		p.store.failOnError((<-p.idle).Close())
	}
}
