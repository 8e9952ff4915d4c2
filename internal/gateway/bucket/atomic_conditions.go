package bucket

import (
	"cmp"
	"context"
	"crypto/rand"
	"sync"

	"duplexfs.dev/duplexfs/internal/platform/status"
)

// concurrentPutBytes makes the two PUTs of the test overlap.
const concurrentPutBytes = 1 << 20

// checkAtomicConditions returns status.Unsupported if two concurrent PUTs both replace one version, as in older
// releases of SeaweedFS. See journal/bugs/early-conditions-on-seaweedfs.md.
func (p *prober) checkAtomicConditions(ctx context.Context) error {
	haveBothPassed, err := retryTest(ctx, func() (bool, error) {
		current, err := p.replaceObject(ctx, nil)
		if err != nil {
			return false, err
		}
		var results [2]error
		var puts sync.WaitGroup
		padding := make([]byte, concurrentPutBytes)
		for index := range results {
			puts.Go(func() {
				_, results[index] = p.client.Put(ctx, p.key, nil, Condition{ETag: current.ETag}, []byte(rand.Text()), padding)
			})
		}
		puts.Wait()
		return cmp.Or(results[:]...) == nil, cmp.Or(ignoreRefusal(results[0]), ignoreRefusal(results[1]))
	})
	if haveBothPassed {
		return status.Errorf(status.Unsupported, "the store accepted two concurrent PUTs with the same If-Match, "+
			"so an export could overwrite an object client's write: upgrade SeaweedFS to 4.18 or later")
	}
	return err
}
