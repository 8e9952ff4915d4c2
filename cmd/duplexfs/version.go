package main

import "duplexfs.dev/duplexfs/internal/platform/version"

func init() { rootCommand.Version = version.Software }
