package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/platform/progress"
)

func init() {
	addPathCommand(rootCommand, noTimeout, syncPath, &cobra.Command{
		Use:   "sync PATH",
		Short: "Wait until the mounts and the bucket agree on a file or a directory tree",
		Long: "Return once both sides have every change at or below PATH that was saved before the command began.\n" +
			"PATH need not exist. The command does not depend on the change feed. It fails if a key cannot be exported,\n" +
			"or if a file has durable writes that its host does not publish within 10 s.",
		Example: "  duplexfs sync claims/2027/scan.pdf --cluster /tmp/dev/cluster.json\n  duplexfs sync / --timeout 10m",
		Args:    cobra.ExactArgs(1),
	})
}

func syncPath(ctx context.Context, call systemCall) error {
	path := call.arguments[0]
	bar, start := progress.NewBar("synchronizing", 0), time.Now()
	isAbsent, err := admin.NewClient(call.client.Router).AwaitSavedData(ctx, path)
	bar.Finish()
	if err != nil {
		return err
	}
	report := struct {
		Path    string  `json:"path"`
		Seconds float64 `json:"seconds"`
		Exists  bool    `json:"exists"`
	}{path, time.Since(start).Seconds(), !isAbsent}
	return call.printReport(report, func(output io.Writer) {
		if isAbsent {
			fmt.Fprintf(output, "%q exists on neither side.\n", report.Path)
		} else {
			fmt.Fprintf(output, "Both sides agree on %q.\n", report.Path)
		}
	})
}
