package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/recovery"
)

func init() {
	group := newCommandGroup("ownership", "Show or change which cluster serves the bucket's prefix")
	addSystemCommand(group, operationTimeout, requireAdminRole(showOwners), &cobra.Command{
		Use:     "show",
		Short:   "List the cluster that serves each prefix of the bucket",
		Example: "  duplexfs ownership show",
	})
	options := &transferOptions{}
	flags := addSystemCommand(group, noTimeout, requireAdminRole(options.transferOwnership), &cobra.Command{
		Use:   "transfer",
		Short: "Make this cluster the owner of its prefix, in place of the clusters that serve any part of it",
		Long: "Make this cluster the owner of its prefix, in place of the clusters that serve any part of it.\n" +
			"Those stop serving for good, and store their unexported saves as conflict copies: drain them first.\n" +
			"The command returns once they can no longer act, by default after 30 s.",
		Example: "  duplexfs ownership transfer",
	}).Flags()
	flags.BoolVar(&options.skipsWait, "no-wait", false,
		"serve at once; safe only if every gateway of the former owner has been stopped for 30 s")
	flags.BoolVar(&options.acceptsOtherPrefix, "accept-permission-loss", false,
		"replace a cluster with other --default-* settings or another prefix, whose permissions and, with another "+
			"prefix, revocations no longer apply")
}

func showOwners(ctx context.Context, call systemCall) error {
	owners, err := admin.NewClient(call.client.Router).ListOwners(ctx)
	if err != nil {
		return err
	}
	return call.printReport(owners, func(output io.Writer) { admin.PrintOwners(output, owners) })
}

type transferOptions struct{ skipsWait, acceptsOtherPrefix bool }

func (o *transferOptions) transferOwnership(ctx context.Context, call systemCall) error {
	client := admin.NewClient(call.client.Router)
	err := recovery.RepeatEarlierRevocations(ctx, client)
	if err != nil {
		return err
	}
	err = client.TransferOwnership(ctx, o.skipsWait, o.acceptsOtherPrefix, func(wait time.Duration) {
		fmt.Fprintf(os.Stderr, "waiting up to %v until the former owner can no longer act\n", wait)
	})
	if err != nil {
		return err
	}
	return showOwners(ctx, call)
}
