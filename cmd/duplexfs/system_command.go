package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/shard"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/security/enrollment"
)

// The defaults of --timeout, for commands that take one step and for those that wait for the cluster.
const (
	operationTimeout = 30 * time.Second
	noTimeout        = 0
)

// systemCall is one invocation of a command that manages membership or certificates.
type systemCall struct {
	*toolOptions
	client    shard.Client
	arguments []string
}

// newCommandGroup adds a command that only has subcommands. An unknown subcommand is an error.
func newCommandGroup(name, description string) *cobra.Command {
	group := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	rootCommand.AddCommand(group)
	return group
}

// addSystemCommand completes command with the flags of a tool and a connection to the cluster.
func addSystemCommand(
	group *cobra.Command, timeout time.Duration, run func(context.Context, systemCall) error, command *cobra.Command,
) *cobra.Command {
	options := &toolOptions{}
	options.addFlags(command.Flags())
	command.Flags().DurationVar(&timeout, "timeout", timeout, "fail after this time; 0 waits without limit")
	if command.Args == nil {
		command.Args = cobra.NoArgs
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx := command.Context()
		if timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		router, err := options.connectRouter(ctx)
		if err != nil {
			return err
		}
		defer router.Close()
		registry := statemachine.NewRegistry()
		membership.Register(registry)
		enrollment.Register(registry)
		return run(ctx, systemCall{options, shard.Client{Router: router, Registry: registry}, arguments})
	}
	if group.Example == "" {
		group.Example = command.Example
	}
	group.AddCommand(command)
	return command
}

// requireAdminRole guards a command that would take the gateways' refusals for outages.
func requireAdminRole(run func(context.Context, systemCall) error) func(context.Context, systemCall) error {
	return func(ctx context.Context, call systemCall) error {
		if call.client.Credentials().Identity().Role == pki.RoleHost {
			return fmt.Errorf("permission denied: this command needs an admin or gateway certificate, "+
				"but the one in %s has role host", call.tlsDirectory)
		}
		return run(ctx, call)
	}
}
