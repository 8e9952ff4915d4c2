// Command duplexfs is the one binary of the project: gateway, mount, simulated store and tools.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/mount/fstab"
	"duplexfs.dev/duplexfs/internal/mount/fusedev"
	"duplexfs.dev/duplexfs/internal/platform/config"
	"duplexfs.dev/duplexfs/internal/testing/verify/fileagent"
)

// rootCommand is extended by the init function of each file in this package.
var rootCommand = &cobra.Command{
	Use:           "duplexfs",
	Short:         "Share one bucket between file programs and S3 programs",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	fileagent.ServeIfRequested()
	fusedev.RunWatchdogIfRequested()
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	var err error
	if filepath.Base(os.Args[0]) == fstab.HelperName {
		stop()
		err = fstab.RunHelper(os.Args[1:])
	} else {
		command, commandErr := rootCommand.ExecuteContextC(ctx)
		err = config.AddSource(commandErr, command.Flags())
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "duplexfs:", err)
		os.Exit(1)
	}
}
