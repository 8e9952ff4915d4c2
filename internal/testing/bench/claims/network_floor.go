package claims

import (
	"context"
	"io"
	"log/slog"
	"net"
	"time"

	"duplexfs.dev/duplexfs/internal/platform/clock"
)

const (
	// floorLength is the longest sequence of bare round trips that is measured.
	floorLength        = 3
	floorMessageBytes  = 128
	floorProbeInterval = 100 * time.Millisecond
	// maxFloorProbeCount is the number of gateways that one generator probes.
	maxFloorProbeCount = 5
)

// probeNetworkFloor measures bare TCP round trips to the echo service at address, until ctx ends.
func (g *generator) probeNetworkFloor(ctx context.Context, address string) {
	stream, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err == nil {
		context.AfterFunc(ctx, func() { stream.Close() })
	}
	message := make([]byte, floorMessageBytes)
	for err == nil && clock.Sleep(ctx, floorProbeInterval) == nil {
		start := time.Now()
		for index := 0; index < floorLength && err == nil; index++ {
			if _, err = stream.Write(message); err == nil {
				_, err = io.ReadFull(stream, message)
			}
			if err == nil {
				g.results.NetworkFloor[index].Record(time.Since(start))
			}
		}
	}
	if ctx.Err() == nil {
		slog.Warn("a probe of the network floor has stopped", "address", address, "error", err)
	}
}
