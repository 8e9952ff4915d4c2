package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/security/enrollment"
)

func addExportCommand(group *cobra.Command) {
	addSystemCommand(group, operationTimeout, exportAuthority, &cobra.Command{
		Use:   "export-ca DIRECTORY",
		Short: "Save the certificate authority with its key, for the gateways of another site",
		Long: "Save the certificate authority with its key in the new DIRECTORY, for duplexfs init --authority.\n" +
			"Whoever reads it can act as a gateway. Export it again after each rotate-ca.",
		Example: "  duplexfs certificate export-ca /media/vault/claims-ca",
		Args:    cobra.ExactArgs(1),
	})
}

func exportAuthority(ctx context.Context, call systemCall) error {
	directory := call.arguments[0]
	authority, err := enrollment.ExportAuthority(ctx, call.client.Router)
	if err == nil {
		err = os.Mkdir(directory, 0o700)
	}
	if err == nil {
		err = authority.Save(directory)
	}
	if err != nil {
		return err
	}
	return call.printReport(struct{}{}, func(output io.Writer) { fmt.Fprintf(output, "Wrote %s.\n", directory) })
}
