package scenario

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/testing/bench"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

// probeSaveCount exceeds the number of canary objects that a gateway writes in the same time.
const probeSaveCount = 20

// LeaderPause describes one pause of a gateway whose request the store is holding.
type LeaderPause struct {
	Gateway         int `json:"gateway"`
	CheckedVersions int `json:"checked_versions"`
}

func (s *session) getAccessKey(gateway devcluster.NodeInfo) string {
	return s.info.StoreAdmin().Root.Derive(fmt.Sprint("gateway-", gateway.ID)).AccessKey
}

// findExporter returns the gateway that sends the most PUTs while new files in directory are exported.
func (s *session) findExporter(directory string) (devcluster.NodeInfo, error) {
	before := bench.ReadStoreStatistics(s.ctx, s.info).Requests
	err := bench.RunParallel(s.ctx, "finding the exporting gateway", probeSaveCount, probeSaveCount,
		func(_, index int) error {
			key := fmt.Sprintf("%s/probe-%d.pdf", directory, index)
			return errors.Join(s.saveDocument(0, key, initialSequence), s.waitForConvergence(func() error {
				return s.checkObject(key, initialSequence)
			}))
		})
	after := bench.ReadStoreStatistics(s.ctx, s.info).Requests
	countPuts := func(gateway devcluster.NodeInfo) int {
		return int(after[s.getAccessKey(gateway)]["PutObject"] - before[s.getAccessKey(gateway)]["PutObject"])
	}
	return slices.MaxFunc(s.info.Gateways, func(a, b devcluster.NodeInfo) int { return countPuts(a) - countPuts(b) }), err
}

// pauseLeader makes the store hold a gateway's write, pauses that gateway, overwrites the key
// through the API, and releases the held write when the gateway resumes.
func (s *session) pauseLeader(directory string, duration time.Duration, isDelete bool) (result LeaderPause, err error) {
	if len(s.info.Gateways) < 3 {
		return result, fmt.Errorf("the cluster has %d gateways, expected at least 3", len(s.info.Gateways))
	}
	key, err := s.createContestedDocument(directory)
	if err != nil {
		return result, err
	}
	gateway, err := s.findExporter(directory)
	if err != nil {
		return result, err
	}
	if err = s.holdExport(gateway, key, isDelete); err == nil {
		err = s.runWhilePaused(gateway.PID, duration, func() error {
			return s.putDocument(key, objectSequence, documentSize)
		})
	}
	if err = errors.Join(err, clearStoreFaults(s.ctx, s.info)); err != nil {
		return result, err
	}

	expectedNameCount := probeSaveCount + 2 // The document and its conflict copy.
	if isDelete {
		expectedNameCount--
	}
	sequences, err := s.checkSettledDirectory(directory, key, expectedNameCount)
	if err == nil && !isDelete && !slices.Contains(sequences, pausedSequence) {
		err = fmt.Errorf("violation of P6: no version under %s has the save that raced with the PUT", directory)
	}
	return LeaderPause{gateway.ID, len(sequences)}, err
}

func (s *session) holdExport(gateway devcluster.NodeInfo, key string, isDelete bool) error {
	err := setStoreFaults(s.ctx, s.info, func(faults *control.Faults) {
		faults.Rules = []control.Rule{{
			Action: control.Hold, AccessKeys: []string{s.getAccessKey(gateway)}, KeyPrefix: key,
			Operations: []string{"PutObject", "DeleteObject", "DeleteObjects"},
		}}
	})
	switch {
	case err != nil:
	case isDelete:
		err = os.Remove(s.getPath(0, key))
	default:
		err = s.saveDocument(0, key, pausedSequence)
	}
	if err != nil {
		return err
	}
	return s.waitForConvergence(func() error {
		if bench.ReadStoreStatistics(s.ctx, s.info).HeldRequests == 0 {
			return fmt.Errorf("gateway %d sent no write for %s", gateway.ID, key)
		}
		return nil
	})
}
