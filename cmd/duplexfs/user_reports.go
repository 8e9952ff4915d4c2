package main

import (
	"encoding/json"
	"path"
	"path/filepath"

	"github.com/spf13/cobra"

	"duplexfs.dev/duplexfs/internal/mount/fuseserver"
	"duplexfs.dev/duplexfs/internal/mount/versionsfs"
	"duplexfs.dev/duplexfs/internal/platform/pki"
)

// addMountFallback makes command call run instead if it has no operator's certificate, and its path is in a mount.
// The default path is the working directory.
func addMountFallback(command *cobra.Command, run func(options *toolOptions, path string) error) *cobra.Command {
	command.Long += "\nWithout an operator's certificate, a path inside a mount shows what belongs to the calling user."
	runAsOperator := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		flags, target := command.Flags(), path.Clean(path.Join(arguments...))
		credentials, err := pki.LoadCredentials(flags.Lookup("tls-dir").Value.String())
		isOperator := flags.Changed("cluster") || err == nil && credentials.Identity().Role != pki.RoleHost
		if isOperator || !isInMount(target) && !isInMount(filepath.Dir(target)) {
			return runAsOperator(command, arguments)
		}
		printsJSON, _ := flags.GetBool("json") // Each tool has that flag.
		return run(&toolOptions{printsJSON: printsJSON}, target)
	}
	return command
}

func isInMount(path string) bool {
	_, err := fuseserver.ReadAddress(path)
	return err == nil
}

func readUserReport(path, kind string, limit int, report any) error {
	data, err := versionsfs.ReadReport(path, kind, limit)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, report)
}
