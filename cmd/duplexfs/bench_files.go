package main

import (
	"context"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/testing/bench/files"
	"duplexfs.dev/duplexfs/internal/testing/devcluster"
)

func init() {
	var config files.SmallConfig
	command := &cobra.Command{
		Use:     "small-files [MOUNT...]",
		Short:   "Time create, read, locked edit, rename and unlink on any shared file system",
		Example: "  duplexfs bench small-files /mnt/a /mnt/b /mnt/c /mnt/d",
		Args:    cobra.ArbitraryArgs,
	}
	addBenchmark(command, 4, 0, func(ctx context.Context, info *devcluster.Info) (any, error) {
		config.Mounts = info.GetMountPaths()
		return files.RunSmall(ctx, config)
	})
	command.Flags().IntVar(&config.WorkerCount, "workers", 64, "concurrent operations")
	command.Flags().IntVar(&config.FileCount, "files", 20_000, "number of files")
	command.Flags().IntVar(&config.FileSize, "file-size", 16<<10, "size of each file in bytes")
}

func init() {
	var sizeMiB uint32
	command := &cobra.Command{
		Use:     "large-file [MOUNT...]",
		Short:   "Time the write, the cold read and the cached read of one file on any shared file system",
		Example: "  duplexfs bench large-file --size-mib 4096 /mnt/a /mnt/b",
		Args:    cobra.ArbitraryArgs,
	}
	addBenchmark(command, 2, 0, func(ctx context.Context, info *devcluster.Info) (any, error) {
		return files.RunLarge(ctx, info.GetMountPaths(), uint64(sizeMiB)<<20)
	})
	command.Flags().Uint32Var(&sizeMiB, "size-mib", 4096, "size of the file in MiB")
}

func init() {
	var entryCount int
	command := &cobra.Command{
		Use:     "operations [MOUNT...]",
		Short:   "Time ls -l, tar x, find, du, rm -r, appends, mkdir, rename across directories and lock handover",
		Example: "  duplexfs bench operations --entries 1000000",
		Args:    cobra.ArbitraryArgs,
	}
	addBenchmark(command, 16, 0, func(ctx context.Context, info *devcluster.Info) (any, error) {
		return files.RunOperations(ctx, info.GetMountPaths(), entryCount)
	})
	command.Flags().IntVar(&entryCount, "entries", 10_000,
		"files in the directory that ls -l lists; the other phases use at most 20,000")
}
