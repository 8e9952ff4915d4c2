package main

import (
	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/mount/fusedev"
)

func init() {
	var removes bool
	command := &cobra.Command{
		Use:   "mount-guard DIRECTORY",
		Short: "Keep programs out of a mount point while nothing is mounted on it",
		Long: "Make every call below DIRECTORY fail with ENOTCONN, except while duplexfs is mounted on top.\n" +
			"Otherwise programs would save to the local disk. The systemd units run this at boot. It needs root.",
		Example: "  duplexfs mount-guard /mnt/claims",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			if removes {
				return fusedev.RemoveGuard(arguments[0])
			}
			return fusedev.AddGuard(arguments[0])
		},
	}
	command.Flags().BoolVar(&removes, "remove", false, "uncover the local directory again")
	rootCommand.AddCommand(command)
}
