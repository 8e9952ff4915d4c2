package main

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"duplexfs.dev/duplexfs/internal/platform/debugserver"
	"duplexfs.dev/duplexfs/internal/platform/rpc"
	"duplexfs.dev/duplexfs/internal/testing/network"
)

type networkFlags struct {
	roundTrip                 time.Duration
	targetByAddress           map[string]string
	echoAddress, debugAddress string
}

func init() {
	var options networkFlags
	command := &cobra.Command{
		Use:     "network",
		Short:   "Answer the probes of the network floor, and relay connections with a delay",
		Example: "  duplexfs bench network --echo-listen :7402",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return options.serve(command.Context()) },
	}
	flags := command.Flags()
	flags.StringVar(&options.echoAddress, "echo-listen", "", "`host:port` of the echo service")
	flags.StringToStringVar(&options.targetByAddress, "relay", nil, "forward connections, as `address=target,...`")
	flags.DurationVar(&options.roundTrip, "round-trip", 0, "round trip that each relay adds")
	flags.StringVar(&options.debugAddress, "debug-listen", "", "`host:port` for /healthz and the control of the relays")
	command.MarkFlagsOneRequired("echo-listen", "relay")
	benchCommand.AddCommand(command)
}

func (f *networkFlags) serve(ctx context.Context) (err error) {
	group, ctx := errgroup.WithContext(ctx)
	startServer := func(address string, serve func(net.Listener) error) {
		listener, listenErr := net.Listen("tcp", address)
		if err = errors.Join(err, listenErr); listenErr == nil {
			group.Go(func() error { return serve(listener) })
		}
	}
	if f.echoAddress != "" {
		startServer(f.echoAddress, func(listener net.Listener) error { return network.ServeEcho(ctx, listener) })
	}
	handler := debugserver.NewHandler(rpc.NewMux(), false)
	for address, target := range f.targetByAddress {
		relay := network.StartRelay(ctx, f.roundTrip)
		handler.HandleFunc("PUT "+network.GetDegradePath(address), func(http.ResponseWriter, *http.Request) {
			relay.DegradeLink()
		})
		startServer(address, func(listener net.Listener) error { return relay.Serve(ctx, listener, target) })
	}
	if err != nil {
		return err
	}
	stopDebugServer, err := debugserver.Start(f.debugAddress, handler)
	if err != nil {
		return err
	}
	defer stopDebugServer()
	return group.Wait()
}
