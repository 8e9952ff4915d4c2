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
	addPathCommand(rootCommand, noTimeout, importPrefix, &cobra.Command{
		Use:   "import PREFIX",
		Short: "List a prefix of the bucket ahead of its first use",
		Long: "List every key below PREFIX, so that later listings and directory renames need not wait for the bucket.\n" +
			"No content is copied. PREFIX is a directory; / is the whole bucket. An interrupted import resumes.",
		Example: "  duplexfs import claims/north/2027/ --cluster /tmp/dev/cluster.json",
		Args:    cobra.ExactArgs(1),
	})
}

func importPrefix(ctx context.Context, call systemCall) error {
	var report struct {
		KeyCount uint64  `json:"keys"`
		Seconds  float64 `json:"seconds"`
		Rate     float64 `json:"keys_per_second"`
	}
	bar, start := progress.NewBar("keys listed", 0), time.Now()
	err := admin.NewClient(call.client.Router).ImportPrefix(ctx, call.arguments[0], func(keyCount uint64) {
		report.KeyCount = keyCount
		bar.Set(int64(keyCount))
	})
	bar.Finish()
	if err != nil {
		return err
	}
	report.Seconds = time.Since(start).Seconds()
	report.Rate = float64(report.KeyCount) / report.Seconds
	return call.printReport(report, func(output io.Writer) {
		fmt.Fprintf(output, "%q is imported. This run listed %d keys in %.1f s.\n", call.arguments[0], report.KeyCount,
			report.Seconds)
	})
}
