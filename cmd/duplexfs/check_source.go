package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/security/acl"
)

func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use:   "check-source DIRECTORY",
		Short: "Refuse a tree whose permissions a copy to duplexfs would change",
		Long: "List the files below DIRECTORY that have a POSIX or NFSv4 ACL, and fail if there is one.\n" +
			"A copy keeps only the mode, which can open such a file to its whole group.",
		Example: "  duplexfs check-source /nfs/claims",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			fileCount := 0
			err := acl.FindFiles(arguments[0], func(path string) {
				fileCount++
				fmt.Fprintf(command.OutOrStdout(), "%q\n", path)
			})
			if err == nil && fileCount > 0 {
				return fmt.Errorf("%d files have an ACL: replace it with an owner, a group and a mode", fileCount)
			}
			return err
		},
	})
}
