package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/gateway/bucket"
	"duplexfs.dev/duplexfs/internal/platform/config"
	"duplexfs.dev/duplexfs/internal/security/bootstrap"
)

func init() {
	var options setupOptions
	var site bootstrap.Site
	var shardCount, replicaCount int
	command := &cobra.Command{
		Use:   "init --advertise HOST:PORT --bucket NAME",
		Short: "Create a cluster and its certificate authority, with this machine as the first gateway",
		Long: "Create a cluster and its certificate authority, with this machine as the first gateway.\n" +
			"It writes the configuration file, and starts nothing. Other machines use duplexfs join.",
		Example: "  duplexfs init --advertise gw1.example.com:7400 --zone a --bucket claims --region us-east-1 \\\n" +
			"    --queue-url https://sqs.us-east-1.amazonaws.com/111122223333/claims-events",
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return options.printResult(bootstrap.InitializeCluster(options.buildOptions(), site, shardCount, replicaCount))
		},
	}
	options.addFlags(command)
	command.Flags().IntVar(&shardCount, "shards", bootstrap.DefaultShardCount,
		"shard count, fixed for the life of the cluster; at least twice the most gateways that you expect")
	command.Flags().IntVar(&replicaCount, "replicas", shard.DefaultReplicaCount,
		"replicas of each shard, given enough gateways; the default rises with 7 gateways or 7 zones")
	command.Flags().StringVar(&site.AuthorityDirectory, "authority", "",
		"`directory` from duplexfs certificate export-ca, so that the hosts of an earlier cluster keep their certificates")
	command.Flags().Uint64Var(&site.Number, "site", 0, "with --authority: 2, or one more than that of the earlier cluster")
	rootCommand.AddCommand(command)
}

// setupOptions holds the flags that init and join share.
type setupOptions struct {
	output    toolOptions
	directory string
	// gatewayFlags are copied to the gateway section of the configuration file.
	gatewayFlags pflag.FlagSet
}

func (o *setupOptions) addFlags(command *cobra.Command) {
	var nodeFlags pflag.FlagSet
	shard.AddFlags(&nodeFlags, &shard.Config{})
	o.gatewayFlags.AddFlag(nodeFlags.Lookup("zone"))
	o.gatewayFlags.AddFlag(nodeFlags.Lookup("debug-listen"))
	o.gatewayFlags.String("advertise", "",
		"`host:port` at which other machines reach this gateway (required for a gateway)")
	bucket.AddFlags(&o.gatewayFlags, &bucket.Config{})
	flags := command.Flags()
	flags.AddFlagSet(&o.gatewayFlags)
	flags.StringVar(&o.directory, "dir", "", "`directory` for tls/ and data/ (default: "+bootstrap.DefaultGatewayDirectory+
		" on a gateway, otherwise that of --config)")
	flags.BoolVar(&o.output.printsJSON, "json", false, "print JSON")
}

func (o *setupOptions) buildOptions() bootstrap.Options {
	options := bootstrap.Options{
		ConfigPath: cmp.Or(getConfigurationPath(), config.DefaultPath), Directory: o.directory, Gateway: map[string]string{},
	}
	o.gatewayFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			options.Gateway[flag.Name] = flag.Value.String()
		}
	})
	return options
}

func (o *setupOptions) printResult(result *bootstrap.Result, err error) error {
	if err != nil {
		return err
	}
	return o.output.printReport(result, func(output io.Writer) {
		next := map[string]string{
			"node": "gateway", "host": "mount DIRECTORY", "admin": "node list", "viewer": "status",
		}[result.Role]
		if result.ConfigPath != config.DefaultPath {
			next += " --config " + result.ConfigPath
		} else if result.NodeID != 0 {
			next += " (as a service: systemctl enable --now duplexfs-gateway)"
		}
		fmt.Fprintf(output, "This machine is %s %s. Wrote %s and %s.\nNext: duplexfs %s\n", result.Role, result.Name,
			result.ConfigPath, result.TLSDirectory, next)
	})
}
