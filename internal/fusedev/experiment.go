package fusedev

import (
	"os"
	"strings"
)

// IsExperiment reports whether DUPLEXFS_MOUNT_EXPERIMENT selects an alternative design, for measurements.
func IsExperiment(name string) bool { return strings.Contains(experiments, name) }

var experiments = os.Getenv("DUPLEXFS_MOUNT_EXPERIMENT")
