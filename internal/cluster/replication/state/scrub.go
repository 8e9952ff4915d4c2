package state

import (
	"bytes"
	"errors"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// Open verifies the first openScrubBytes, and RunScrub the rest at scrubStepBytes per scrubStepInterval.
	openScrubBytes    = 32 << 20
	scrubStepBytes    = 4 << 20
	scrubStepInterval = time.Second
	scrubPassInterval = 24 * time.Hour
)

// RunScrub reads all stored data repeatedly, until the context of Open ends. It finds the corruption of
// data that nothing else reads, while the other replicas are still intact.
func (s *Store) RunScrub() {
	for {
		delay := scrubStepInterval
		if s.scrubKey == nil {
			delay = scrubPassInterval
		}
		if clock.Sleep(s.ctx, delay) != nil {
			return
		}
		s.failOnError(s.scrubNext(scrubStepBytes))
	}
}

// scrubNext verifies maxBytes from scrubKey on. At the end of the database it leaves scrubKey nil.
func (s *Store) scrubNext(maxBytes int) error {
	iterator, err := s.database.NewIter(nil)
	if err != nil {
		return err
	}
	for iterator.SeekGE(s.scrubKey); iterator.Valid() && maxBytes > 0 && err == nil; iterator.Next() {
		var value []byte
		value, err = iterator.ValueAndErr()
		maxBytes -= len(iterator.Key()) + len(value)
	}
	if s.scrubKey = nil; iterator.Valid() {
		s.scrubKey = bytes.Clone(iterator.Key())
	}
	return errors.Join(err, iterator.Close())
}
