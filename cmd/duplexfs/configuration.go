package main

import (
	"cmp"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/platform/config"
)

var (
	// sectionNames lists the commands that have a section in the configuration file.
	sectionNames      = []string{"gateway", "mount", "store"}
	configurationFlag string
)

func init() {
	cobra.EnableTraverseRunHooks = true
	rootCommand.PersistentFlags().StringVar(&configurationFlag, "config", "",
		"configuration `file` (default: $"+config.PathVariable+", or "+config.DefaultPath+")")
	rootCommand.PersistentPreRunE = applyConfiguration
}

// getConfigurationPath returns the path that the user chose, or "".
func getConfigurationPath() string { return cmp.Or(configurationFlag, os.Getenv(config.PathVariable)) }

func applyConfiguration(command *cobra.Command, _ []string) error {
	if command.Flags().Lookup("tls-dir") == nil {
		return nil // no key applies to this command
	}
	sections := map[string]*pflag.FlagSet{}
	section := ""
	for _, candidate := range command.Root().Commands() {
		if slices.Contains(sectionNames, candidate.Name()) {
			sections[candidate.Name()] = candidate.LocalFlags()
			if candidate == command {
				section = command.Name()
			}
		}
	}
	file, err := config.Load(getConfigurationPath(), sections)
	if err != nil {
		return err
	}
	return file.Apply(section, command.Flags())
}
