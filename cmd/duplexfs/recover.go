package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/gateway/admin"
	"duplexfs.dev/duplexfs/internal/gateway/recovery"
)

type recoverOptions struct {
	recovery.Options
	lost          []uint
	auditLogPaths []string
}

func init() {
	options := &recoverOptions{}
	flags := addSystemCommand(rootCommand, noTimeout, requireAdminRole(options.recoverCluster), &cobra.Command{
		Use:   "recover",
		Short: "Rebuild the cluster after a shard has lost a majority of its replicas for good",
		Long: "Rebuild the cluster from its surviving replicas and the bucket, and report which saves may be missing.\n" +
			"Start every gateway that still has its disk first. Hosts keep their certificates and mounts, " +
			"and lose their locks.\n" +
			"If the command is interrupted, run it again. It also exits with 1 if the cluster serves again,\n" +
			"but the report names a change that is missing or in doubt.",
		Example: "  duplexfs recover --lost 2,3 --dry-run\n  duplexfs recover --lost 2,3 --audit-logs " +
			"gateway1.log,gateway2.log,gateway3.log",
	}).Flags()
	flags.UintSliceVar(&options.lost, "lost", nil,
		"`ids` of the gateways that are gone for good; they are removed and must never start again")
	flags.StringSliceVar(&options.auditLogPaths, "audit-logs", nil,
		"audit log `files` of all gateways, lost or not, to name the changes that may be missing")
	flags.StringArrayVar(&options.SkippedKeys, "skip", nil,
		"treat this `key` as refused by the store, so that its save becomes a conflict copy; may be repeated")
	flags.BoolVar(&options.IsDryRun, "dry-run", false, "report the shards and the changes, and change nothing")
}

func (o *recoverOptions) recoverCluster(ctx context.Context, call systemCall) error {
	var auditLogs []io.Reader
	for _, path := range o.auditLogPaths {
		file, err := os.Open(path)
		if err != nil {
			return fmt.Errorf("--audit-logs: %w", err)
		}
		defer file.Close()
		auditLog, err := recovery.DecodeAuditLog(file)
		if err != nil {
			return fmt.Errorf("--audit-logs %s: %w", path, err)
		}
		auditLogs = append(auditLogs, auditLog)
	}
	for _, id := range o.lost {
		o.Lost = append(o.Lost, uint64(id))
	}
	o.ReportProgress = func(step string) { fmt.Fprintln(os.Stderr, step) }
	o.PrintReport = func(report *recovery.Report) (err error) {
		for _, file := range auditLogs {
			err = errors.Join(err, report.AddAuditLog(file))
		}
		return errors.Join(err, call.printReport(report, report.Print))
	}
	return recovery.Run(ctx, admin.NewClient(call.client.Router), o.Options)
}
