package claims

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/testing/bench"
)

// exchangeTimeout is how long a generator waits for the slowest one to reach the same step.
const exchangeTimeout = 3 * time.Minute

// exchangeMessages sends outgoing[i] to generator i through the bucket, and returns what each
// generator has sent to this one. A message is deleted on receipt, so a later run can reuse the seed.
func exchangeMessages[Message any](
	ctx context.Context, g *generator, step string, outgoing []Message,
) ([]Message, error) {
	incoming, ownIndex := make([]Message, len(outgoing)), g.config.GeneratorIndex
	getKey := func(sender, receiver int) string {
		return fmt.Sprintf("generators/%d-%s-%d-%d", g.config.Seed, step, sender, receiver)
	}
	var transfers errgroup.Group
	for peerIndex, message := range outgoing {
		if peerIndex == ownIndex {
			incoming[ownIndex] = message
			continue
		}
		objects := g.clients[peerIndex%len(g.clients)]
		transfers.Go(func() error {
			var encoded bytes.Buffer
			if err := gob.NewEncoder(&encoded).Encode(message); err != nil {
				return err
			}
			if _, err := objects.PutObject(ctx, getKey(ownIndex, peerIndex), encoded.Bytes()); err != nil {
				return err
			}
			var body []byte
			err := bench.WaitUntil(ctx, time.Now().Add(exchangeTimeout), func() (err error) {
				body, err = objects.GetObject(ctx, getKey(peerIndex, ownIndex))
				return err
			})
			if err != nil {
				return fmt.Errorf("receive the %s of generator %d: %w", step, peerIndex, err)
			}
			if err := gob.NewDecoder(bytes.NewReader(body)).Decode(&incoming[peerIndex]); err != nil {
				return err
			}
			return objects.DeleteObject(ctx, getKey(peerIndex, ownIndex))
		})
	}
	return incoming, transfers.Wait()
}
