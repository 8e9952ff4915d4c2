package main

// version is set by deploy/build-package.
var version = "development"

func init() { rootCommand.Version = version }
