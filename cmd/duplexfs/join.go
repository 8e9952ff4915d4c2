package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"duplexfs.dev/duplexfs/internal/security/bootstrap"
	"duplexfs.dev/duplexfs/internal/security/enrollment"
)

const tokenVariable = "DUPLEXFS_TOKEN"

func init() {
	var options setupOptions
	var name string
	command := &cobra.Command{
		Use:   "join HOST:PORT[,HOST:PORT...]",
		Short: "Join this machine to a cluster as a gateway, host or administrator",
		Long: "Join this machine to a cluster in the role of a token from duplexfs token create.\n" +
			"The token is read from $" + tokenVariable + " or standard input, so that it stays out of process arguments.\n" +
			"It writes a certificate and the configuration file, and starts nothing. " +
			"A gateway copies the cluster's bucket, feed and --default-* settings.",
		Example: "  duplexfs join gw1.example.com:7400 --advertise gw2.example.com:7400 --zone b < gateway.token\n" +
			"  duplexfs join gw1.example.com:7400 < host.token",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			token, err := readJoinToken()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(command.Context(), operationTimeout)
			defer cancel()
			return options.printResult(bootstrap.JoinCluster(ctx, options.buildOptions(),
				strings.Split(arguments[0], ","), token, name))
		},
	}
	options.addFlags(command)
	hostname, _ := os.Hostname()
	command.Flags().StringVar(&name, "name", hostname,
		"name in the certificate of a host or administrator, unless the token has one")
	rootCommand.AddCommand(command)
}

func readJoinToken() (*enrollment.Token, error) {
	if text := os.Getenv(tokenVariable); text != "" {
		return enrollment.ParseToken(text)
	}
	if term.IsTerminal(int(os.Stdin.Fd())) {
		return nil, fmt.Errorf("no join token: set $%s, or redirect standard input from a file", tokenVariable)
	}
	text, err := io.ReadAll(io.LimitReader(os.Stdin, 4096))
	if err != nil {
		return nil, fmt.Errorf("read the join token: %w", err)
	}
	return enrollment.ParseToken(string(text))
}
