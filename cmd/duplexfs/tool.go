package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"

	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/platform/pki"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

const connectTimeout = 10 * time.Second

// toolOptions holds the flags of every command that talks to a running cluster.
type toolOptions struct {
	clusterFile  string
	gateways     []string
	tlsDirectory string
	printsJSON   bool
}

func (o *toolOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.clusterFile, "cluster", "",
		"the cluster.json `file` of duplexfs dev, instead of --gateways and --tls-dir")
	flags.StringSliceVar(&o.gateways, "gateways", nil, "one or more gateways, as `host:port,...`")
	flags.StringVar(&o.tlsDirectory, "tls-dir", "", "`directory` with an admin or gateway certificate")
	flags.BoolVar(&o.printsJSON, "json", false, "print JSON")
}

// connectRouter returns a connected router, which the caller closes.
func (o *toolOptions) connectRouter(ctx context.Context) (*membership.Router, error) {
	if o.clusterFile != "" {
		info, err := devcluster.ReadInfo(o.clusterFile)
		if err != nil {
			return nil, err
		}
		o.gateways, o.tlsDirectory = info.GetGatewayAddresses(), info.AdminTLSDirectory
	}
	if len(o.gateways) == 0 || o.tlsDirectory == "" {
		return nil, errors.New("no cluster is configured: give --cluster, or --gateways and --tls-dir, or --config")
	}
	credentials, err := pki.LoadCredentials(o.tlsDirectory)
	if err != nil {
		return nil, err
	}
	router := membership.NewRouter(o.gateways, credentials, nil)
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if err := router.Connect(ctx); err != nil {
		router.Close()
		return nil, fmt.Errorf("cannot reach the cluster: %w", err)
	}
	return router, nil
}

// printReport prints report under --json. Otherwise it calls printText, and aligns tab-separated columns.
func (o *toolOptions) printReport(report any, printText func(io.Writer)) error {
	if o.printsJSON {
		return json.NewEncoder(os.Stdout).Encode(report)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}
