package statemachine

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"
	"pgregory.net/rapid"

	"duplexfs.dev/duplexfs/internal/platform/kv"
	"duplexfs.dev/duplexfs/internal/platform/wire"
)

// Deliveries and trims are delayed, repeated and reordered, as those of deposed leaders can be.
func TestMessagesApplyOnceAndInOrder(t *testing.T) {
	send := NewCommand[OutboxPosition, wire.Empty](1000, "test.send")
	message := NewMessage[OutboxPosition](1001, "test.message")
	rapid.Check(t, func(t *rapid.T) {
		ctx, registry := context.Background(), NewRegistry()
		var sent, received []uint64
		send.Handle(registry, func(txn *Txn, request *OutboxPosition) (*wire.Empty, error) {
			message.Send(txn, 2, request)
			return nil, nil
		})
		message.Handle(registry, func(_ *Txn, request *OutboxPosition) { received = append(received, request.Sequence) })
		simulator := NewSimulator(registry, 2)

		var deliveries []*Delivery
		positions := []*OutboxPosition{{Target: 2}}
		for number := range uint64(20) {
			sent = append(sent, number)
			_, err := send.Call(ctx, simulator, 1, &OutboxPosition{Sequence: number})
			require.NoError(t, err)
			delivery, err := ReadOutbox.Call(ctx, simulator, 1, rapid.SampledFrom(positions).Draw(t, "read"))
			require.NoError(t, err)
			deliveries = append(deliveries, delivery)
			position, err := Deliver.Call(ctx, simulator, 2, rapid.SampledFrom(deliveries).Draw(t, "delivery"))
			require.NoError(t, err)
			positions = append(positions, position)
			_, err = TrimOutbox.Call(ctx, simulator, 1, rapid.SampledFrom(positions).Draw(t, "trim"))
			require.NoError(t, err)
		}
		simulator.DeliverAll()
		require.Equal(t, sent, received)
	})
}

func TestLargeStoredMessageIsDeliveredInTheCurrentEncoding(t *testing.T) {
	registry, request := NewRegistry(), &OutboxPosition{Target: 2, Sequence: 7}
	message := NewMessage[OutboxPosition](1001, "test.message")
	message.Handle(registry, func(*Txn, *OutboxPosition) {})
	stored := msgp.AppendBytes(wire.Encode(request), make([]byte, maxDeliveryBytes))
	stored[0]++ // one more element in the tuple, which the current encoding lacks
	simulator := NewSimulator(registry, 2)
	simulator.Update(1, func(txn *Txn) {
		kv.SetRecord(txn, kv.MakeKey(tableOutbox, 2, 1), &Envelope{Sequence: 1, ID: 1001, Payload: stored})
	})
	delivery, err := ReadOutbox.Call(t.Context(), simulator, 1, &OutboxPosition{Target: 2})
	require.NoError(t, err)
	require.Equal(t, []Envelope{{Sequence: 1, ID: 1001, Payload: wire.Encode(request)}}, delivery.Envelopes)
}
