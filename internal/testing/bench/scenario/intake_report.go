package scenario

import (
	"crypto/md5"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// IntakeReport holds the figures of RunIntake. Delays after a PUT count from its scheduled start, and include that of
// the feed.
type IntakeReport struct {
	Files   int     `json:"files"`
	PutRate float64 `json:"puts_per_second"`
	// ClaimRate covers the second half of the load.
	ClaimRate       float64 `json:"claims_per_second"`
	LostRaces       int64   `json:"lost_races"`
	NamesPerListing float64 `json:"names_per_listing"`
	// DrainSeconds is the time from the end of the load until the inbox is empty in the bucket.
	DrainSeconds  float64       `json:"drain_seconds"`
	Put           bench.Latency `json:"put"`
	Listing       bench.Latency `json:"listing"`
	Rename        bench.Latency `json:"rename"`
	PutToListing  bench.Latency `json:"put_to_first_listing"`
	PutToClaim    bench.Latency `json:"put_to_claim"`
	ClaimToBucket bench.Latency `json:"claim_to_bucket"`
	bench.Usage
	*bench.Problems
}

// intakeResults is what one generator has measured.
type intakeResults struct {
	bench.Problems
	Put, Listing, Rename, PutToListing, PutToClaim, ClaimToBucket bench.Histogram
	ListedNameCount, LostRaceCount, SecondHalfClaimCount          int64
	PutTime, ConvergenceTime                                      time.Duration
	Usage                                                         bench.Usage
	Claims                                                        []int
}

func (r *intakeResults) listHistograms() []*bench.Histogram {
	return []*bench.Histogram{&r.Put, &r.Listing, &r.Rename, &r.PutToListing, &r.PutToClaim, &r.ClaimToBucket}
}

func (r *intakeResults) mergeResults(other *intakeResults) {
	r.Merge(&other.Problems)
	r.Usage.Merge(other.Usage)
	for index, histogram := range other.listHistograms() {
		r.listHistograms()[index].Merge(histogram)
	}
	r.ListedNameCount += other.ListedNameCount
	r.LostRaceCount += other.LostRaceCount
	r.SecondHalfClaimCount += other.SecondHalfClaimCount
	r.PutTime, r.ConvergenceTime = max(r.PutTime, other.PutTime), max(r.ConvergenceTime, other.ConvergenceTime)
	r.Claims = append(r.Claims, other.Claims...)
}

func (r *intakeRun) getMessageKey(name string, generator int) string {
	return fmt.Sprintf("%s/generators/%s-%d", r.directory, name, generator)
}

// sendMessage publishes body to the other generators, through the bucket.
func (r *intakeRun) sendMessage(name string, body []byte) error {
	_, err := r.objects.PutObject(r.ctx, r.getMessageKey(name, r.GeneratorIndex), body)
	return err
}

// receiveMessages waits for the message of each other generator.
func (r *intakeRun) receiveMessages(name string, receive func(body []byte) error) (err error) {
	for generator := 0; generator < r.GeneratorCount && err == nil; generator++ {
		if generator != r.GeneratorIndex {
			err = bench.WaitUntil(r.ctx, r.getDeadline(), func() error {
				body, err := r.objects.GetObject(r.ctx, r.getMessageKey(name, generator))
				if err != nil {
					return err
				}
				return receive(body)
			})
		}
	}
	return err
}

// getDeadline permits a run that is slower than its schedule to finish.
func (r *intakeRun) getDeadline() time.Time {
	return time.Now().Add(bench.ConvergenceLimit + 2*r.Duration)
}

// checkClaims compares the directory of a host, on another mount and in the bucket, with its successful renames.
func (r *intakeRun) checkClaims(mountIndex int) error {
	prefix, expected := r.getClaimPrefix(mountIndex), map[string]string{}
	for _, index := range r.claimsByMount[mountIndex] {
		expected[formatIntakeName(index)] = fmt.Sprintf(`"%x"`, md5.Sum(r.generateDocument(index, smallFileSize)))
	}
	etags, objectErr := r.listETags(prefix)
	if objectErr == nil && !maps.Equal(etags, expected) {
		return fmt.Errorf("the %d objects in %s are not the %d files that its host claimed", len(etags), prefix,
			len(expected))
	}
	names, fileErr := bench.ListDirectory(r.getPath(mountIndex+1, prefix))
	return errors.Join(objectErr, fileErr, bench.CompareNames(names, slices.Sorted(maps.Keys(etags))))
}

// collectResults merges the results of all generators, and checks that each file was claimed exactly once.
func (r *intakeRun) collectResults() error {
	err := r.receiveMessages("results", func(body []byte) error {
		var other intakeResults
		err := json.Unmarshal(body, &other)
		if err == nil {
			r.results.mergeResults(&other)
		}
		return err
	})
	claimCounts := make([]int, r.fileCount)
	for _, index := range r.results.Claims {
		claimCounts[index]++
	}
	for index, count := range claimCounts {
		if count != 1 && err == nil {
			r.results.AddViolation("P1", fmt.Errorf("%s was claimed %d times", formatIntakeName(index), count))
		}
	}
	return err
}

func (r *intakeRun) checkAndReport() (*IntakeReport, error) {
	results := &r.results
	err := bench.RunParallel(r.ctx, "checking both sides", 16, len(r.info.Mounts), func(_, mountIndex int) error {
		return r.waitForConvergence(func() error { return r.checkClaims(mountIndex) })
	})
	if names, listErr := bench.ListDirectory(r.getPath(0, r.getInbox())); err != nil || listErr != nil || len(names) > 0 {
		results.AddViolation("P3", errors.Join(err, listErr, bench.CompareNames(names, nil)))
	}
	if results.Claims = slices.Concat(r.claimsByMount...); r.GeneratorIndex == 0 {
		err = r.collectResults()
	} else {
		encoded, encodeErr := json.Marshal(results)
		err = errors.Join(encodeErr, r.sendMessage("results", encoded))
	}
	put, listing := results.Put.Summarize(), results.Listing.Summarize()
	return &IntakeReport{
		Files: len(results.Claims), PutRate: bench.ComputeRatio(put.Count, results.PutTime.Seconds()),
		ClaimRate: bench.ComputeRatio(2*results.SecondHalfClaimCount, r.Duration.Seconds()), LostRaces: results.LostRaceCount,
		NamesPerListing: bench.ComputeRatio(results.ListedNameCount, listing.Count),
		DrainSeconds:    bench.ComputeRatio(results.ConvergenceTime-r.Duration, time.Second),
		Put:             put, Listing: listing, Rename: results.Rename.Summarize(),
		PutToListing: results.PutToListing.Summarize(), PutToClaim: results.PutToClaim.Summarize(),
		ClaimToBucket: results.ClaimToBucket.Summarize(),
		Usage:         results.Usage, Problems: &results.Problems,
	}, err
}
