package devcluster

import (
	"context"
	"errors"
	"slices"

	"duplexfs.dev/duplexfs/internal/platform/debugserver"
	"duplexfs.dev/duplexfs/internal/testing/network"
)

// DegradeLink adds 100 ms of delay and 2% loss to the traffic that a gateway receives from mounts and other gateways.
func (p *Process) DegradeLink(ctx context.Context) error {
	if len(p.cluster.relays) == 0 {
		return errors.New("a link can be degraded only in a cluster with --round-trip")
	}
	return debugserver.PutFault(ctx, p.cluster.relays[0].DebugAddress, network.GetDegradePath(p.Address), nil)
}

// defineNetwork implements Config.RoundTrip. It moves each gateway to a private address, puts a relay
// on the address that the others use, and adds an echo service behind a relay of its own.
func (c *Cluster) defineNetwork() (err error) {
	if c.Config.RoundTrip == 0 {
		return nil
	}
	relay := &Process{Name: "network", LogPath: c.joinPath(logsDirectory, "network.log"), cluster: c}
	reserveAddress := func(name string) (address string) {
		if err == nil {
			address, err = c.ReserveAddress(name)
		}
		return address
	}
	echoAddress, echoTarget := reserveAddress("echo"), reserveAddress("echo/target")
	relay.DebugAddress = reserveAddress("network/debug")
	relay.Args = []string{
		"bench", "network", "--round-trip", c.Config.RoundTrip.String(), "--debug-listen", relay.DebugAddress,
		"--echo-listen", echoTarget, "--relay", echoAddress + "=" + echoTarget,
	}
	for _, gateway := range c.Gateways {
		target := reserveAddress(gateway.Name + "/target")
		gateway.Args[slices.Index(gateway.Args, "--listen")+1] = target
		relay.Args = append(relay.Args, "--relay", gateway.Address+"="+target)
	}
	c.relays, c.Info.EchoAddresses, c.Info.RoundTrip = []*Process{relay}, []string{echoAddress}, c.Config.RoundTrip
	return err
}
