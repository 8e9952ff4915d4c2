package s3sim

import (
	"errors"
	"fmt"

	"github.com/spf13/pflag"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
	"duplexfs.dev/duplexfs/internal/s3sim/s3api"
	"duplexfs.dev/duplexfs/internal/s3sim/simdata"
	"duplexfs.dev/duplexfs/internal/s3sim/sqsapi"
)

// Config holds the settings that every node of a store must share. AddFlags documents the fields.
type Config struct {
	Region, Bucket, Queue string
	Profile               string
	BaseLayer             simdata.Layer
	Root                  control.Credentials
	LostEventLog          control.LostEventLog
	SharesDisk            bool
}

// AddFlags binds every field of c except Root, which must stay out of process arguments.
func AddFlags(flags *pflag.FlagSet, c *Config) {
	flags.StringVar(&c.Region, "region", "us-east-1", "region for which requests are signed")
	flags.StringVar(&c.Bucket, "bucket", "", "`name` of the versioned bucket to create (required)")
	flags.StringVar(&c.Queue, "queue", "events", "`name` of the queue that receives the bucket's events")
	flags.StringVar(&c.Profile, "profile", "local",
		"faults to inject by default: local (none) or s3 (typical latency and feed)")
	flags.StringVar((*string)(&c.LostEventLog), "lost-event-log", "",
		"`file` to which the key of each event that a fault drops is appended")
	flags.BoolVar(&c.SharesDisk, "shared-disk", false,
		"keep fewer writes in the disk's queue, because gateways sync their logs on the same disk")
	flags.IntVar(&c.BaseLayer.Count, "seed-objects", 0,
		"number of generated objects with which the bucket starts; they need no disk")
	flags.Uint64Var(&c.BaseLayer.Seed, "seed", 0, "seed of the sizes and bytes of the generated objects")
	flags.IntVar(&c.BaseLayer.SizeDivisor, "size-divisor", 64, "divisor of the generated objects' mean size of 700 KB")
}

// Validate returns an error that names each invalid setting.
func (c *Config) Validate() error {
	_, profileError := control.GetProfile(c.Profile)
	failures := []error{profileError, c.BaseLayer.Validate()}
	if err := s3api.ValidateBucketName(c.Bucket); err != nil {
		failures = append(failures, fmt.Errorf("--bucket: %w", err))
	}
	if !sqsapi.IsValidName(c.Queue) || !sqsapi.IsValidName(c.Region) {
		failures = append(failures,
			fmt.Errorf("--queue %q and --region %q must each have 1 to 80 letters, digits, hyphens or underscores",
				c.Queue, c.Region))
	}
	if c.Root.AccessKey == "" || c.Root.SecretKey == "" {
		failures = append(failures,
			fmt.Errorf("the environment variables %s and %s are required", control.AccessKeyVariable, control.SecretKeyVariable))
	}
	return errors.Join(failures...)
}
