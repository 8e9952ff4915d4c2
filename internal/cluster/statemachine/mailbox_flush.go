package statemachine

import "context"

// FlushOutbox returns once target has applied every message that source sent to it before the call.
func FlushOutbox(ctx context.Context, caller Caller, source, target ShardID) error {
	for position := (&OutboxPosition{Target: target}); ; {
		delivery, err := ReadOutbox.Call(ctx, caller, source, position)
		if err != nil || len(delivery.Envelopes) == 0 {
			return err
		}
		if position, err = Deliver.Call(ctx, caller, target, delivery); err != nil || delivery.Msgsize() < maxDeliveryBytes {
			return err
		}
	}
}
