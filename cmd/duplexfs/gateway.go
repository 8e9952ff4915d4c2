package main

import (
	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/gateway"
	"duplexfs.dev/duplexfs/internal/platform/governor"
)

func init() {
	var config gateway.Config
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Run one node of a gateway cluster",
		Long:  "Run one node of a gateway cluster. Bucket credentials come from the standard AWS credential chain.",
		Example: `  duplexfs gateway --data-dir /var/lib/duplexfs --bucket claims --region eu-west-1 \
    --queue-url https://sqs.eu-west-1.amazonaws.com/111122223333/claims-events`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			governor.AdviseHugeHeap()
			defer governor.StartForNode(governor.GatewayPolicy)()
			return gateway.Run(command.Context(), &config)
		},
	}
	gateway.AddFlags(command.Flags(), &config)
	rootCommand.AddCommand(command)
}
