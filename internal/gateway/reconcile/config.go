package reconcile

import (
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/api/model"
	"duplexfs.dev/duplexfs/internal/gateway/reconcile/engine"
)

// maxExportDelay leaves time for one write with an unknown outcome within the 60 s of convergence.
const maxExportDelay = 20 * time.Second

// maxRaceWindowPerMiB keeps the window of the largest object within a time.Duration.
const maxRaceWindowPerMiB = 2 * time.Minute

// Config holds the settings of a Service. AddFlags documents them.
type Config struct {
	Defaults    engine.Defaults
	ExportDelay time.Duration
	ScanRate    int
	// EagerImportRate is the number of events per second that are imported at once, each with its own requests.
	EagerImportRate int
	// CheckRate bounds the checks of used names and listings per second.
	CheckRate  int
	RaceWindow engine.RaceWindow

	PermissionCheckInterval time.Duration
}

// NewConfig returns the default settings.
func NewConfig() Config {
	return Config{
		Defaults:    engine.Defaults{File: model.Attributes{Mode: 0o644}, Directory: model.Attributes{Mode: 0o755}},
		RaceWindow:  engine.RaceWindow{Fixed: 15 * time.Minute, PerMiB: time.Second},
		ExportDelay: 250 * time.Millisecond,
		ScanRate:    5000,

		CheckRate:               5000,
		EagerImportRate:         20,
		PermissionCheckInterval: 6 * time.Hour,
	}
}

// AddFlags sets config to the defaults and binds it to flags.
func AddFlags(flags *pflag.FlagSet, config *Config) {
	*config = NewConfig()
	file, directory := &config.Defaults.File, &config.Defaults.Directory
	flags.Var(newIDFlag(&file.UID, &directory.UID), "default-uid", "owner of objects that have no file attributes")
	flags.Var(newIDFlag(&file.GID, &directory.GID), "default-gid", "group of objects that have no file attributes")
	flags.Var(newModeFlag(&file.Mode), "default-file-mode", "permissions of objects that have no file attributes")
	flags.Var(newModeFlag(&directory.Mode), "default-directory-mode",
		"permissions of directories that have no file attributes")
	flags.DurationVar(&config.ExportDelay, "export-delay", config.ExportDelay,
		"time from a file's first unexported save to its export; later saves share that version")
	flags.DurationVar(&config.RaceWindow.Fixed, "race-window", config.RaceWindow.Fixed,
		"time within which a save that a PUT replaces, or a PUT that a program replaces unread, is retained")
	flags.DurationVar(&config.RaceWindow.PerMiB, "race-window-per-mib", config.RaceWindow.PerMiB,
		"addition to --race-window for each MiB of the PUT")
	flags.IntVar(&config.EagerImportRate, "eager-import-rate", config.EagerImportRate,
		"events per second that this gateway imports at once; further new keys get their attributes on first use")
	flags.IntVar(&config.CheckRate, "check-rate", config.CheckRate,
		"used names and directories per second that this gateway checks for lost events")
	flags.Bool("trust-events", false, "")
	_ = flags.MarkDeprecated("trust-events", "it has no effect; see --eager-import-rate") // The flag exists.
	flags.DurationVar(&config.PermissionCheckInterval, "permission-check-interval", config.PermissionCheckInterval,
		"time between searches for private files whose objects lack their permissions; "+
			"keep it below the lifetime of noncurrent versions")
	flags.IntVar(&config.ScanRate, "scan-rate", config.ScanRate,
		"versions per second that this gateway lists to repair lost events; each request counts as at least 100")
}

// ListDefaultSettings returns the configuration keys of c.Defaults whose values differ from those of NewConfig.
func (c *Config) ListDefaultSettings() map[string]string {
	var flags pflag.FlagSet
	var bound Config
	AddFlags(&flags, &bound)
	bound.Defaults = c.Defaults
	settings := map[string]string{}
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Value.String() != flag.DefValue {
			settings[flag.Name] = flag.Value.String()
		}
	})
	return settings
}

// Validate checks the ranges of the settings.
func (c *Config) Validate() error {
	switch {
	case c.CheckRate < 1:
		return fmt.Errorf("--check-rate is %d; it must be at least 1", c.CheckRate)
	case c.EagerImportRate < 0:
		return fmt.Errorf("--eager-import-rate is %d; it must not be negative", c.EagerImportRate)
	case c.ExportDelay < 0 || c.ExportDelay > maxExportDelay:
		return fmt.Errorf("--export-delay is %v; it must be between 0 and %v", c.ExportDelay, maxExportDelay)
	case c.RaceWindow.Fixed < 0 || c.RaceWindow.PerMiB < 0 || c.RaceWindow.PerMiB > maxRaceWindowPerMiB:
		return fmt.Errorf(
			"--race-window is %v and --race-window-per-mib is %v; neither may be negative, and the second is at most %v",
			c.RaceWindow.Fixed, c.RaceWindow.PerMiB, maxRaceWindowPerMiB)
	case c.PermissionCheckInterval < time.Second:
		return fmt.Errorf("--permission-check-interval is %v; it must be at least 1s", c.PermissionCheckInterval)
	case c.ScanRate < 1:
		return fmt.Errorf("--scan-rate is %d; it must be at least 1", c.ScanRate)
	}
	return nil
}

// numberFlag is a pflag.Value that stores one unsigned number in each of targets.
type numberFlag struct {
	targets  []*uint32
	base     int
	bitCount int
	typeName string
}

func newIDFlag(targets ...*uint32) *numberFlag   { return &numberFlag{targets, 10, 32, "id"} }
func newModeFlag(targets ...*uint32) *numberFlag { return &numberFlag{targets, 8, 12, "octal"} }

func (f *numberFlag) String() string { return strconv.FormatUint(uint64(*f.targets[0]), f.base) }
func (f *numberFlag) Type() string   { return f.typeName }

func (f *numberFlag) Set(text string) error {
	number, err := strconv.ParseUint(text, f.base, f.bitCount)
	for _, target := range f.targets {
		*target = uint32(number)
	}
	return err
}
